mod support;

use std::sync::{Arc, Mutex};

use meridel_consensus::{BlockRef, DurableState, Fence, Signer, SignerRefusal, VerifiedJustification};
use meridel_types::{
    Error, ErrorCode, ExternalKey, Hash, Header, KeyHandle, PublicKey, Rank, SecretKey, Signature,
    SignedStatement,
    StatementKind::{self, Commit, Prepare},
    VotingKeyHandle,
};
use support::{Fixture, RULES, VIEW, build_child, sync_signer};

/// Votes for `header` as the first block of its view, on the epoch's genesis.
fn vote_on_genesis(
    fixture: &Fixture,
    signer: &mut Signer,
    header: &Header,
) -> Result<SignedStatement, SignerRefusal> {
    let justification = VerifiedJustification {
        timeouts: fixture.certify_timeouts(signer.get_view() - 1, Rank::default()),
        parent: None,
    };
    signer.sign_prepare(header, &fixture.genesis, Some(&justification))
}

fn cross_boundary(fixture: &Fixture, signer: &Signer, kind: StatementKind, header: Header) -> Option<Signer> {
    let next = fixture.build_next_membership();
    let genesis = BlockRef::from_epoch_start(&next, header.ledger);
    signer.enter_next_epoch(&fixture.certify_block(kind, header), next, RULES, genesis, fixture.get_keys(0))
}

#[test]
fn a_node_without_a_voting_key_signs_nothing() {
    let fixture = Fixture::new();
    let mut signer =
        Signer::new(Arc::clone(&fixture.membership), RULES, fixture.genesis, &fixture.get_keys(0)[..0]);
    signer.set_fence();
    signer.adopt_timeouts(&fixture.certify_timeouts(VIEW - 1, Rank::default()));
    let header = build_child(&fixture.genesis, VIEW, 0);
    assert_eq!(vote_on_genesis(&fixture, &mut signer, &header), Err(SignerRefusal::NotAVoter));
    signer.begin_timeout(VIEW);
    sync_signer(&mut signer);
    assert_eq!(signer.sign_timeout(), Err(SignerRefusal::NotAVoter));
}

#[test]
fn only_the_leader_proposes_and_once_per_height() {
    let fixture = Fixture::new();
    let [first, second] = [0, 1].map(|payload| build_child(&fixture.genesis, VIEW, payload));
    assert_eq!(fixture.build_signer(0).sign_proposal(&first), Err(SignerRefusal::NotTheLeader));
    let mut leader = fixture.build_signer(2);
    let signed = leader.sign_proposal(&first).unwrap();
    assert!(fixture.membership.verify_signature(2, &signed.statement.compute_digest(), &signed.signature));
    assert_eq!(leader.sign_proposal(&second), Err(SignerRefusal::AlreadySigned));
}

#[test]
fn a_starting_node_signs_nothing_and_then_only_timeouts_up_to_its_fence() {
    let fixture = Fixture::new();
    let mut signer = fixture.start_signer(0);
    signer.adopt_timeouts(&fixture.certify_timeouts(4, Rank::default()));
    signer.begin_timeout(5);
    sync_signer(&mut signer);
    assert_eq!(signer.sign_timeout(), Err(SignerRefusal::Fenced));
    signer.set_fence();
    assert!(signer.sign_timeout().is_ok());
    for (view, expected) in [(6, Err(SignerRefusal::Fenced)), (7, Ok(()))] {
        signer.adopt_timeouts(&fixture.certify_timeouts(view - 1, Rank::default()));
        assert_eq!(
            vote_on_genesis(&fixture, &mut signer, &build_child(&fixture.genesis, view, 0)).map(drop),
            expected
        );
    }
}

#[test]
fn only_a_commit_above_the_fence_clears_the_data_loss_mark() {
    let fixture = Fixture::new();
    let mut signer = fixture.start_signer(0);
    signer.set_data_loss(true);
    signer.set_fence();
    signer.adopt_timeouts(&fixture.certify_timeouts(VIEW - 1, Rank::default()));
    signer.begin_timeout(VIEW);
    sync_signer(&mut signer);
    for (kind, view) in [(Commit, VIEW - 1), (Prepare, VIEW)] {
        signer.adopt_certificate(&fixture.certify_block(kind, build_child(&fixture.genesis, view, 0)));
        assert_eq!(signer.sign_timeout(), Err(SignerRefusal::DataLost));
    }
    signer.adopt_certificate(&fixture.certify_block(Commit, build_child(&fixture.genesis, VIEW, 0)));
    assert!(signer.sign_timeout().is_ok());
}

#[test]
fn a_data_loss_mark_voids_the_fence_and_requires_one_more_answer() {
    let mut signer = Fixture::new().build_signer(0);
    let answer_count = signer.get_required_answer_count();
    signer.set_data_loss(true);
    assert_eq!(signer.check_can_vote(), Err(SignerRefusal::Fenced));
    assert_eq!((signer.get_fence(), signer.get_required_answer_count()), (Fence::Unknown, answer_count + 1));
}

