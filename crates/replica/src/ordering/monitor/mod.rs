//! The fraud monitor. It only suspects: a flag becomes an exclusion through an ordered proof alone.
//! See docs/membership.md.

mod routing;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use meridel_ledger::Ledger;
use meridel_types::{
    Accusation, BankId, DismissalReason, EquivocationProof, Flag, Hash, Signature, SignatureScheme,
    VotingKey,
    api::{FlagList, FlagRecord, FlagSource, Verdict},
};

use crate::{RequestId, SyncId, peers::rate_limit::RateLimit, persistence::records::Record};

const SOURCE_INTERVAL_US: u64 = 20_000;
const SOURCE_BURST: u64 = 64;
const KEPT_RECORD_COUNT: usize = 256;

/// An unverified accusation, with its origin.
#[derive(Clone, Debug)]
pub(crate) struct RaisedFlag {
    source: FlagSource,
    accusation: Accusation,
    /// The accuser that a peer's flag names, and its signature.
    accuser: Option<(BankId, Signature)>,
    request_id: Option<RequestId>,
}

impl RaisedFlag {
    pub fn from_peer(sender: BankId, flag: &Flag) -> Self {
        let (source, accuser) = (FlagSource::Peer(sender), Some((flag.accuser, flag.signature)));
        Self { source, accusation: flag.accusation.clone(), accuser, request_id: None }
    }

    pub fn from_operator(id: RequestId, accusation: Accusation) -> Self {
        Self { source: FlagSource::Operator, accusation, accuser: None, request_id: Some(id) }
    }

    /// This node has seen the evidence of `accusation` in traffic from `sender`.
    fn from_traffic(sender: BankId, accusation: Accusation) -> Self {
        Self { source: FlagSource::Monitor(sender), accusation, accuser: None, request_id: None }
    }
}

#[derive(Clone, Debug)]
struct UndecidedProof {
    key: VotingKey,
    source: FlagSource,
    proof: EquivocationProof,
}

impl UndecidedProof {
    fn to_record(&self) -> Record {
        Record::Proof(self.key, Box::new(self.proof.clone()))
    }
}

#[derive(Debug, Default)]
struct SourceQueue {
    flags: VecDeque<(RaisedFlag, EquivocationProof)>,
    rate: RateLimit,
}

#[derive(Debug, Default)]
pub(crate) struct Monitor {
    queues: BTreeMap<FlagSource, SourceQueue>,
    /// The sources with waiting flags. They take turns, so a flood delays a true flag by one round.
    schedule: VecDeque<FlagSource>,
    next_check_us: u64,
    /// One for each convicted key, because a motion voids the proofs under one key only.
    undecided: Vec<UndecidedProof>,
    /// The answers `proven`, each with the sync that makes its proof durable, once that has been requested.
    unsynced_answers: Vec<(Option<SyncId>, RequestId, FlagRecord)>,
    proven: VecDeque<FlagRecord>,
    dismissed: VecDeque<FlagRecord>,
    proven_count: u64,
    dismissed_counts: BTreeMap<DismissalReason, u64>,
}

/// What the log and the queries call.
impl Monitor {
    pub fn build_records(&self) -> impl Iterator<Item = Record> {
        self.undecided.iter().map(UndecidedProof::to_record)
    }

    /// The next check of governance items submits `proof`, unless the rest of the log has decided it.
    pub fn restore_logged_proof(&mut self, key: VotingKey, proof: EquivocationProof) {
        self.undecided.push(UndecidedProof { key, source: FlagSource::Operator, proof });
    }

    pub fn record_sync_request(&mut self, id: SyncId) {
        self.unsynced_answers.iter_mut().for_each(|(sync_id, ..)| _ = sync_id.get_or_insert(id));
    }

    /// Returns the answers whose proofs the sync `synced_id` has made durable.
    pub fn take_synced_answers(&mut self, synced_id: SyncId) -> Vec<(RequestId, FlagRecord)> {
        let answers = self.unsynced_answers.extract_if(.., |(id, ..)| id.is_some_and(|id| id <= synced_id));
        answers.map(|(_, id, record)| (id, record)).collect()
    }

    pub fn build_list(&self) -> FlagList {
        FlagList {
            proven: self.proven.iter().cloned().collect(),
            dismissed: self.dismissed.iter().cloned().collect(),
            proven_count: self.proven_count,
            dismissed_counts: self.dismissed_counts.clone(),
        }
    }
}

