//! The overlay: which voters are hubs, and below which parent each other voter hangs. See docs/protocol.md#trees.

use std::sync::Arc;

use meridel_types::{BankId, Membership, VoterIndex};

/// A tree of up to this many voters has one level.
const MAX_FLAT_TREE_SIZE: usize = 8;

/// The voters of each tree, level by level, so its hub is first. Without trees it is empty, and every voter is a hub.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct OverlayTable {
    trees: Vec<Vec<VoterIndex>>,
    /// By voter index.
    parents: Vec<Option<VoterIndex>>,
}

/// The table, and this node's neighbours in it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Overlay {
    table: OverlayTable,
    /// The voters to which the table's indexes refer.
    membership: Option<Arc<Membership>>,
    parent: Option<BankId>,
    children: Vec<BankId>,
    other_hubs: Vec<BankId>,
}

/// Returns the number of the hub's children: the least with which `size` voters fit two levels.
fn compute_fan_out(size: usize) -> usize {
    match size {
        ..=MAX_FLAT_TREE_SIZE => size.saturating_sub(1),
        _ => (1..size).find(|fan_out| 1 + fan_out + fan_out * fan_out >= size).unwrap_or(size),
    }
}

impl OverlayTable {
    /// Returns `None` unless `trees` are `hub_count` bounded trees that hold each of `voter_count` voters once.
    pub fn from_trees(trees: Vec<Vec<VoterIndex>>, voter_count: usize, hub_count: usize) -> Option<Self> {
        let max_size = MAX_FLAT_TREE_SIZE.max(2 * voter_count.div_ceil(hub_count.max(1)));
        if trees.len() != hub_count
            || !trees.iter().all(|tree| (1..=max_size).contains(&tree.len()))
            || trees.iter().map(Vec::len).sum::<usize>() != voter_count
        {
            return None;
        }
        let mut parents = vec![None; voter_count];
        for tree in &trees {
            let fan_out = compute_fan_out(tree.len());
            for (index, voter) in tree.iter().enumerate() {
                let parent = match index {
                    0 => None,
                    _ if index <= fan_out => Some(tree[0]),
                    _ => Some(tree[1 + (index - 1) % fan_out]),
                };
                *parents.get_mut(usize::from(*voter))? = Some(parent);
            }
        }
        Some(Self { trees, parents: parents.into_iter().collect::<Option<_>>()? })
    }

    /// Adds each voter that `trees` lack to the smallest tree, and refills the empty ones from the largest.
    fn complete_trees(mut trees: Vec<Vec<VoterIndex>>, voter_count: usize, hub_count: usize) -> Option<Self> {
        trees.resize(hub_count, Vec::new());
        let mut is_listed = vec![false; voter_count];
        trees.iter().flatten().for_each(|voter| is_listed[usize::from(*voter)] = true);
        for voter in (0..voter_count).filter(|voter| !is_listed[*voter]) {
            trees.iter_mut().min_by_key(|tree| tree.len())?.push(voter as VoterIndex);
        }
        while let Some(index) = trees.iter().position(Vec::is_empty) {
            let voter =
                trees.iter_mut().max_by_key(|tree| tree.len()).filter(|tree| tree.len() > 1)?.pop()?;
            trees[index].push(voter);
        }
        Self::from_trees(trees, voter_count, hub_count)
    }

    /// Returns the table of the next epoch, in which `translate` gives each remaining voter's index.
    /// An exclusion moves no voter to another tree, and the first child replaces an excluded hub.
    fn inherit(
        &self,
        translate: impl Fn(VoterIndex) -> Option<VoterIndex>,
        voter_count: usize,
        hub_count: usize,
    ) -> Self {
        if !(1..voter_count).contains(&hub_count) {
            return Self::default();
        }
        let trees = self.trees.iter().map(|tree| tree.iter().copied().filter_map(&translate).collect());
        Self::complete_trees(trees.collect(), voter_count, hub_count)
            .or_else(|| Self::complete_trees(Vec::new(), voter_count, hub_count))
            .unwrap_or_default()
    }

    pub fn has_trees(&self) -> bool {
        !self.trees.is_empty()
    }

    pub fn get_parent(&self, voter: usize) -> Option<usize> {
        self.parents.get(voter).copied().flatten().map(usize::from)
    }

    pub fn is_hub(&self, voter: usize) -> bool {
        self.get_parent(voter).is_none()
    }

    /// Returns `None` without trees.
    pub fn count_hubs(&self) -> Option<usize> {
        self.has_trees().then_some(self.trees.len())
    }

    /// Returns true if `voter` is `root`, or hangs below it at any depth.
    pub fn is_in_subtree(&self, root: usize, voter: usize) -> bool {
        voter < self.parents.len()
            && std::iter::successors(Some(voter), |voter| self.get_parent(*voter)).any(|voter| voter == root)
    }
}

impl Overlay {
    /// Inherits the table of `previous`, which may be of an earlier epoch.
    pub fn new(
        membership: &Arc<Membership>,
        hub_count: Option<usize>,
        own_bank: BankId,
        previous: &Self,
    ) -> Self {
        let Some(hub_count) = hub_count else { return Self::default() };
        let translate = |voter| membership.find_index(previous.membership.as_ref()?.get_voter(voter)?.bank);
        let table = previous.table.inherit(translate, membership.get_voter_count(), hub_count);
        Self::from_table(table, membership, own_bank)
    }