#[test]
fn a_vote_is_of_the_current_epoch_and_view() {
    let fixture = Fixture::new();
    let header = build_child(&fixture.genesis, VIEW, 0);
    for header in [
        Header { epoch: 1, ..header },
        Header { view: VIEW - 1, ..header },
        Header { view: VIEW + 1, ..header },
    ] {
        assert_eq!(
            vote_on_genesis(&fixture, &mut fixture.build_signer(0), &header),
            Err(SignerRefusal::WrongView)
        );
    }
}

#[test]
fn a_timeout_ends_voting_at_once_and_is_signed_after_the_sync() {
    let fixture = Fixture::new();
    let (mut signer, header) = (fixture.build_signer(0), build_child(&fixture.genesis, VIEW, 0));
    let certificate = fixture.certify_block(Prepare, header);
    signer.adopt_certificate(&certificate);
    signer.begin_timeout(VIEW + 5);
    assert_eq!(vote_on_genesis(&fixture, &mut signer, &header), Err(SignerRefusal::TimedOut));
    assert_eq!(signer.sign_timeout(), Err(SignerRefusal::NotDurable));
    sync_signer(&mut signer);
    assert_eq!(signer.sign_commit(&certificate), Err(SignerRefusal::TimedOut));
    assert_eq!(signer.sign_timeout(), Ok(fixture.sign_timeout(0, VIEW, header.get_rank())));
}

#[test]
fn a_commit_vote_needs_its_certificate_on_disk_and_is_signed_once() {
    let fixture = Fixture::new();
    let (mut signer, header) = (fixture.build_signer(0), build_child(&fixture.genesis, VIEW, 0));
    let certificate = fixture.certify_block(Prepare, header);
    signer.confirm_durable(DurableState { highest_rank: header.get_rank(), ..signer.get_state() });
    signer.adopt_certificate(&certificate);
    assert_eq!(signer.sign_commit(&certificate), Err(SignerRefusal::NotDurable));
    sync_signer(&mut signer);
    assert_eq!(signer.sign_commit(&certificate).unwrap().statement.kind, Commit);
    assert_eq!(signer.sign_commit(&certificate), Err(SignerRefusal::AlreadySigned));
}

#[test]
fn a_prepare_vote_extends_the_previous_vote_or_a_certificate_of_the_view() {
    let fixture = Fixture::new();
    let mut signer = fixture.build_signer(0);
    let [own, other] = [0, 1].map(|payload| build_child(&fixture.genesis, VIEW, payload));
    vote_on_genesis(&fixture, &mut signer, &own).unwrap();
    assert_eq!(vote_on_genesis(&fixture, &mut signer, &other), Err(SignerRefusal::Unjustified));
    let parent = BlockRef::from_header(&other);
    let [first, second] = [0, 1].map(|payload| build_child(&parent, VIEW, payload));
    assert_eq!(signer.sign_prepare(&first, &parent, None), Err(SignerRefusal::Unjustified));
    signer.adopt_certificate(&fixture.certify_block(Prepare, other));
    assert!(signer.sign_prepare(&first, &parent, None).is_ok());
    assert_eq!(signer.sign_prepare(&second, &parent, None), Err(SignerRefusal::AlreadySigned));
}

#[test]
fn the_first_vote_of_a_view_extends_the_highest_rank_of_the_timeouts_that_opened_it() {
    let fixture = Fixture::new();
    let earlier = build_child(&fixture.genesis, VIEW - 1, 0);
    let (parent, certificate) = (BlockRef::from_header(&earlier), fixture.certify_block(Prepare, earlier));
    let cast_vote = |parent: &BlockRef, timeout_view, certificate| {
        let justification = VerifiedJustification {
            timeouts: fixture.certify_timeouts(timeout_view, earlier.get_rank()),
            parent: certificate,
        };
        fixture
            .build_signer(0)
            .sign_prepare(&build_child(parent, VIEW, 0), parent, Some(&justification))
            .map(drop)
    };
    assert_eq!(cast_vote(&fixture.genesis, VIEW - 1, None), Err(SignerRefusal::Unjustified));
    assert_eq!(cast_vote(&parent, VIEW - 1, None), Err(SignerRefusal::Unjustified));
    assert_eq!(cast_vote(&parent, VIEW - 2, Some(certificate.clone())), Err(SignerRefusal::Unjustified));
    assert_eq!(cast_vote(&parent, VIEW - 1, Some(certificate)), Ok(()));
}

#[test]
fn a_lower_certificate_does_not_replace_the_highest() {
    let fixture = Fixture::new();
    let mut signer = fixture.build_signer(0);
    let [higher, lower] = [VIEW, VIEW - 1].map(|view| build_child(&fixture.genesis, view, 0));
    signer.adopt_certificate(&fixture.certify_block(Prepare, higher));
    signer.adopt_certificate(&fixture.certify_block(Prepare, lower));
    assert_eq!((signer.get_view(), *signer.get_highest()), (VIEW, BlockRef::from_header(&higher)));
}

