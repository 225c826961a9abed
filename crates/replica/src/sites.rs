//! Divides the recipients of a block into groups, each of which one relay serves.
//!
//! A relay's hop is nearly free inside a site, so groups follow the sites that the members report.
//! A false report moves only its sender to another group.

use std::collections::BTreeMap;

use meridel_types::BankId;

/// Returns about `group_count` groups of similar size. `members` are each a bank and its site.
pub(crate) fn build_groups(
    members: impl ExactSizeIterator<Item = (BankId, Option<BankId>)>,
    group_count: usize,
) -> Vec<Vec<BankId>> {
    let group_size = members.len().div_ceil(group_count).max(1);
    let mut sites = BTreeMap::<_, Vec<_>>::new();
    members.for_each(|(bank, site)| sites.entry(site).or_default().push(bank));
    // A site that is too small for its own relay would only add to the leader's copies.
    let mut others = sites.remove(&None).unwrap_or_default();
    others.extend(
        sites.extract_if(.., |_, banks| 3 * banks.len() < 2 * group_size).flat_map(|(_, banks)| banks),
    );
    let split_evenly = |banks: Vec<BankId>| {
        let count = ((banks.len() + group_size / 2) / group_size).max(1);
        Vec::from_iter(banks.chunks(banks.len().div_ceil(count).max(1)).map(<[_]>::to_vec))
    };
    sites.into_values().chain([others]).flat_map(split_evenly).collect()
}
