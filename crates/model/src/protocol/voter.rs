//! One honest node: the production signer, under a caller that makes any call with any existing
//! certificate in any order. The caller is right only about execution, syncs and the end of recovery.

use std::{hash::Hash, sync::Arc};

use meridel_consensus::{Fence, Signer, VerifiedJustification};
use meridel_types::{RULES_VERSION, Rank, RuleSet, StatementKind, VotingSecretKey};

use super::{
    bounds::{Behavior, Disk},
    universe::{Subject, Universe, compute_subject_id},
};

/// The rules select only the order of leaders, and the model lets any block be proposed in any view.
const RULES: RuleSet = RuleSet::from_version(RULES_VERSION);

/// The progress that recovery answers claim.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Claim {
    pub view: u64,
    pub highest_rank: Rank,
}

impl Claim {
    pub fn merge(self, other: Self) -> Self {
        Self { view: self.view.max(other.view), highest_rank: self.highest_rank.max(other.highest_rank) }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Synced {
    epoch_index: usize,
    view: u64,
    highest_block_index: Option<usize>,
    timed_out_view: Option<u64>,
}

#[derive(Clone)]
pub struct Voter {
    /// The first bank of the group, whose key stands for all of them.
    bank_index: usize,
    pub epoch_index: usize,
    pub signer: Signer,
    /// Kept only by a node that restarts with its current disk.
    synced: Option<Synced>,
    /// Set once enough answers have arrived in this epoch.
    pub answers: Option<Claim>,
    /// Set until a node with [`Disk::Revealed`] learns of its loss.
    is_loss_hidden: bool,
}

impl Voter {
    fn build_fingerprint(&self) -> impl Eq + Hash + use<> {
        (self.bank_index, self.signer.build_fingerprint(), self.synced, self.answers, self.is_loss_hidden)
    }
}

impl PartialEq for Voter {
    fn eq(&self, other: &Self) -> bool {
        self.build_fingerprint() == other.build_fingerprint()
    }
}

impl Eq for Voter {}

impl Hash for Voter {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.build_fingerprint().hash(hasher);
    }
}

pub struct Step<T> {
    /// The certificates that must exist.
    pub inputs: [Option<u16>; 2],
    /// The subject that the step signs.
    pub output: Option<u16>,
    pub target: T,
}

fn build_step(inputs: [Option<usize>; 2], output: Option<usize>, target: Voter) -> Step<Voter> {
    Step { inputs: inputs.map(|id| id.map(|id| id as u16)), output: output.map(|id| id as u16), target }
}

fn get_keys(universe: &Universe, bank_index: usize) -> &[VotingSecretKey] {
    std::slice::from_ref(&universe.get_secrets(bank_index).voting_key)
}

/// Like the replica, an observer clears its mark unless the next epoch may have begun.
fn end_recovery(signer: &mut Signer) {
    signer.set_fence();
    if signer.get_index().is_none() && matches!(signer.get_fence(), Fence::Set { is_needed_again: false, .. })
    {
        signer.set_data_loss(false);
    }
}

impl Voter {
    pub fn new(universe: &Universe, bank_index: usize, behavior: Behavior) -> Self {
        let ((membership, genesis, certificate), epoch) = (&universe.setup, &universe.epochs[0]);
        let keys = get_keys(universe, bank_index);
        let mut signer = Signer::new(Arc::clone(membership), RULES, *genesis, keys);
        signer.set_fence();
        let signer =
            signer.enter_next_epoch(certificate, Arc::clone(&epoch.membership), RULES, epoch.genesis, keys);
        let has_disk = matches!(behavior, Behavior::Restarting { disk: Disk::Current, .. });
        Self {
            bank_index,
            epoch_index: 0,
            signer: signer.expect("the setup certificate closes epoch 0"),
            synced: has_disk.then(Synced::default),
            answers: None,
            is_loss_hidden: false,
        }
    }

    pub fn get_claim(&self) -> Claim {
        Claim { view: self.signer.get_view(), highest_rank: self.signer.get_highest().get_rank() }
    }

    /// Replays the log as the replica does.
    pub fn restart(&self, universe: &Universe, disk: Disk) -> Self {
        let synced = self.synced.unwrap_or_default();
        let epoch = &universe.epochs[synced.epoch_index];
        let keys = get_keys(universe, self.bank_index);
        let mut signer = Signer::new(Arc::clone(&epoch.membership), RULES, epoch.genesis, keys);
        let highest_id =
            synced.highest_block_index.map(|index| compute_subject_id(index, StatementKind::Prepare));
        if let Some((_, certificate)) = highest_id.and_then(|id| universe.find_block(id)) {
            signer.adopt_certificate(certificate);
        }
        let timeouts = (0..universe.subjects.len()).filter_map(|id| universe.find_timeouts(id));
        timeouts
            .filter(|timeout_certificate| timeout_certificate.view + 1 == synced.view)
            .for_each(|timeout_certificate| signer.adopt_timeouts(timeout_certificate));
        synced.timed_out_view.into_iter().for_each(|view| signer.begin_timeout(view));
        signer.set_data_loss(disk == Disk::Empty);
        Self {
            epoch_index: synced.epoch_index,
            signer,
            answers: None,
            is_loss_hidden: disk == Disk::Revealed,
            ..*self
        }
    }

    fn with_update(&self, update: impl FnOnce(&mut Signer)) -> Self {
        let mut next = self.clone();
        update(&mut next.signer);
        next
    }

    fn try_signing<T, E>(&self, sign: impl FnOnce(&mut Signer) -> Result<T, E>) -> Option<Self> {
        let mut next = self.clone();
        sign(&mut next.signer).ok().map(|_| next)
    }