#[test]
fn a_child_of_a_closing_block_repeats_its_state_and_has_no_reads() {
    let parent = BlockRef::from_header(&Fixture::new().build_closing_block());
    let child = build_child(&parent, VIEW, 0);
    assert!(parent.is_valid_child(&child));
    let changes: [fn(&mut Header); 6] = [
        |child| child.ledger.size += 1,
        |child| child.ledger.time_ms += 1,
        |child| child.read_count += 1,
        |child| child.height += 1,
        |child| child.view -= 1,
        |child| child.parent_hash = child.payload_hash,
    ];
    for (index, apply_change) in changes.into_iter().enumerate() {
        let mut changed = child;
        apply_change(&mut changed);
        assert!(!parent.is_valid_child(&changed), "change {index} is accepted");
    }
}

#[test]
fn only_a_commit_certificate_on_a_closing_state_opens_the_next_epoch() {
    let fixture = Fixture::new();
    let (signer, closing) = (fixture.build_signer(0), fixture.build_closing_block());
    assert!(cross_boundary(&fixture, &signer, Prepare, closing).is_none());
    assert!(cross_boundary(&fixture, &signer, Commit, build_child(&fixture.genesis, VIEW, 0)).is_none());
    let next = cross_boundary(&fixture, &signer, Commit, closing).unwrap();
    assert_eq!((next.get_epoch(), next.get_fence()), (1, Fence::Absent));
}

#[test]
fn a_fence_on_a_closing_state_and_its_data_loss_mark_carry_into_the_next_epoch() {
    let fixture = Fixture::new();
    let (mut signer, closing) = (fixture.start_signer(0), fixture.build_closing_block());
    signer.set_data_loss(true);
    signer.adopt_certificate(&fixture.certify_block(Prepare, closing));
    signer.set_fence();
    let next = cross_boundary(&fixture, &signer, Commit, closing).unwrap();
    assert_eq!((next.get_fence(), next.has_lost_data()), (Fence::Unknown, true));
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum DeviceState {
    Healthy,
    /// The key looks available, and the call times out.
    Late,
    Unavailable,
}

#[derive(Debug)]
struct Device {
    key: SecretKey,
    state: Mutex<DeviceState>,
}

impl ExternalKey for Device {
    fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    fn is_available(&self) -> bool {
        *self.state.lock().unwrap() != DeviceState::Unavailable
    }

    fn try_sign(&self, digest: &Hash) -> Result<Signature, Error> {
        let is_healthy = *self.state.lock().unwrap() == DeviceState::Healthy;
        is_healthy.then(|| self.key.sign(digest)).ok_or_else(|| ErrorCode::Unavailable.with("timeout"))
    }
}

#[test]
fn statement_counts_as_signed_once_an_external_key_was_asked() {
    let fixture = Fixture::new();
    let leader =
        meridel_consensus::LeaderSchedule::from_membership(&fixture.membership, RULES).find_leader(VIEW);
    let key = SecretKey::from_seed(fixture.get_keys(leader)[0].get_seed());
    let device = Arc::new(Device { key, state: Mutex::new(DeviceState::Healthy) });
    let keys: [VotingKeyHandle; 1] = [KeyHandle::External(device.clone())];
    let [first, second] = [0, 1].map(|payload| build_child(&fixture.genesis, VIEW, payload));
    let mut fresh = Signer::new(Arc::clone(&fixture.membership), RULES, fixture.genesis, &keys);
    fresh.set_fence();
    fresh.adopt_timeouts(&fixture.certify_timeouts(VIEW - 1, Rank::default()));
    let sign_all = |signer: &mut Signer, header: &Header, state| {
        *device.state.lock().unwrap() = state;
        let (proposal, prepare) = (signer.sign_proposal(header), vote_on_genesis(&fixture, signer, header));
        let certificate = fixture.certify_block(Prepare, *header);
        signer.adopt_certificate(&certificate);
        sync_signer(signer);
        [proposal, prepare, signer.sign_commit(&certificate)].map(Result::err)
    };

    let mut signer = fresh.clone();
    assert_eq!(sign_all(&mut signer, &first, DeviceState::Late), [Some(SignerRefusal::KeyUnavailable); 3]);
    let expected = [SignerRefusal::AlreadySigned, SignerRefusal::Unjustified, SignerRefusal::AlreadySigned];
    assert_eq!(sign_all(&mut signer, &second, DeviceState::Healthy), expected.map(Some));

    // A device that is known to be unavailable is not asked, so nothing is recorded.
    assert_eq!(
        sign_all(&mut fresh, &first, DeviceState::Unavailable),
        [Some(SignerRefusal::KeyUnavailable); 3]
    );
    assert!(fresh.is_key_unavailable());
    assert_eq!(sign_all(&mut fresh, &first, DeviceState::Healthy), [None; 3]);
}
