//! The fraud monitor. It only suspects: a flag becomes an exclusion through an ordered proof alone.
//! See docs/membership.md.

use std::collections::{BTreeMap, VecDeque};

use meridel_types::{
    Accusation, BankId, DismissalReason, EquivocationProof, Flag, Item, Signature, SignatureScheme,
    SignedStatement, VoterIndex, VotingKey,
    api::{FlagList, FlagRecord, FlagSource, Response, Verdict},
};

use crate::{
    Fallible, Message, Replica, RequestId, Store, SyncId, Work, data_path::inline_work::Duty,
    peers::rate_limit::RateLimit, persistence::records::Record,
};

const SOURCE_INTERVAL_US: u64 = 20_000;
const SOURCE_BURST: u64 = 64;
const KEPT_RECORD_COUNT: usize = 256;

#[derive(Debug)]
struct PendingFlag {
    proof: EquivocationProof,
    /// The accuser's signature, if a peer raised the flag.
    signature: Option<Signature>,
    request_id: Option<RequestId>,
}

#[derive(Clone, Debug)]
struct UndecidedProof {
    key: VotingKey,
    source: FlagSource,
    proof: EquivocationProof,
}

#[derive(Debug, Default)]
struct SourceQueue {
    flags: VecDeque<PendingFlag>,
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

impl UndecidedProof {
    fn to_record(&self) -> Record {
        Record::Proof(self.key, Box::new(self.proof.clone()))
    }
}

impl Monitor {
    pub fn build_records(&self) -> impl Iterator<Item = Record> {
        self.undecided.iter().map(UndecidedProof::to_record)
    }

    pub fn record_sync_request(&mut self, id: SyncId) {
        self.unsynced_answers.iter_mut().for_each(|(sync_id, ..)| _ = sync_id.get_or_insert(id));
    }

