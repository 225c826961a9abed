//! The overlay: which voters are hubs, and below which parent each other voter hangs. See docs/protocol.md#trees.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use meridel_types::{BankId, Membership, VoterIndex};

/// A tree of up to this many voters has one level. Each child costs its parent a copy of the ledger's traffic.
const MAX_FLAT_TREE_SIZE: usize = 4;
/// A tree may have this many voters, or twice the mean.
const MIN_SIZE_LIMIT: usize = 8;
/// A distant child delays its tree. A quorum can do without one tree of this many, and regrouping moves most voters.
const TREES_PER_DISTANT_VOTER: usize = 8;

/// The voters of each tree, level by level, so its hub is first. Without trees it is empty, and every voter is a hub.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct OverlayTable {
    trees: Vec<Vec<VoterIndex>>,
    /// By voter index.
    parents: Vec<Option<VoterIndex>>,
    are_leaves: Vec<bool>,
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
        let max_size = MIN_SIZE_LIMIT.max(2 * voter_count.div_ceil(hub_count.max(1)));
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
        let parents: Vec<_> = parents.into_iter().collect::<Option<_>>()?;
        let mut are_leaves = Vec::from_iter(parents.iter().map(Option::is_some));
        parents.iter().flatten().for_each(|parent| are_leaves[usize::from(*parent)] = false);
        Some(Self { trees, parents, are_leaves })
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

    /// Swaps each of the `failed` voters with a leaf that `is_eligible`: of its own tree if possible, else of its site.
    pub fn replace_parents(
        &self,
        failed: &BTreeSet<usize>,
        is_eligible: impl Fn(usize) -> bool,
        get_site: impl Fn(usize) -> Option<BankId>,
    ) -> Self {
        let get_voter = |(tree, index): (usize, usize)| usize::from(self.trees[tree][index]);
        let mut positions = Vec::from_iter(
            self.trees
                .iter()
                .enumerate()
                .flat_map(|(tree, voters)| (0..voters.len()).map(move |index| (tree, index))),
        );
        // Hubs choose first, and take the last leaves. Failed voters thus never replace an excluded hub.
        positions.sort_by_key(|(_, index)| *index);
        let is_candidate = |position: &(usize, usize)| {
            self.is_leaf(get_voter(*position)) && is_eligible(get_voter(*position))
        };
        let (mut trees, mut candidates) =
            (self.trees.clone(), Vec::from_iter(positions.iter().copied().rev().filter(is_candidate)));
        positions.retain(|position| failed.contains(&get_voter(*position)));
        for needs_same_tree in [true, false] {
            positions.retain(|&(tree, index)| {
                let site = self.trees[tree].iter().find_map(|voter| get_site((*voter).into()));
                let allowed =
                    (0..candidates.len()).filter(|choice| !needs_same_tree || candidates[*choice].0 == tree);
                let choice = allowed.min_by_key(|choice| {
                    !needs_same_tree && get_site(get_voter(candidates[*choice])) != site
                });
                let Some((leaf_tree, leaf_index)) = choice.map(|choice| candidates.remove(choice)) else {
                    return true;
                };
                trees[tree][index] = self.trees[leaf_tree][leaf_index];
                trees[leaf_tree][leaf_index] = self.trees[tree][index];
                false
            });
        }
        Self::from_trees(trees, self.parents.len(), self.trees.len())
            .expect("a swap keeps the size of each tree")
    }

    /// Gives each site its share of the trees. Returns `None` unless that brings many voters nearer to their parents.
    /// Only voters that are `is_eligible` count, and the others become the last leaves.
    pub fn group_by_site(
        &self,
        is_eligible: impl Fn(usize) -> bool,
        get_site: impl Fn(usize) -> Option<BankId>,
    ) -> Option<Self> {
        let (voter_count, hub_count) = (self.parents.len(), self.trees.len());
        let mut sites = BTreeMap::<BankId, (Vec<_>, usize)>::new();
        for tree in &self.trees {
            for (index, &voter) in tree.iter().enumerate() {
                // A voter that has not reported yet stays at the site of its hub.
                let site = get_site(voter.into()).or(get_site(tree[0].into()))?;
                sites.entry(site).or_default().0.push((!is_eligible(voter.into()), index, voter));
            }
        }
        // The shares are proportional, so liars gain no hub by naming sites of their own.
        let count_eligible =
            |voters: &[(bool, usize, VoterIndex)]| voters.iter().filter(|voter| !voter.0).count();
        for _ in 0..hub_count {
            let open = sites.values_mut().filter(|(voters, tree_count)| *tree_count < count_eligible(voters));
            open.max_by_key(|(voters, tree_count)| voters.len() * hub_count / (2 * tree_count + 1))?.1 += 1;
        }
        let trees = sites.into_values().flat_map(|(mut voters, tree_count)| {
            voters.sort_unstable();
            (0..tree_count)
                .map(move |tree| voters[tree..].iter().step_by(tree_count).map(|voter| voter.2).collect())
        });
        let grouped = Self::complete_trees(trees.collect(), voter_count, hub_count)?;
        let count_distant = |table: &Self| {
            let is_distant = |voter: &usize| {
                let sites =
                    table.get_parent(*voter).and_then(|parent| get_site(parent).zip(get_site(*voter)));
                is_eligible(*voter) && sites.is_some_and(|(parent_site, site)| parent_site != site)
            };
            (0..voter_count).filter(is_distant).count()
        };
        (count_distant(&grouped) + hub_count / TREES_PER_DISTANT_VOTER < count_distant(self))
            .then_some(grouped)
    }

    /// Returns the number of hubs and other parents that were leaves in `previous`.
    pub fn count_new_parents(&self, previous: &Self) -> usize {
        (0..self.parents.len()).filter(|voter| !self.is_leaf(*voter) && previous.is_leaf(*voter)).count()
    }

    pub fn get_trees(&self) -> &[Vec<VoterIndex>] {
        &self.trees
    }

    /// Returns true if `voter` is no hub, and has no child.
    pub fn is_leaf(&self, voter: usize) -> bool {
        self.are_leaves.get(voter).is_some_and(|is_leaf| *is_leaf)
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
        for (voter_count, expected_fan_out) in [(41, 1), (151, 3), (320, 3), (1_000, 5), (4_096, 10)] {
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
