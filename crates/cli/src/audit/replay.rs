//! Checks that certified entries are what the ledger's rules yield. It trusts no voter's execution.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result, anyhow, bail, ensure};
use meridel_ledger::{BatchRecords, Execution, Ledger};
use meridel_types::{
    Currency, DAY_MS, Decision, Entry, EntryBody, EpochLink, Genesis, HistoryPage, LedgerCommitment,
    MotionAction, find_invalid_signatures,
};
use serde::Serialize;

const MIN_SIGNATURES_PER_THREAD: usize = 256;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct EntryCounts {
    pub batch_count: u64,
    pub transfer_count: u64,
    pub message_count: u64,
    pub return_count: u64,
    pub queued_transfer_count: u64,
    pub resolution_count: u64,
    pub proof_count: u64,
    pub motion_count: u64,
}

/// A replay's memory grows with the batches of one duplicate window, not with the history.
pub struct Replay {
    ledger: Ledger,
    /// The verified links of the epochs to pass, from epoch 0.
    links: Vec<EpochLink>,
    records: BatchRecords,
    /// The positions at which entry times go back, each with its time.
    time_resets: Vec<(u64, u64)>,
    /// The money of genesis and of funding motions, counted apart from the ledger's accounts.
    totals: BTreeMap<Currency, i128>,
    counts: EntryCounts,
}

fn sum_balances(ledger: &Ledger, currency: Currency) -> i128 {
    let accounts = ledger.get_accounts().flat_map(|member| &member.accounts);
    accounts.filter(|account| account.currency == currency).map(|account| i128::from(account.balance)).sum()
}

impl Replay {
    pub fn new(genesis: Arc<Genesis>, links: Vec<EpochLink>) -> Result<Self> {
        let mut totals: BTreeMap<_, _> =
            genesis.currencies.iter().map(|currency| (currency.code, 0)).collect();
        for account in &genesis.accounts {
            *totals.entry(account.currency).or_default() += i128::from(account.balance);
        }
        let ledger = Ledger::new(genesis)?;
        Ok(Self {
            ledger,
            links,
            records: BatchRecords::default(),
            time_resets: Vec::new(),
            totals,
            counts: EntryCounts::default(),
        })
    }

    /// Keeps the records that are live again after each reset.
    pub fn with_time_resets(self, time_resets: Vec<(u64, u64)>) -> Self {
        Self { time_resets, ..self }
    }

    pub fn get_counts(&self) -> EntryCounts {
        self.counts
    }

    pub fn get_totals(&self) -> &BTreeMap<Currency, i128> {
        &self.totals
    }

    /// Replays the next page, whose certificate and inclusion the caller has verified.
    pub fn apply_page(&mut self, page: &HistoryPage) -> Result<()> {
        self.verify_batch_signatures(&page.entries)?;
        let previous_day = self.ledger.get_time_ms() / DAY_MS;
        self.execute_entries(&page.entries)?;
        page.entries.iter().for_each(|entry| self.count_entry(entry));
        self.check_conservation()?;
        let time_ms = self.ledger.get_time_ms();
        if time_ms / DAY_MS > previous_day {
            let later = self.time_resets.iter().filter(|(position, _)| *position >= self.ledger.get_size());
            self.records.delete_expired(later.map(|(_, time_ms)| *time_ms).fold(time_ms, u64::min));
        }
        if page.certificate.header.ledger.size == self.ledger.get_size() {
            self.check_commitment(&page.certificate.header.ledger)?;
        }
        self.cross_boundary()
    }

