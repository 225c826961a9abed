//! The model of exclusions and the halt: every sequence of items and boundaries on the production ledger.

use std::{collections::BTreeSet, sync::Arc};

use meridel_ledger::{BatchRecords, Execution, Ledger};
use meridel_types::{
    BankId, Decision, EntryBody, EquivocationProof, Item, MemberStatus, Membership, MotionAction,
    ProvenVotingKey, SignatureScheme, SignedStatement, Statement, StatementKind,
    testing::{TEST_TIME_MS, TestConsortium, build_test_member, derive_secrets},
};

use crate::search::{Milestones, Model, Violation};

#[derive(Clone, Copy, Debug)]
pub struct GovernanceBounds {
    pub voter_count: usize,
    pub fault_bound: u16,
    /// The first voters, which proofs and motions can name. Each can be readmitted once.
    pub target_count: usize,
    pub candidate_count: usize,
}

#[derive(Clone, Copy, Debug)]
pub enum Action {
    Batch,
    Boundary,
    Decide(Request, BankId),
    /// Two statements that an honest voter can sign, offered as proof against the last voter.
    Forgery(Forgery),
}

#[derive(Clone, Copy, Debug)]
pub enum Request {
    Proof,
    Exclude,
    Withdraw,
    Readmit,
    Admit,
}

#[derive(Clone, Copy, Debug)]
pub enum Forgery {
    Replay,
    OtherEpoch,
    OtherView,
    OtherHeight,
    OtherKind,
}

/// What steers later decisions. It leaves out positions, balances, the epoch and the voter order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Abstraction {
    voters: BTreeSet<BankId>,
    next_voters: Option<BTreeSet<BankId>>,
    excluded: BTreeSet<BankId>,
    /// Each refused bank, and whether a proof is the cause. Kept from the decisions, not from the ledger.
    refused: BTreeSet<(BankId, bool)>,
    readmitted: BTreeSet<BankId>,
    /// Set from a refusal until a boundary without one.
    is_halted: bool,
    violation: Option<Violation>,
    milestone: Option<&'static str>,
}

#[derive(Clone)]
pub struct State(Abstraction, Ledger);

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl Eq for State {}

impl std::hash::Hash for State {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.0.hash(hasher);
    }
}

pub struct Governance {
    bounds: GovernanceBounds,
    consortium: TestConsortium,
    /// The batch and the proofs. Motions are built for each state, because each needs a new nonce.
    items: Vec<(Action, Item)>,
}

fn collect_banks(membership: &Membership) -> BTreeSet<BankId> {
    membership.get_voters().map(|voter| voter.bank).collect()
}

fn build_state(mut abstraction: Abstraction, ledger: Ledger) -> State {
    abstraction.voters = collect_banks(ledger.get_membership());
    abstraction.next_voters = ledger.open_next_epoch().map(|(next, _)| collect_banks(next.get_membership()));
    let excluded =
        ledger.get_members().iter().filter(|record| matches!(record.status, MemberStatus::Excluded { .. }));
    abstraction.excluded = excluded.map(|record| record.member.bank).collect();
    State(abstraction, ledger)
}

impl Governance {
    pub fn new(bounds: GovernanceBounds) -> Self {
        let mut consortium = TestConsortium::new(bounds.voter_count, bounds.fault_bound);
        let candidates = bounds.voter_count..bounds.voter_count + bounds.candidate_count;
        consortium.secrets.extend(candidates.map(|index| derive_secrets(index, 0, SignatureScheme::Ed25519)));
        let mut model = Self { bounds, consortium, items: Vec::new() };
        let forgeries = [
            Forgery::Replay,
            Forgery::OtherEpoch,
            Forgery::OtherView,
            Forgery::OtherHeight,
            Forgery::OtherKind,
        ];
        let forged = forgeries.map(|forgery| (Action::Forgery(forgery), model.forge_proof(forgery)));
        let real = (0..bounds.target_count).map(|index| {
            (
                Action::Decide(Request::Proof, BankId::from_devnet_index(index)),
                model.consortium.build_proof(index),
            )
        });
        model.items =
            real.chain(forged).map(|(action, proof)| (action, Item::Proof(Box::new(proof)))).collect();
        model.items.push((Action::Batch, Item::Batch(model.consortium.sign_batch(0, "batch", &[(1, 1)]))));
        model
    }

    fn forge_proof(&self, forgery: Forgery) -> EquivocationProof {
        let index = self.bounds.voter_count - 1;
        let proof = self.consortium.build_proof(index);
        let other = proof.second.statement;
        let statement = match forgery {
            Forgery::Replay => proof.first.statement,
            Forgery::OtherEpoch => Statement { epoch: other.epoch + 1, ..other },
            Forgery::OtherView => Statement { view: other.view + 1, ..other },
            Forgery::OtherHeight => Statement { height: other.height + 1, ..other },
            Forgery::OtherKind => Statement { kind: StatementKind::Commit, ..other },
        };
        let signature = self.consortium.secrets[index].voting_key.sign(&statement.compute_digest());
        EquivocationProof { second: SignedStatement { statement, signature }, ..proof }
    }

