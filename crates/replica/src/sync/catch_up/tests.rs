//! Catch-up at voter 0 of four, whose leader is voter 1.

use meridel_types::BankId;

use super::{
    CatchUp, CatchUpContext, ResponseEffect,
    pages::{PageVerdict, check_page, execute_page},
};
use crate::{
    Progress, nonces::Nonces, persistence::tests::TestNode, sync::peer_views::PeerViews, testing::get_bank,
};

const TIMEOUT_US: u64 = 200_000;

struct Fixture {
    catch_up: CatchUp,
    peers: PeerViews,
    context: CatchUpContext<'static>,
    nonces: Nonces,
}

impl Fixture {
    /// The banks of `ahead_indexes` have claimed a later view at time 0.
    fn new(ahead_indexes: &[usize]) -> Self {
        let mut peers = PeerViews::from_progress(Progress::default());
        for index in ahead_indexes {
            (peers.0[index - 1].progress.view, peers.0[index - 1].ahead_since_us) = (1, Some(0));
        }
        let context = CatchUpContext {
            now_us: 0,
            own: Progress::default(),
            fault_bound: 1,
            leader: get_bank(1),
            other_voters: &[],
            has_lanes: true,
            uses_relays: false,
            is_recovering: false,
            has_timed_out: false,
            is_pulling: false,
            certified_us: 0,
            base_timeout_us: TIMEOUT_US,
            view_timeout_us: 2 * TIMEOUT_US,
        };
        Self { catch_up: CatchUp::default(), peers, context, nonces: Nonces::new([0; 32]) }
    }

    /// Polls each millisecond from the last time on, and returns the time and the recipient of the next request.
    fn wait_for_request(&mut self) -> (u64, BankId) {
        let request = (self.context.now_us..10_000_000).step_by(1000).find_map(|now_us| {
            self.context.now_us = now_us;
            let (bank, _) = self.catch_up.plan_request(&self.peers, &self.context, &mut self.nonces)?;
            Some((now_us, bank))
        });
        request.expect("a request within 10 s")
    }
}

type Change = fn(&mut Fixture);

#[test]
fn the_first_request_waits_for_what_may_be_on_its_way() {
    let cases: [(&str, Change, u64); 8] = [
        ("a following voter", |_| {}, TIMEOUT_US / 4),
        ("a start", |fixture| fixture.context.is_recovering = true, 0),
        ("no lanes", |fixture| fixture.context.has_lanes = false, TIMEOUT_US / 2),
        ("a pull", |fixture| fixture.context.is_pulling = true, TIMEOUT_US),
        (
            "a pull after a timeout",
            |fixture| (fixture.context.is_pulling, fixture.context.has_timed_out) = (true, true),
            TIMEOUT_US / 4,
        ),
        ("a recent certificate", |fixture| fixture.context.certified_us = 30_000, 30_000 + TIMEOUT_US / 4),
        ("a ban", |fixture| fixture.peers.0[1].banned_until_us = 700_000, 700_000),
        (
            "voters beyond pulls",
            |fixture| {
                fixture.peers.0.iter_mut().for_each(|peer| peer.progress.committed_rank.height = 10_000)
            },
            0,
        ),
    ];
    for (name, change, expected_us) in cases {
        let mut fixture = Fixture::new(&[2]);
        change(&mut fixture);
        assert_eq!(fixture.wait_for_request(), (expected_us, get_bank(2)), "{name}");
        assert!(fixture.catch_up.is_behind());
    }
}

#[test]
fn each_silent_voter_costs_one_timeout_and_is_asked_again_only_after_the_others() {
    let mut fixture = Fixture::new(&[1, 2, 3, 4]);
    fixture.context.is_recovering = true;
    let (times_us, mut banks): (Vec<_>, Vec<_>) = (0..6).map(|_| fixture.wait_for_request()).unzip();
    assert_eq!(times_us, [0, 1, 2, 3, 4, 5].map(|count| count * TIMEOUT_US));
    assert_eq!(banks[..3], banks[3..]);
    banks[..3].sort();
    assert_eq!(banks[..3], [1, 2, 3].map(get_bank));
}