    pub fn build_list(&self) -> FlagList {
        FlagList {
            proven: self.proven.iter().cloned().collect(),
            dismissed: self.dismissed.iter().cloned().collect(),
            proven_count: self.proven_count,
            dismissed_counts: self.dismissed_counts.clone(),
        }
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

impl<S: Store> Replica<S> {
    /// Flags `accused` for two unverified statements of one view, height and kind, seen in traffic from `sender`.
    pub(crate) fn report_statements(
        &mut self,
        sender: BankId,
        accused: VoterIndex,
        evidence: [SignedStatement; 2],
    ) {
        let accused = self.epoch.get_bank(accused);
        if !self.inline_work.has_proof(accused) {
            self.raise_flag(
                FlagSource::Monitor(sender),
                Accusation { accused, evidence: Some(evidence) },
                None,
                None,
            );
        }
    }

    pub(crate) fn raise_operator_flag(&mut self, id: RequestId, accusation: Accusation) {
        self.raise_flag(FlagSource::Operator, accusation, None, Some(id));
    }

    pub(crate) fn handle_flag(&mut self, sender: BankId, flag: &Flag) {
        let (source, accusation) = (FlagSource::Peer(sender), flag.accusation.clone());
        if flag.accuser == sender {
            self.raise_flag(source, accusation, Some(flag.signature), None);
        } else {
            self.record_verdict(source, accusation, Err(DismissalReason::InvalidAccuser), None);
        }
    }

    /// Dismisses at once what needs no signature check, so that replays use up no rate.
    fn raise_flag(
        &mut self,
        source: FlagSource,
        accusation: Accusation,
        signature: Option<Signature>,
        request_id: Option<RequestId>,
    ) {
        let outcome = accusation.to_proof().and_then(|proof| {
            proof.check_conflict(self.epoch.membership.get_chain_id())?;
            let queue = self.monitor.queues.entry(source).or_default();
            if queue.flags.len() >= SOURCE_BURST as usize
                || !queue.rate.try_acquire(self.now.monotonic_us, SOURCE_INTERVAL_US, SOURCE_BURST)
            {
                return Err(DismissalReason::RateLimited);
            }
            if queue.flags.is_empty() {
                self.monitor.schedule.push_back(source);
            }
            queue.flags.push_back(PendingFlag { proof, signature, request_id });
            Ok(())
        });
        if outcome.is_err() {
            self.record_verdict(source, accusation, outcome, request_id);
        }
    }

    /// Checks one flag, at a pace that leaves the processor to voting. Returns when the next is due.
    pub(crate) fn check_next_flag(&mut self) -> Fallible<Option<u64>> {
        if self.now.monotonic_us >= self.monitor.next_check_us
            && let Some(source) = self.monitor.schedule.pop_front()
            && let Some(queue) = self.monitor.queues.get_mut(&source)
            && let Some(flag) = queue.flags.pop_front()
        {
            if !queue.flags.is_empty() {
                self.monitor.schedule.push_back(source);
            }
            let is_fast = self.config.genesis.signature_scheme == SignatureScheme::Ed25519;
            self.monitor.next_check_us = self.now.monotonic_us + if is_fast { 2_000 } else { 20_000 };
            let accusation = Accusation::from(&flag.proof);
            let outcome = self.verify_flag(source, &accusation, &flag);
            self.record_verdict(source, accusation, outcome.map(drop), flag.request_id);
            if let Ok(key) = outcome {
                let earlier_count = self.monitor.undecided.len();
                self.submit_proof(UndecidedProof { key, source, proof: flag.proof })?;
                if let Some(record) = self.monitor.undecided.get(earlier_count).map(UndecidedProof::to_record)
                {
                    self.append_record(&record)?;
                    self.log.require_sync();
                }
            }
        }
        Ok((!self.monitor.schedule.is_empty()).then_some(self.monitor.next_check_us))
    }

    fn verify_flag(
        &self,
        source: FlagSource,
        accusation: &Accusation,
        flag: &PendingFlag,
    ) -> Result<VotingKey, DismissalReason> {
        if let (FlagSource::Peer(accuser), Some(signature)) = (source, &flag.signature) {
            let digest = accusation.compute_digest(self.epoch.membership.get_chain_id(), accuser);
            let record = self.chain.ledger.find_member(accuser);
            if !record.is_some_and(|record| record.member.transport_key.key.verify(&digest, signature)) {
                return Err(DismissalReason::InvalidAccuser);
            }
        }
        self.chain.ledger.find_convicted_key(&flag.proof)
    }

    /// Every voter that holds the proof watches it, so no leader can leave it out for long.
    fn submit_proof(&mut self, undecided: UndecidedProof) -> Fallible {
        let UndecidedProof { key, source, proof } = undecided.clone();
        let accusation = Accusation::from(&proof);
        let is_known = self.inline_work.has_proof(proof.offender);
        let item = Item::Proof(Box::new(proof));
        if !is_known && self.check_item(&item)?.is_err() {
            return Ok(());
        }
        if self.monitor.undecided.iter().all(|other| other.key != key) {
            self.monitor.undecided.push(undecided);
        }
        self.inline_work.insert_work(Work::Item(item), self.config.bank, Duty::Own, self.now.monotonic_us);
        self.due.view_review = true;
        if !is_known && !matches!(source, FlagSource::Peer(_)) {
            let flag = accusation.sign(
                self.epoch.membership.get_chain_id(),
                self.config.bank,
                &self.config.transport_key,
            );
            self.send_to_voters(Message::Flag(Box::new(flag)));
        }
        Ok(())
    }

    /// One proof waits for each offender. If a motion has voided that one, a proven flag
    /// under another key takes its place.
    pub(crate) fn restore_hidden_proofs(&mut self) -> Fallible {
        std::mem::take(&mut self.monitor.undecided)
            .into_iter()
            .try_for_each(|undecided| self.submit_proof(undecided))
    }

    /// The first poll submits the proof, unless the rest of the log has decided it.
    pub(crate) fn restore_logged_proof(&mut self, key: VotingKey, proof: EquivocationProof) {
        self.monitor.undecided.push(UndecidedProof { key, source: FlagSource::Operator, proof });
        self.admission.request_governance_check();
    }

    pub(crate) fn answer_synced_flags(&mut self, synced_id: SyncId) {
        let answers =
            self.monitor.unsynced_answers.extract_if(.., |(id, ..)| id.is_some_and(|id| id <= synced_id));
        for (_, id, record) in Vec::from_iter(answers) {
            self.respond(id, Response::Flag(Box::new(record)));
        }
    }

    fn record_verdict(
        &mut self,
        source: FlagSource,
        accusation: Accusation,
        outcome: Result<(), DismissalReason>,
        request_id: Option<RequestId>,
    ) {
        match outcome {
            Ok(()) if self.monitor.proven.back().is_some_and(|last| last.accusation == accusation) => {}
            Ok(()) if self.inline_work.has_proof(accusation.accused) => {}
            Ok(()) => tracing::warn!(accused = %accusation.accused, ?source, "a flag is proven"),
            Err(reason) => {
                tracing::debug!(accused = %accusation.accused, ?source, %reason, "a flag is dismissed")
            }
        }
        self.count_event(if outcome.is_ok() { "flags_proven" } else { "flags_dismissed" });
        let verdict = outcome.map_or_else(Verdict::Dismissed, |()| Verdict::Proven);
        let record = FlagRecord { time_ms: self.now.unix_ms, source, accusation, verdict };
        match request_id {
            Some(id) if outcome.is_ok() => {
                self.monitor.unsynced_answers.retain(|(_, other_id, _)| self.requests.is_open(*other_id));
                self.monitor.unsynced_answers.push((None, id, record.clone()));
                self.log.require_sync();
            }
            Some(id) => self.respond(id, Response::Flag(Box::new(record.clone()))),
            None => {}
        }
        self.monitor.keep_record(record);
    }
}