    /// Payment keys are constant within an epoch, and a page lies within one.
    fn verify_batch_signatures(&self, entries: &[Entry]) -> Result<()> {
        let (mut checks, mut positions) = (Vec::new(), Vec::new());
        for (position, entry) in std::iter::zip(self.ledger.get_size().., entries) {
            let EntryBody::Batch { batch, .. } = &entry.body else { continue };
            let key = self.ledger.find_payment_key(batch.debtor);
            let key = key.with_context(|| format!("the debtor at position {position} is not a member"))?;
            let check = batch.build_signature_check(key);
            checks.push(
                check
                    .with_context(|| format!("the batch at position {position} has an invalid signature"))?,
            );
            positions.push(position);
        }
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
        let chunk_length = checks.len().div_ceil(thread_count).max(MIN_SIGNATURES_PER_THREAD);
        let invalid_position = std::thread::scope(|scope| {
            let chunks = std::iter::zip(checks.chunks(chunk_length), positions.chunks(chunk_length));
            let threads: Vec<_> = chunks
                .map(|(checks, positions)| {
                    scope.spawn(|| find_invalid_signatures(checks).first().map(|&index| positions[index]))
                })
                .collect();
            threads.into_iter().find_map(|thread| thread.join().expect("verification does not panic"))
        });
        invalid_position
            .map_or(Ok(()), |position| bail!("the batch at position {position} has an invalid signature"))
    }

    /// Execution also verifies each proof and each motion's approvals, and refuses a repeated batch.
    fn execute_entries(&mut self, entries: &[Entry]) -> Result<()> {
        let start = self.ledger.get_size();
        let mut execution = Execution::new(&self.ledger);
        for (position, entry) in std::iter::zip(start.., entries) {
            let Ok(result) = execution.apply_ordered_entry(entry, &self.records);
            result.map_err(|cause| {
                anyhow!("the entry at position {position} must not have been ordered: {cause:?}")
            })?;
        }
        let block = execution.finish();
        if let Some(index) =
            std::iter::zip(&block.entries, entries).position(|(executed, entry)| executed.entry != *entry)
        {
            bail!("the entry at position {} differs from the result of its execution", start + index as u64);
        }
        self.records.extend(block.records);
        self.ledger = block.ledger;
        Ok(())
    }

    fn count_entry(&mut self, entry: &Entry) {
        let returns =
            entry.list_settled_transfers(0).filter_map(|settled| settled.transfer.find_returned_uetr());
        self.counts.return_count += returns.count() as u64;
        match &entry.body {
            EntryBody::Batch { batch, .. } => {
                self.counts.batch_count += 1;
                self.counts.queued_transfer_count += entry.count_queued_transfers() as u64;
                self.counts.message_count += u64::from(batch.message.is_some());
                self.counts.transfer_count += batch.transfers.len() as u64;
            }
            EntryBody::Resolution { .. } => self.counts.resolution_count += 1,
            EntryBody::Proof { .. } => self.counts.proof_count += 1,
            EntryBody::Motion { motion, decision } => {
                self.counts.motion_count += 1;
                if let (&MotionAction::Fund { currency, amount, .. }, Decision::Applied { .. }) =
                    (&motion.motion.action, decision)
                {
                    *self.totals.entry(currency).or_default() += i128::from(amount);
                }
            }
        }
    }

    fn check_conservation(&self) -> Result<()> {
        for (&currency, &expected) in &self.totals {
            let (total, size) = (sum_balances(&self.ledger, currency), self.ledger.get_size());
            ensure!(
                total == expected,
                "at ledger size {size}, the {currency} balances add up to {total}, expected {expected}"
            );
        }
        Ok(())
    }

    /// Compares everything except the time, which a block without entries may advance.
    pub fn check_commitment(&self, certified: &LedgerCommitment) -> Result<()> {
        let replayed = LedgerCommitment { time_ms: certified.time_ms, ..self.ledger.compute_commitment() };
        ensure!(
            replayed == *certified,
            "the replayed state {replayed:?} differs from the certified state {certified:?}"
        );
        Ok(())
    }