/// What `routing` calls.
impl Monitor {
    /// Dismisses at once what needs no signature check, so that replays use up no rate.
    fn enqueue_flag(
        &mut self,
        flag: &RaisedFlag,
        chain_id: Hash,
        now_us: u64,
    ) -> Result<(), DismissalReason> {
        if flag.accuser.is_some_and(|(accuser, _)| flag.source != FlagSource::Peer(accuser)) {
            return Err(DismissalReason::InvalidAccuser);
        }
        let proof = flag.accusation.to_proof()?;
        proof.check_conflict(chain_id)?;
        let queue = self.queues.entry(flag.source).or_default();
        if queue.flags.len() >= SOURCE_BURST as usize
            || !queue.rate.try_acquire(now_us, SOURCE_INTERVAL_US, SOURCE_BURST)
        {
            return Err(DismissalReason::RateLimited);
        }
        if queue.flags.is_empty() {
            self.schedule.push_back(flag.source);
        }
        queue.flags.push_back((flag.clone(), proof));
        Ok(())
    }

    /// Verifies one flag, at a pace that leaves the processor to voting.
    fn check_next_flag(
        &mut self,
        ledger: &Ledger,
        scheme: SignatureScheme,
        now_us: u64,
    ) -> Option<(RaisedFlag, Result<UndecidedProof, DismissalReason>)> {
        let source = self.schedule.pop_front_if(|_| now_us >= self.next_check_us)?;
        let queue = self.queues.get_mut(&source)?;
        let (flag, proof) = queue.flags.pop_front()?;
        if !queue.flags.is_empty() {
            self.schedule.push_back(source);
        }
        self.next_check_us = now_us + if scheme == SignatureScheme::Ed25519 { 2_000 } else { 20_000 };
        let outcome = verify_flag(&flag, &proof, ledger).map(|key| UndecidedProof { key, source, proof });
        Some((flag, outcome))
    }

    /// Returns when [`Self::check_next_flag`] must run again, or `None` if no flag waits.
    fn get_deadline_us(&self) -> Option<u64> {
        (!self.schedule.is_empty()).then_some(self.next_check_us)
    }

    /// Returns false if a proof under the same key is already kept.
    fn keep_proof(&mut self, undecided: &UndecidedProof) -> bool {
        let is_new = self.undecided.iter().all(|other| other.key != undecided.key);
        if is_new {
            self.undecided.push(undecided.clone());
        }
        is_new
    }

    fn take_proofs(&mut self) -> Vec<UndecidedProof> {
        std::mem::take(&mut self.undecided)
    }

    fn is_last_proven(&self, accusation: &Accusation) -> bool {
        self.proven.back().is_some_and(|last| last.accusation == *accusation)
    }

    /// Holds the answer `record` until the next sync, and drops those whose requests have closed.
    fn hold_answer(&mut self, id: RequestId, record: FlagRecord, is_open: impl Fn(RequestId) -> bool) {
        self.unsynced_answers.retain(|(_, other_id, _)| is_open(*other_id));
        self.unsynced_answers.push((None, id, record));
    }

    fn keep_record(&mut self, record: FlagRecord) {
        let (records, count) = match record.verdict {
            Verdict::Proven => (&mut self.proven, &mut self.proven_count),
            Verdict::Dismissed(reason) => {
                (&mut self.dismissed, self.dismissed_counts.entry(reason).or_default())
            }
        };
        *count += 1;
        // One offender's proof, raised again and again, must not evict those against others.
        records.retain(|kept| {
            kept.verdict != Verdict::Proven
                || (kept.accusation.accused, kept.source) != (record.accusation.accused, record.source)
        });
        records.push_back(record);
        if records.len() > KEPT_RECORD_COUNT {
            records.pop_front();
        }
    }
}

/// Returns the key that `proof`, the evidence of `flag`, convicts.
fn verify_flag(
    flag: &RaisedFlag,
    proof: &EquivocationProof,
    ledger: &Ledger,
) -> Result<VotingKey, DismissalReason> {
    if let Some((accuser, signature)) = &flag.accuser {
        let digest = flag.accusation.compute_digest(ledger.get_membership().get_chain_id(), *accuser);
        let record = ledger.find_member(*accuser);
        if !record.is_some_and(|record| record.member.transport_key.key.verify(&digest, signature)) {
            return Err(DismissalReason::InvalidAccuser);
        }
    }
    ledger.find_convicted_key(proof)
}
