//! The overlay: which voters are hubs, and below which hub each other voter hangs. See docs/protocol.md#trees.

use meridel_types::{BankId, MemberRecord, Membership};

/// A lane's id has one byte for its owner, and the trees have one level.
const MAX_VOTER_COUNT: usize = 256;

/// The parent of each voter, by voter index. Without trees it is empty, and every voter is a hub.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct OverlayTable(Vec<Option<usize>>);

/// The table, and this node's neighbours in it.
#[derive(Debug, Default)]
pub(crate) struct Overlay {
    table: OverlayTable,
    parent: Option<BankId>,
    children: Vec<BankId>,
    other_hubs: Vec<BankId>,
}

impl OverlayTable {
    /// `voters` has the voter index of each member that votes. Members take turns at `hub_count` groups, and a group's
    /// first voter is its hub. So an exclusion moves no other voter, except that a leaf replaces an excluded hub.
    fn new(voters: &[Option<usize>], hub_count: usize) -> Self {
        let voter_count = voters.iter().flatten().count();
        if hub_count == 0 || !(hub_count + 1..=MAX_VOTER_COUNT).contains(&voter_count) {
            return Self::default();
        }
        let (mut parents, mut hubs) = (vec![None; voter_count], vec![None; hub_count]);
        for (group, voter) in std::iter::zip((0..hub_count).cycle(), voters) {
            if let &Some(voter) = voter {
                parents[voter] = hubs[group];
                hubs[group].get_or_insert(voter);
            }
        }
        Self(parents)
    }

    pub fn has_trees(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn is_hub(&self, voter: usize) -> bool {
        self.0.get(voter).is_none_or(Option::is_none)
    }

    /// Returns `None` without trees.
    pub fn count_hubs(&self) -> Option<usize> {
        self.has_trees().then(|| self.0.iter().filter(|parent| parent.is_none()).count())
    }

    /// Returns true if `voter` is `hub`, or hangs below it.
    pub fn is_in_subtree(&self, hub: usize, voter: usize) -> bool {
        self.0.get(voter).is_some_and(|parent| parent.unwrap_or(voter) == hub)
    }
}

impl Overlay {
    pub fn new(
        members: &[MemberRecord],
        membership: &Membership,
        hub_count: Option<usize>,
        own_bank: BankId,
    ) -> Self {
        let find_index = |bank| membership.find_index(bank).map(usize::from);
        let Some(hub_count) = hub_count else { return Self::default() };
        let voters = Vec::from_iter(members.iter().map(|record| find_index(record.member.bank)));
        let (table, own_index) = (OverlayTable::new(&voters, hub_count), find_index(own_bank));
        let find_bank = |voter: usize| Some(membership.get_voter(voter as _)?.bank);
        let list_voters = |parent: Option<usize>| {
            let voters =
                (0..table.0.len()).filter(|voter| table.0[*voter] == parent && Some(*voter) != own_index);
            Vec::from_iter(voters.filter_map(find_bank))
        };
        Self {
            parent: own_index.and_then(|index| find_bank((*table.0.get(index)?)?)),
            children: own_index.map_or_else(Vec::new, |index| list_voters(Some(index))),
            other_hubs: list_voters(None),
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
mod tests {
    use super::*;

    /// Returns the parent of each voter as a digit, and `-` for a hub. An `x` in `members` has no vote.
    fn describe_table(members: &str, hub_count: usize) -> String {
        let mut indexes = 0..;
        let voters =
            Vec::from_iter(members.chars().map(|member| if member == 'x' { None } else { indexes.next() }));
        let describe = |parent: &Option<usize>| parent.map_or("-".into(), |parent| parent.to_string());
        OverlayTable::new(&voters, hub_count).0.iter().map(describe).collect()
    }

    #[test]
    fn an_exclusion_moves_only_the_leaf_that_replaces_a_hub() {
        for (members, hub_count, expected) in [
            ("vvvvvvvv", 3, "---01201"),
            ("vvvxvvvv", 3, "---1201"),
            ("vxvvvvvv", 3, "--0-103"),
            ("vxvvxvvx", 3, "--010"),
            ("vvvv", 1, "-000"),
            ("vvvv", 4, ""),
            ("vvvvx", 4, ""),
            ("vvvv", 0, ""),
            (&"v".repeat(MAX_VOTER_COUNT + 1), 40, ""),
        ] {
            assert_eq!(describe_table(members, hub_count), expected, "{members} with {hub_count} hubs");
        }
    }

    #[test]
    fn each_voter_is_in_one_subtree_of_at_most_eight() {
        for voter_count in [41, 151, MAX_VOTER_COUNT] {
            let table = OverlayTable::new(&Vec::from_iter((0..voter_count).map(Some)), 40);
            let count_subtree =
                |hub| (0..=voter_count).filter(|voter| table.is_in_subtree(hub, *voter)).count();
            let sizes = Vec::from_iter((0..=voter_count).map(count_subtree));
            assert_eq!((table.count_hubs(), sizes.iter().sum()), (Some(40), voter_count));
            assert!((0..voter_count).all(|voter| table.is_hub(voter) == (1..=8).contains(&sizes[voter])));
        }
    }
}