    fn cross_boundary(&mut self) -> Result<()> {
        let epoch = self.ledger.get_membership().get_epoch();
        let link = self.links.get(epoch as usize);
        let Some(link) = link.filter(|link| link.certificate.header.ledger.size <= self.ledger.get_size())
        else {
            return Ok(());
        };
        self.check_commitment(&link.certificate.header.ledger)?;
        self.ledger =
            self.ledger.open_next_epoch().with_context(|| format!("no entry closes epoch {epoch}"))?.0;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::{
        BankId, BatchResult, Hash, Header, Outcome, SignedBatch, StatementKind,
        merkle::Frontier,
        testing::{TEST_TIME_MS, TestConsortium},
    };

    use super::*;

    fn build_entry(body: EntryBody) -> Entry {
        Entry { epoch: 0, time_ms: TEST_TIME_MS, body }
    }

    fn build_settled_entry(batch: SignedBatch) -> Entry {
        build_entry(EntryBody::Batch { batch, result: BatchResult::Executed(vec![Outcome::Settled]) })
    }

    /// Replays entries that a quorum has certified, with the state root of genesis at `certified_size`.
    fn replay_entries(consortium: &TestConsortium, entries: Vec<Entry>, certified_size: u64) -> Result<()> {
        let mut replay = Replay::new(Arc::clone(&consortium.genesis), Vec::new())?;
        let mut frontier = Frontier::default();
        entries.iter().for_each(|entry| frontier.push(entry.compute_leaf_hash()));
        let ledger = LedgerCommitment {
            size: certified_size,
            history_root: frontier.compute_root(),
            ..replay.ledger.compute_commitment()
        };
        let zero = Hash::ZERO;
        let header = Header {
            epoch: 0,
            view: 0,
            height: 1,
            parent_hash: zero,
            payload_hash: zero,
            read_root: zero,
            read_count: 0,
            ledger,
        };
        let certificate = consortium.certify(replay.ledger.get_membership(), StatementKind::Commit, header);
        replay.apply_page(&HistoryPage {
            frontier: Frontier::default(),
            entries,
            consistency_proof: Vec::new(),
            certificate,
        })
    }

    #[test]
    fn certified_entries_that_break_a_rule_fail() {
        let consortium = TestConsortium::new(5, 1);
        let valid = build_settled_entry(consortium.sign_batch(0, "b", &[(1, 5)]));
        replay_entries(&consortium, vec![valid.clone()], 9).unwrap();

        let excluded = Decision::Applied { excluded: vec![BankId::from_devnet_index(4)] };
        let mut forged_proof = Box::new(consortium.build_proof(3));
        forged_proof.offender = BankId::from_devnet_index(4);
        let mut motion =
            Box::new(consortium.approve_motion(MotionAction::Exclude { bank: forged_proof.offender }, 0));
        motion.approvals.truncate(3);
        let cases = [
            (valid.clone(), "Duplicate"),
            (build_settled_entry(consortium.sign_batch(0, "overdraft", &[(1, 1 << 40)])), "differs"),
            (
                Entry {
                    time_ms: TEST_TIME_MS - 1,
                    ..build_settled_entry(consortium.sign_batch(0, "early", &[(1, 5)]))
                },
                "differs",
            ),
            (
                build_settled_entry(
                    consortium.build_batch(0, "forged", &[(1, 5)]).sign(&consortium.secrets[1].payment_key),
                ),
                "invalid signature",
            ),
            (
                build_entry(EntryBody::Proof { proof: forged_proof, decision: excluded.clone() }),
                "InvalidEvidence",
            ),
            (build_entry(EntryBody::Motion { motion, decision: excluded }), "InsufficientApprovals"),
        ];
        for (entry, expected_cause) in cases {
            let message = replay_entries(&consortium, vec![valid.clone(), entry], 9).unwrap_err().to_string();
            assert!(message.contains("position 1") && message.contains(expected_cause), "{message}");
        }
    }

    #[test]
    fn certified_state_that_the_entries_do_not_yield_fails() {
        let consortium = TestConsortium::new(4, 1);
        let entry = build_settled_entry(consortium.sign_batch(0, "b", &[(1, 5)]));
        assert!(
            replay_entries(&consortium, vec![entry], 1).unwrap_err().to_string().contains("certified state")
        );
    }

    #[test]
    fn money_that_no_motion_explains_fails() {
        let mut replay = Replay::new(TestConsortium::new(4, 1).genesis, Vec::new()).unwrap();
        replay.check_conservation().unwrap();
        replay.totals.values_mut().for_each(|total| *total -= 1);
        assert!(replay.check_conservation().is_err());
    }
}