    pub fn list_steps(&self, universe: &Universe) -> Vec<Step<Self>> {
        let mut steps = self.list_local_steps(universe);
        for (id, subject) in universe.subjects.iter().enumerate() {
            match *subject {
                Subject::Block { block_index, ref certificate }
                    if certificate.kind == StatementKind::Proposal =>
                {
                    self.add_proposal_steps(universe, block_index, &mut steps);
                }
                Subject::Block { .. } => self.add_certificate_steps(universe, id, &mut steps),
                Subject::Timeouts { ref certificate, .. } => {
                    let next = self.with_update(|signer| signer.adopt_timeouts(certificate));
                    steps.push(build_step([Some(id), None], None, next));
                }
            }
        }
        if let Ok((timeout, _)) = self.signer.sign_timeout() {
            let is_counted = |id: &usize| {
                universe.find_timeouts(*id).is_some_and(|certificate| {
                    (certificate.epoch, certificate.view) == (timeout.epoch, timeout.view)
                        && certificate.get_highest_rank() >= timeout.highest_rank
                })
            };
            let ids = (0..universe.subjects.len()).filter(is_counted);
            steps.extend(ids.map(|id| build_step([None; 2], Some(id), self.clone())));
        }
        if self.is_loss_hidden {
            steps.retain(|step| step.output.is_none());
            let marked = self.with_update(|signer| signer.set_data_loss(true));
            steps.push(build_step([None; 2], None, Self { answers: None, is_loss_hidden: false, ..marked }));
        }
        steps
    }

    fn list_local_steps(&self, universe: &Universe) -> Vec<Step<Self>> {
        let mut synced = self.with_update(|signer| signer.confirm_durable(signer.get_state()));
        synced.synced = self.synced.map(|_| Synced {
            epoch_index: self.epoch_index,
            view: self.signer.get_view(),
            highest_block_index: universe
                .blocks
                .iter()
                .position(|block| block.reference == *self.signer.get_highest()),
            timed_out_view: self.signer.get_state().timed_out_view,
        });
        let mut targets = vec![synced];
        // A timeout in the last view would open a view beyond the bounds.
        let last_view = universe.epochs[self.epoch_index].bounds.view_count - 1;
        targets.extend(
            (self.signer.get_view()..last_view)
                .map(|view| self.with_update(|signer| signer.begin_timeout(view))),
        );
        if self.answers.is_some_and(|claim| claim.merge(self.get_claim()) == self.get_claim()) {
            targets.push(Self { answers: None, ..self.with_update(end_recovery) });
        }
        targets.into_iter().map(|target| build_step([None; 2], None, target)).collect()
    }

    /// Any block may be proposed in any view, as if every leader lied.
    fn add_proposal_steps(&self, universe: &Universe, block_index: usize, steps: &mut Vec<Step<Self>>) {
        let block = &universe.blocks[block_index];
        if self.try_signing(|signer| signer.sign_proposal(&block.header)).is_some() {
            // Proposals enable nothing, so they matter only as evidence across a restart.
            let id = compute_subject_id(block_index, StatementKind::Proposal);
            steps.push(build_step([None; 2], Some(id), self.clone()));
        }
        let genesis = universe.epochs[block.epoch_index].genesis;
        let parent = block.parent.map_or(genesis, |index| universe.blocks[index].reference);
        let output = Some(compute_subject_id(block_index, StatementKind::Prepare));
        let sign_prepare = |justification: Option<&VerifiedJustification>| {
            self.try_signing(|signer| signer.sign_prepare(&block.header, &parent, justification))
        };
        if let Some(next) = sign_prepare(None) {
            return steps.push(build_step([None; 2], output, next));
        }
        let parent_id = block.parent.map(|index| compute_subject_id(index, StatementKind::Prepare));
        for id in 0..universe.subjects.len() {
            let Some(timeouts) = universe.find_timeouts(id) else { continue };
            for parent_id in std::iter::once(None).chain(parent_id.map(Some)) {
                let parent = parent_id
                    .and_then(|id| universe.find_block(id))
                    .map(|(_, certificate)| certificate.clone());
                let next = sign_prepare(Some(&VerifiedJustification { timeouts: timeouts.clone(), parent }));
                steps.extend(next.map(|next| build_step([Some(id), parent_id], output, next)));
            }
        }
    }

    fn add_certificate_steps(&self, universe: &Universe, id: usize, steps: &mut Vec<Step<Self>>) {
        let Subject::Block { block_index, ref certificate } = universe.subjects[id] else { return };
        let inputs = [Some(id), None];
        steps.push(build_step(
            inputs,
            None,
            self.with_update(|signer| signer.adopt_certificate(certificate)),
        ));
        if let Some(next) = self.try_signing(|signer| signer.sign_commit(certificate)) {
            steps.push(build_step(
                inputs,
                Some(compute_subject_id(block_index, StatementKind::Commit)),
                next,
            ));
        }
        if let Some(epoch_index) = universe.blocks[block_index].next_epoch_index {
            let (epoch, keys) = (&universe.epochs[epoch_index], get_keys(universe, self.bank_index));
            let signer = self.signer.enter_next_epoch(
                certificate,
                Arc::clone(&epoch.membership),
                RULES,
                epoch.genesis,
                keys,
            );
            let next = signer.map(|signer| Self { epoch_index, signer, answers: None, ..*self });
            steps.extend(next.map(|next| build_step(inputs, None, next)));
        }
    }

    pub fn needs_answers(&self) -> bool {
        self.signer.get_fence() == Fence::Unknown && self.answers.is_none()
    }

    pub fn can_answer(&self, epoch_index: usize) -> bool {
        let has_data = !self.signer.has_lost_data() && !self.is_loss_hidden;
        self.epoch_index == epoch_index && self.signer.get_index().is_some() && has_data
    }
}