    pub fn from_table(table: OverlayTable, membership: &Arc<Membership>, own_bank: BankId) -> Self {
        let own_index = membership.find_index(own_bank).map(usize::from);
        let find_bank = |voter: usize| Some(membership.get_voter(voter as _)?.bank);
        let list_voters = |parent: Option<usize>| {
            let voters = (0..table.parents.len())
                .filter(|voter| table.get_parent(*voter) == parent && Some(*voter) != own_index);
            Vec::from_iter(voters.filter_map(find_bank))
        };
        Self {
            parent: own_index.and_then(|index| find_bank(table.get_parent(index)?)),
            children: own_index.map_or_else(Vec::new, |index| list_voters(Some(index))),
            other_hubs: list_voters(None),
            membership: Some(Arc::clone(membership)),
            table,
        }
    }

    pub fn get_table(&self) -> &OverlayTable {
        &self.table
    }

    pub fn has_trees(&self) -> bool {
        self.table.has_trees()
    }

    pub fn get_parent(&self) -> Option<BankId> {
        self.parent
    }

    pub fn get_children(&self) -> &[BankId] {
        &self.children
    }

    /// `other_voters` are all hubs if there are no trees.
    pub fn get_other_hubs<'a>(&'a self, other_voters: &'a [BankId]) -> &'a [BankId] {
        if self.has_trees() { &self.other_hubs } else { other_voters }
    }
}

#[cfg(test)]
impl OverlayTable {
    /// Returns the first table, in which the voters take turns at the trees.
    pub fn build_first(voter_count: usize, hub_count: usize) -> Self {
        Self::default().inherit(Some, voter_count, hub_count)
    }

    /// Returns each tree's voters as digits of base 36.
    pub fn describe_trees(&self) -> String {
        let describe = |tree: &Vec<VoterIndex>| {
            String::from_iter(tree.iter().filter_map(|voter| char::from_digit((*voter).into(), 36)))
        };
        Vec::from_iter(self.trees.iter().map(describe)).join(" ")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_epoch_moves_no_voter_unless_a_tree_is_empty() {
        // The voters that leave `036 147 25`, the number of all that follow, and their expected trees.
        let cases: [(&[VoterIndex], usize, &str); 7] = [
            (&[], 8, "036 147 25"),
            (&[3], 7, "05 136 24"),
            (&[1], 7, "025 36 14"),
            (&[2, 5], 6, "024 13 5"),
            (&[], 10, "0369 147 258"),
            (&[0, 1, 2, 3], 4, "2 03 1"),
            (&[0, 1, 2, 3, 4], 3, ""),
        ];
        for (leaving, voter_count, expected) in cases {
            let translate = |voter| {
                let earlier_count = leaving.iter().filter(|other| **other < voter).count();
                (!leaving.contains(&voter)).then(|| voter - earlier_count as VoterIndex)
            };
            let table = OverlayTable::build_first(8, 3).inherit(translate, voter_count, 3);
            assert_eq!(table.describe_trees(), expected, "without {leaving:?}");
        }
        assert!(!OverlayTable::build_first(4, 0).has_trees());
    }

    #[test]
    fn each_voter_is_in_one_tree_with_a_bounded_fan_out() {
        for (voter_count, expected_fan_out) in [(41, 1), (151, 3), (320, 7), (1_000, 5), (4_096, 10)] {
            let table = OverlayTable::build_first(voter_count, 40);
            let count_subtree =
                |hub| (0..=voter_count).filter(|voter| table.is_in_subtree(hub, *voter)).count();
            assert_eq!((table.count_hubs(), (0..40).map(count_subtree).sum()), (Some(40), voter_count));
            let mut child_counts = vec![0; voter_count];
            (0..voter_count)
                .filter_map(|voter| table.get_parent(voter))
                .for_each(|parent| child_counts[parent] += 1);
            assert_eq!(child_counts.into_iter().max(), Some(expected_fan_out), "{voter_count} voters");
        }
    }

    #[test]
    fn a_table_beyond_the_bounds_is_refused() {
        let cases: [(&[&[VoterIndex]], bool); 7] = [
            (&[&[3, 0], &[2], &[1]], true),
            (&[&[3, 0], &[2, 1]], false),
            (&[&[3, 0], &[2, 1], &[]], false),
            (&[&[3, 0], &[2], &[2]], false),
            (&[&[3, 0], &[2], &[4]], false),
            (&[&[3], &[2], &[1]], false),
            (&[&[3, 0], &[2, 1], &[1]], false),
        ];
        for (trees, is_valid) in cases {
            let table = OverlayTable::from_trees(trees.iter().map(|tree| tree.to_vec()).collect(), 4, 3);
            assert_eq!(table.is_some(), is_valid, "{trees:?}");
        }
        for (size, is_valid) in [(8, true), (9, false)] {
            let trees = [Vec::from_iter(0..size), vec![9], vec![10], Vec::from_iter((size..9).chain([11]))];
            assert_eq!(
                OverlayTable::from_trees(trees.into(), 12, 4).is_some(),
                is_valid,
                "{size} in one tree"
            );
        }
    }
}
