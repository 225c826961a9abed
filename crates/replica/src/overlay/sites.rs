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

#[cfg(test)]
mod tests {
    use super::*;

    /// Member `i` reports the site `sites[i]`.
    fn build_test_groups(sites: &[Option<usize>], group_count: usize) -> Vec<Vec<BankId>> {
        let get_bank = BankId::from_devnet_index;
        build_groups(
            sites.iter().enumerate().map(|(index, site)| (get_bank(index), site.map(get_bank))),
            group_count,
        )
    }

    #[test]
    fn groups_follow_the_sites_that_are_large_enough() {
        // The members of each site, those without one, and the expected sizes of five groups.
        let cases: [(&[usize], usize, &[usize]); 6] = [
            (&[], 0, &[]),
            (&[], 30, &[6, 6, 6, 6, 6]),
            (&[7, 5, 6, 6, 6], 0, &[7, 5, 6, 6, 6]),
            (&[18, 12], 0, &[6, 6, 6, 6, 6]),
            (&[8, 8, 8, 3], 3, &[8, 8, 8, 6]),
            (&[1; 30], 0, &[6, 6, 6, 6, 6]),
        ];
        for (site_sizes, unknown_count, expected) in cases {
            let known = site_sizes.iter().enumerate().flat_map(|(site, &size)| vec![Some(site); size]);
            let groups = build_test_groups(&Vec::from_iter(known.chain(vec![None; unknown_count])), 5);
            assert_eq!(Vec::from_iter(groups.iter().map(Vec::len)), expected, "{site_sizes:?}");
        }
    }

    #[test]
    fn no_reports_lose_a_member_or_double_a_group() {
        for (member_count, site_size) in
            (4..70_usize).flat_map(|count| (1..=count).map(move |size| (count, size)))
        {
            let sites = Vec::from_iter((0..member_count).map(|index| Some(index / site_size)));
            let group_count = member_count.isqrt();
            let groups = build_test_groups(&sites, group_count);
            assert!(groups.iter().all(|group| (1..=2 * member_count / group_count).contains(&group.len())));
            let mut members = groups.concat();
            members.sort_unstable();
            assert_eq!(members, Vec::from_iter((0..member_count).map(BankId::from_devnet_index)));
        }
    }
}
