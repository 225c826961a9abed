//! The tree along which a batch spreads. Every voter derives it from the batch's id.

use meridel_types::{BankId, Hash};

use crate::ContentId;

/// A node sends about this much of one batch. Smaller batches thus have shallower trees, whose hops cost less time.
const UPLOAD_BYTES: usize = 1 << 20;
const FAN_OUT: std::ops::RangeInclusive<usize> = 2..=6;

/// Returns the nodes between `owner` and `bank`, from the top. `voters` are all voters, in any order.
///
/// The order of the voters does not depend on the owner, and a parent precedes its children. So nodes that follow
/// different owners of one batch never wait for each other in a cycle.
pub(super) fn list_ancestors(id: ContentId, voters: &[BankId], owner: BankId, bank: BankId) -> Vec<BankId> {
    let fan_out = (UPLOAD_BYTES / (id.length as usize).max(1)).clamp(*FAN_OUT.start(), *FAN_OUT.end());
    let mut order = Vec::from_iter(voters.iter().copied().filter(|voter| *voter != owner));
    order.sort_by_cached_key(|voter| Hash::digest_value("meridel/tree/1", &(id.hash, voter)));
    let own_index = order.iter().position(|voter| *voter == bank);
    let indexes = std::iter::successors(own_index, |index| (index / fan_out).checked_sub(1));
    let mut ancestors = Vec::from_iter(indexes.skip(1).map(|index| order[index]));
    ancestors.reverse();
    ancestors
}