#[test]
fn an_arriving_response_delays_the_next_request_longer_if_2f_voters_are_ahead() {
    for (ahead_indexes, expected_us) in [(&[2, 4][..], 2 * TIMEOUT_US), (&[2, 3], 8 * TIMEOUT_US)] {
        let mut fixture = Fixture::new(ahead_indexes);
        fixture.context.is_recovering = true;
        let (_, bank) = fixture.wait_for_request();
        fixture.peers.0.iter_mut().for_each(|peer| peer.is_sending = peer.bank == bank);
        assert_eq!(fixture.wait_for_request().0, expected_us, "{ahead_indexes:?}");
    }
}

#[test]
fn a_member_without_a_vote_delays_no_request_to_a_voter() {
    let mut fixture = Fixture::new(&[4]);
    fixture.context.is_recovering = true;
    assert_eq!([(); 2].map(|()| fixture.wait_for_request()), [(0, get_bank(4)), (TIMEOUT_US, get_bank(4))]);
    fixture.peers.0[0].ahead_since_us = Some(0);
    assert_eq!(fixture.wait_for_request(), (TIMEOUT_US, get_bank(1)));
}

#[test]
fn only_a_useful_response_is_followed_by_a_request_at_once() {
    for (has_advanced, expected_delay_us) in [(true, 0), (false, 50_000)] {
        let mut fixture = Fixture::new(&[2]);
        let (sent_us, bank) = fixture.wait_for_request();
        let responses = [(get_bank(3), 1), (bank, 0), (bank, 1), (bank, 1)];
        let are_accepted = responses.map(|(sender, id)| fixture.catch_up.accept_response(sender, id));
        assert_eq!(are_accepted, [false, false, true, false]);
        fixture.peers.0[1].ahead_since_us = Some(sent_us);
        fixture.catch_up.finish_response(
            bank,
            ResponseEffect { has_advanced, is_sender_ahead: true },
            TIMEOUT_US,
            sent_us,
        );
        assert_eq!(fixture.wait_for_request().0 - sent_us, expected_delay_us);
    }
}

#[test]
fn a_relay_that_only_shows_a_later_message_is_not_asked() {
    for (relay_index, expected_index) in [(2, 3), (1, 1)] {
        let mut fixture = Fixture::new(&[]);
        (fixture.context.uses_relays, fixture.context.other_voters) =
            (true, [2, 3].map(get_bank).to_vec().leak());
        fixture.peers.0[relay_index - 1].deferred_since_us = Some(0);
        assert_eq!(fixture.wait_for_request().1, get_bank(expected_index));
    }
}

#[test]
fn a_page_must_be_proven_and_continue_the_own_history() {
    let (node, mut fork) = (TestNode::new(&[2]), TestNode::new(&[]));
    [2, 3].into_iter().for_each(|count| fork.commit_batches(count, 2));
    let build_page = |peer: &TestNode, start, limit| {
        let certificate = peer.chain.commit.as_ref().unwrap().to_arc();
        peer.storage.get_history().build_page(start, limit, usize::MAX, certificate).unwrap()
    };
    let peer = TestNode::new(&[2, 3]);
    let mut truncated = build_page(&peer, 2, 3);
    truncated.entries.pop();
    for (name, page, expected) in [
        ("the next entries", build_page(&peer, 2, 3), "size 5"),
        ("an overlap", build_page(&peer, 1, 2), "size 3"),
        ("known entries", build_page(&peer, 0, 2), "useless"),
        ("later entries", build_page(&peer, 3, 2), "useless"),
        ("the own commit", build_page(&node, 0, 2), "useless"),
        ("a false proof", truncated, "invalid"),
        ("another history", build_page(&fork, 2, 3), "fatal"),
    ] {
        let actual = match check_page(&node.chain, node.get_membership(), get_bank(1), &page) {
            Ok(PageVerdict::ExtendsHistory(_) | PageVerdict::CommitsHeldBlock(_)) => {
                let executed = execute_page(&node.chain, node.storage.get_table(), &page).unwrap();
                &format!("size {}", executed.ledger.get_size())
            }
            Ok(PageVerdict::Useless) => "useless",
            Ok(PageVerdict::Invalid(_)) => "invalid",
            Err(_) => "fatal",
        };
        assert_eq!(actual, expected, "{name}");
    }
}
