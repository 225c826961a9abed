//! Passes flags to the monitor, and its proofs to the log, the leader and the other voters.

use meridel_types::{
    Accusation, BankId, Item, SignedStatement, VoterIndex,
    api::{FlagRecord, FlagSource, Response, Verdict},
};

use super::{RaisedFlag, UndecidedProof};
use crate::{Fallible, Message, Replica, Store, Work, data_path::inline_work::Duty};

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
            self.raise_flag(RaisedFlag::from_traffic(
                sender,
                Accusation { accused, evidence: Some(evidence) },
            ));
        }
    }

    pub(crate) fn raise_flag(&mut self, flag: RaisedFlag) {
        let chain_id = self.epoch.membership.get_chain_id();
        if let Err(reason) = self.monitor.enqueue_flag(&flag, chain_id, self.now.monotonic_us) {
            self.record_verdict(flag, Verdict::Dismissed(reason));
        }
    }

    /// Returns when the next flag is due.
    pub(crate) fn check_next_flag(&mut self) -> Fallible<Option<u64>> {
        let scheme = self.config.genesis.signature_scheme;
        match self.monitor.check_next_flag(&self.chain.ledger, scheme, self.now.monotonic_us) {
            Some((flag, Ok(undecided))) => {
                self.record_verdict(flag, Verdict::Proven);
                if self.submit_proof(&undecided)? {
                    self.append_record(&undecided.to_record())?;
                    self.log.require_sync();
                }
            }
            Some((flag, Err(reason))) => self.record_verdict(flag, Verdict::Dismissed(reason)),
            None => {}
        }
        Ok(self.monitor.get_deadline_us())
    }

    /// Every voter that holds the proof watches it, so no leader can leave it out for long.
    /// Returns true if the monitor now keeps `undecided`, as its first proof under that key.
    fn submit_proof(&mut self, undecided: &UndecidedProof) -> Fallible<bool> {
        let is_known = self.inline_work.has_proof(undecided.proof.offender);
        let item = Item::Proof(Box::new(undecided.proof.clone()));
        if !is_known && self.check_item(&item)?.is_err() {
            return Ok(false);
        }
        let is_new = self.monitor.keep_proof(undecided);
        self.inline_work.insert_work(Work::Item(item), self.config.bank, Duty::Own, self.now.monotonic_us);
        self.due.view_review = true;
        if !is_known && !matches!(undecided.source, FlagSource::Peer(_)) {
            let (accusation, chain_id) =
                (Accusation::from(&undecided.proof), self.epoch.membership.get_chain_id());
            let flag = accusation.sign(chain_id, self.config.bank, &self.config.transport_key);
            self.send_to_voters(Message::Flag(Box::new(flag)));
        }
        Ok(is_new)
    }

    /// One proof waits for each offender. If a motion has voided that one, a proven flag under another key
    /// replaces it.
    pub(crate) fn restore_hidden_proofs(&mut self) -> Fallible {
        self.monitor.take_proofs().iter().try_for_each(|undecided| self.submit_proof(undecided).map(drop))
    }

    fn record_verdict(&mut self, flag: RaisedFlag, verdict: Verdict) {
        let RaisedFlag { source, accusation, request_id, .. } = flag;
        let (accused, is_proven) = (accusation.accused, verdict == Verdict::Proven);
        match verdict {
            Verdict::Proven
                if self.monitor.is_last_proven(&accusation) || self.inline_work.has_proof(accused) => {}
            Verdict::Proven => tracing::warn!(%accused, ?source, "a flag is proven"),
            Verdict::Dismissed(reason) => tracing::debug!(%accused, ?source, %reason, "a flag is dismissed"),
        }
        self.count_event(if is_proven { "flags_proven" } else { "flags_dismissed" });
        let record = FlagRecord { time_ms: self.now.unix_ms, source, accusation, verdict };
        match request_id {
            Some(id) if is_proven => {
                self.monitor.hold_answer(id, record.clone(), |other_id| self.requests.is_open(other_id));
                self.log.require_sync();
            }
            Some(id) => self.respond(id, Response::Flag(Box::new(record.clone()))),
            None => {}
        }
        self.monitor.keep_record(record);
    }
}