    fn list_motions(&self, ledger: &Ledger) -> Vec<(Action, Item)> {
        let mut actions = Vec::new();
        for (index, secrets) in self.consortium.secrets.iter().enumerate() {
            let bank = secrets.bank;
            if index < self.bounds.target_count {
                let voting_key = ProvenVotingKey::new(
                    bank,
                    &derive_secrets(index, 1, SignatureScheme::Ed25519).voting_key,
                );
                actions.push((Action::Decide(Request::Exclude, bank), MotionAction::Exclude { bank }));
                actions.push((
                    Action::Decide(Request::Withdraw, bank),
                    MotionAction::WithdrawExclusion { bank },
                ));
                actions.push((
                    Action::Decide(Request::Readmit, bank),
                    MotionAction::Readmit { bank, voting_key },
                ));
            } else if index >= self.bounds.voter_count {
                actions.push((
                    Action::Decide(Request::Admit, bank),
                    MotionAction::Admit { member: Box::new(build_test_member(secrets)) },
                ));
            }
        }
        let approve =
            |motion| Item::Motion(Box::new(self.consortium.approve_motion(motion, ledger.get_size().into())));
        actions.into_iter().map(|(action, motion)| (action, approve(motion))).collect()
    }
}

fn apply_item(State(abstraction, ledger): &State, action: Action, item: &Item) -> Option<State> {
    let mut execution = Execution::new(ledger);
    execution.advance_time(TEST_TIME_MS);
    let Ok(outcome) = execution.apply_item(item, &BatchRecords::default());
    outcome.ok()?;
    let executed = execution.finish();
    let mut next = Abstraction { milestone: None, ..abstraction.clone() };
    match &executed.entries[0].entry.body {
        EntryBody::Batch { .. } if next.is_halted => next.violation = Some("batch after a halt".into()),
        EntryBody::Batch { .. } => {
            next.milestone = (!next.excluded.is_empty()).then_some("batch after an exclusion")
        }
        EntryBody::Resolution { .. } => unreachable!("the first entry is that of item"),
        EntryBody::Proof { decision, .. } | EntryBody::Motion { decision, .. } => {
            next.record_decision(action, decision)
        }
    }
    Some(build_state(next, executed.ledger))
}

impl Abstraction {
    fn record_decision(&mut self, action: Action, decision: &Decision) {
        match (action, decision) {
            (Action::Forgery(forgery), _) => {
                self.violation =
                    Some(format!("proof against an honest voter: {forgery:?} led to {decision:?}"));
            }
            (_, Decision::Refused(refusal)) => {
                self.refused.insert((refusal.bank, matches!(action, Action::Decide(Request::Proof, _))));
                (self.is_halted, self.milestone) = (true, Some("halt"));
            }
            (_, Decision::Applied { excluded }) => {
                self.refused.retain(|(bank, _)| !excluded.contains(bank));
                if let Action::Decide(Request::Withdraw, bank) = action {
                    self.refused.remove(&(bank, false));
                }
                if let Action::Decide(Request::Readmit, bank) = action {
                    self.refused.retain(|(refused, _)| *refused != bank);
                    self.readmitted.insert(bank);
                }
            }
            (_, Decision::Rejected(_)) => {}
        }
    }
}

impl Model for Governance {
    type State = State;
    type Action = Action;

    fn build_initial_state(&mut self) -> State {
        let ledger =
            Ledger::new(Arc::clone(&self.consortium.genesis)).expect("the bounds have 3f + 1 voters");
        build_state(Abstraction::default(), ledger)
    }

    fn list_successors(&mut self, state: &State) -> Vec<(Action, State)> {
        let State(abstraction, ledger) = state;
        let motions = self.list_motions(ledger);
        let items = self.items.iter().chain(&motions);
        let mut successors: Vec<_> =
            items.filter_map(|(action, item)| Some((*action, apply_item(state, *action, item)?))).collect();
        if let Some((next, _)) = ledger.open_next_epoch() {
            let is_halted = !abstraction.refused.is_empty();
            let milestone = (abstraction.is_halted && !is_halted).then_some("end of a halt");
            successors.push((
                Action::Boundary,
                build_state(Abstraction { is_halted, milestone, ..abstraction.clone() }, next),
            ));
        }
        successors
    }

    fn check_state(
        &mut self,
        State(abstraction, ledger): &State,
        milestones: &mut Milestones,
    ) -> Result<(), Violation> {
        milestones.extend(abstraction.milestone);
        abstraction.violation.clone().map_or(Ok(()), Err)?;
        let (voter_count, fault_bound) = (abstraction.voters.len(), usize::from(self.bounds.fault_bound));
        let quorum = ledger.get_membership().get_quorum();
        if voter_count <= 3 * fault_bound {
            return Err(format!("below 3f + 1: an epoch has {voter_count} voters, and f is {fault_bound}"));
        }
        if quorum != voter_count - fault_bound {
            return Err(format!("wrong quorum: {quorum} of {voter_count} voters, and f is {fault_bound}"));
        }
        if ledger.is_halted() == abstraction.refused.is_empty() {
            return Err(format!(
                "wrong halt: {:?}, but the refusals are {:?}",
                ledger.get_halt(),
                abstraction.refused
            ));
        }
        Ok(())
    }

    fn describe_action(&self, action: &Action) -> String {
        format!("{action:?}")
    }
}
