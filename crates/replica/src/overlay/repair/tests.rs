//! Voter `c` leads 13 voters in the trees `048c 159 26a 37b`. A certificate is overdue after 140 ms, and a probe
//! takes 60 ms.

use super::{RepairAction::*, *};

const OWN_INDEX: usize = 12;

fn parse_voters(digits: &str) -> Vec<usize> {
    digits.chars().filter_map(|digit| digit.to_digit(36)).map(|voter| voter as usize).collect()
}

fn describe_voters(voters: &[usize]) -> String {
    voters.iter().filter_map(|voter| char::from_digit(*voter as u32, 36)).collect()
}

/// A network in which votes and answers arrive at once, or never.
#[derive(Default)]
struct Faults {
    /// They send nothing.
    silent: Vec<usize>,
    /// They answer pings and vote, but drop their children's traffic.
    dropping: Vec<usize>,
    /// They answer pings, and do nothing else.
    idle: Vec<usize>,
    disconnected: Vec<usize>,
    sites: Vec<usize>,
}

struct Fixture {
    repair: Repair,
    table: OverlayTable,
    faults: Faults,
    /// By height from 1.
    votes: Vec<Vec<usize>>,
    committed_height: u64,
    now_ms: u64,
}

impl Voters for (&[Vec<usize>], &Faults) {
    fn has_vote(&self, voter: usize, height: u64, _kind: StatementKind) -> bool {
        self.0[height as usize - 1].contains(&voter)
    }

    fn get_site(&self, voter: usize) -> Option<BankId> {
        self.1.sites.get(voter).map(|site| BankId::from_devnet_index(*site))
    }

    fn is_unreachable(&self, voter: usize) -> bool {
        self.1.disconnected.contains(&voter)
    }
}

impl Fixture {
    fn new(faults: Faults) -> Self {
        let (repair, table) = (Repair::new(OWN_INDEX, 13, 10, 0), OverlayTable::build_first(13, 4));
        Self { repair, table, faults, votes: Vec::new(), committed_height: 0, now_ms: 0 }
    }

    fn propose_block(&mut self) {
        let (height, Faults { silent, dropping, idle, .. }) = (self.votes.len() as u64 + 1, &self.faults);
        self.repair.record_proposal(height, 1000 * self.now_ms);
        let can_vote = |voter: &usize| !silent.contains(voter) && !idle.contains(voter);
        let is_served = |voter: &usize| {
            self.table
                .get_parent(*voter)
                .is_none_or(|parent| can_vote(&parent) && !dropping.contains(&parent))
        };
        self.repair.record_votes((0..13).filter(can_vote).filter(is_served), height, 1000 * self.now_ms);
        let is_direct =
            |voter: &usize| *voter == OWN_INDEX || self.repair.get_direct_voters().contains(voter);
        let votes =
            Vec::from_iter((0..13).filter(|voter| can_vote(voter) && (is_served(voter) || is_direct(voter))));
        self.committed_height = if votes.len() >= 10 { height } else { self.committed_height };
        self.votes.push(votes);
    }

    /// Proposes one block, and whichever the repair needs. Returns the actions up to `end_ms`, each with its time.
    fn run_until(&mut self, end_ms: u64) -> Vec<String> {
        let (mut descriptions, mut deadline_us) = (Vec::new(), None);
        self.propose_block();
        for now_ms in self.now_ms..end_ms {
            let context = RepairContext {
                now_us: 1000 * now_ms,
                prepared_height: self.committed_height,
                committed_height: self.committed_height,
                prepare_us: 60_000,
                round_trip_us: 30_000,
                view_timeout_us: 400_000,
                has_queues: false,
                credit_bytes: 1 << 20,
            };
            let (actions, next_us) =
                self.repair.review(&context, &self.table, &(&self.votes[..], &self.faults));
            assert!(
                actions.is_empty() || deadline_us == Some(context.now_us),
                "{deadline_us:?} for {actions:?}"
            );
            (self.now_ms, deadline_us) = (now_ms, next_us);
            descriptions.extend(
                actions.into_iter().map(|action| format!("{now_ms} {}", self.perform_action(action))),
            );
            if self.repair.needs_block() {
                self.propose_block();
            }
        }
        descriptions
    }

    fn perform_action(&mut self, action: RepairAction) -> String {
        match action {
            Ping(voters) => {
                let answering = voters.iter().filter(|voter| !self.faults.silent.contains(voter));
                answering.for_each(|voter| self.repair.record_report(*voter, true, 1000 * self.now_ms));
                format!("ping {}", describe_voters(&voters))
            }
            Announce { table, .. } => {
                self.table = table;
                self.table.describe_trees()
            }
            StartFallback(voters) => format!("serve {}", describe_voters(&voters)),
            EndFallback(voters) => format!("release {}", describe_voters(&voters)),
        }
    }
}

#[test]
fn failed_parents_are_swapped_and_the_rest_is_served_directly() {
    // The silent, the dropping and the idle voters, and the expected actions.
    let cases: [([&str; 3], &[&str]); 8] = [
        (["", "", ""], &[]),
        (["5", "", ""], &["140 ping 5"]),
        (["1", "", ""], &["140 ping 159", "200 048c 951 26a 37b"]),
        (["12", "", ""], &["140 ping 12569a", "200 048c 951 a62 37b"]),
        (["159", "", ""], &["140 ping 159", "200 048c b59 26a 371"]),
        (
            ["", "", "12"],
            &[
                "140 ping 12569a",
                "200 048c 159 26a 37b",
                "340 ping 12569a",
                "400 048c 951 a62 37b",
                "400 serve 12569a",
                "540 ping 12",
            ],
        ),
        (
            ["", "12", ""],
            &[
                "140 ping 569a",
                "200 048c 159 26a 37b",
                "340 ping 569a",
                "400 048c 951 a62 37b",
                "400 serve 569a",
            ],
        ),
        (
            ["1", "9", "2"],
            &[
                "140 ping 12569a",
                "200 048c 951 26a 37b",
                "340 ping 1256a",
                "400 048c 591 a62 37b",
                "400 serve 256a",
                "540 ping 2",
            ],
        ),
    ];
    for (voters, expected) in cases {
        let [silent, dropping, idle] = voters.map(parse_voters);
        let mut fixture = Fixture::new(Faults { silent, dropping, idle, ..Faults::default() });
        assert_eq!(fixture.run_until(1_000), expected, "{voters:?}");
    }
}

#[test]
fn a_disconnected_parent_is_swapped_without_a_probe() {
    let faults = Faults { disconnected: parse_voters("1a9"), ..Faults::default() };
    let (mut repair, table) = (Repair::new(OWN_INDEX, 13, 10, 0), OverlayTable::build_first(13, 4));
    let swapped = repair.replace_unreachable(&table, &(&[][..], &faults), 0);
    assert_eq!(swapped.describe_trees(), "048c 519 26a 37b");
}

#[test]
fn voters_are_regrouped_only_if_that_brings_them_nearer() {
    // The site of each voter, and the expected actions.
    let cases: [(&str, &[&str]); 4] = [
        ("0123012301230", &[]),
        ("0000000000000", &[]),
        ("0001111222333", &["1000 012 3456 789 abc"]),
        ("0101010101789", &[]),
    ];
    for (sites, expected) in cases {
        let mut fixture = Fixture::new(Faults { sites: parse_voters(sites), ..Faults::default() });
        assert_eq!(fixture.run_until(2_000), expected, "{sites}");
    }
}
