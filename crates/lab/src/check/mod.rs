//! The history checker. It replays the final history by its own rules, and compares everything
//! that clients saw with that replay, in one pass. It shares only formats and signature
//! primitives with the node.

mod accounts;
mod duplicates;
mod observation;
mod order;
mod spool;
#[cfg(test)]
mod tests;
mod tree;
mod violation;
mod voters;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    iter::Peekable,
    path::Path,
};

use meridel_types::{
    BankId, BatchKey, BatchResult, DAY_MS, Decision, Entry, EntryBody, Genesis, Hash, KeyRole, MotionAction,
    SignedBatch,
};
use serde::{Deserialize, Serialize};

use self::{
    accounts::Accounts,
    duplicates::{IdRecord, IdUse, check_duplicates},
    order::OrderCheck,
    spool::SortedValues,
    tree::HistoryTree,
    voters::Voters,
};
pub use self::{
    observation::*,
    spool::Spool,
    violation::{ViolationKind, Violations},
};

/// The distance between the history roots that a check keeps for comparison with other checks.
const ROOT_INTERVAL: u64 = 1 << 14;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CheckResult {
    pub entry_count: u64,
    pub batch_count: u64,
    pub transfer_count: u64,
    pub observation_count: u64,
    pub is_conservation_checked: bool,
    /// The replayed history root, by ledger size.
    pub roots: BTreeMap<u64, Hash>,
    pub violations: Violations,
}

pub struct Checker {
    observations: Peekable<SortedValues<Observation>>,
    /// The banks whose batches need a receipt or else a valid signature in this check.
    debtors: BTreeSet<BankId>,
    accounts: Accounts,
    voters: Voters,
    tree: HistoryTree,
    order: OrderCheck,
    id_records: Spool<IdRecord>,
    time_ms: u64,
    result: CheckResult,
}

impl Checker {
    pub fn new(
        genesis: &Genesis,
        debtors: BTreeSet<BankId>,
        observations: Spool<Observation>,
        spool_directory: &Path,
    ) -> io::Result<Self> {
        Ok(Self {
            observations: observations.into_sorted()?.peekable(),
            debtors,
            accounts: Accounts::new(genesis),
            voters: Voters::new(genesis),
            tree: HistoryTree::default(),
            order: OrderCheck::default(),
            id_records: Spool::new(spool_directory),
            time_ms: 0,
            result: CheckResult::default(),
        })
    }

    pub fn get_ledger_size(&self) -> u64 {
        self.tree.get_size()
    }

    fn take_observation(&mut self, key: OrderKey) -> io::Result<Option<Claim>> {
        let next = self.observations.next_if(|next| next.as_ref().map_or(true, |next| next.key == key));
        let Some(observation) = next.transpose()? else {
            return Ok(None);
        };
        self.result.observation_count += 1;
        if let Some(interval) = observation.get_interval() {
            self.order.check_operation(key, interval, &mut self.result.violations);
        }
        Ok(Some(observation.claim))
    }

    /// Replays the entry at the next position.
    pub fn push_entry(&mut self, entry: &Entry) -> io::Result<()> {
        self.check_state_claims()?;
        let position = self.tree.get_size();
        let leaf_hash = entry.compute_leaf_hash();
        let violations = &mut self.result.violations;
        violations.require(entry.time_ms >= self.time_ms, ViolationKind::LedgerTime, || {
            format!("ledger time decreases at position {position}")
        });
        self.time_ms = entry.time_ms;
        self.voters.enter_entry(entry, position, violations);
        let has_receipt = self.check_receipts(entry, truncate_hash(leaf_hash))?;
        let violations = &mut self.result.violations;
        match &entry.body {
            EntryBody::Batch { batch, result } => self.replay_batch(batch, result, has_receipt)?,
            EntryBody::Proof { proof, decision } => {
                self.voters.apply_proof(proof, decision, (position, entry.time_ms), violations);
            }
            EntryBody::Motion { motion, decision } => {
                self.voters.apply_motion(motion, decision, (position, entry.time_ms), violations);
                if matches!(decision, Decision::Applied { .. }) {
                    self.replay_account_change(&motion.motion.action);
                }
            }
        }
        self.tree.push_leaf(leaf_hash);
        if (position + 1).is_multiple_of(ROOT_INTERVAL) {
            self.result.roots.insert(position + 1, self.tree.compute_root());
        }
        Ok(())
    }

    /// Returns true if a client holds a receipt for `entry`.
    fn check_receipts(&mut self, entry: &Entry, entry_leaf: Fingerprint) -> io::Result<bool> {
        let key = OrderKey::from_position(self.tree.get_size());
        let (mut first_leaf, mut has_receipt) = (None, false);
        while let Some(Claim::Receipt { certificate, leaf, submitted_content, .. }) =
            self.take_observation(key)?
        {
            let violations = &mut self.result.violations;
            self.voters.check_certificate(certificate, false, &key, violations);
            violations.require(*first_leaf.get_or_insert(leaf) == leaf, ViolationKind::Fork, || {
                format!("two receipts hold different entries at {key}")
            });
            violations.require(leaf == entry_leaf, ViolationKind::LostReceipt, || {
                format!("the final history has another entry than the receipt at {key}")
            });
            let is_submitted = matches!(&entry.body, EntryBody::Batch { batch, .. }
                if BatchKey::from_content(batch) == submitted_content);
            violations.require(is_submitted || leaf != entry_leaf, ViolationKind::WrongBatch, || {
                format!("the receipt at {key} is not for the submitted content")
            });
            has_receipt |= is_submitted;
        }
        Ok(has_receipt)
    }

    fn replay_batch(
        &mut self,
        batch: &SignedBatch,
        result: &BatchResult,
        has_receipt: bool,
    ) -> io::Result<()> {
        let (position, time_ms) = (self.tree.get_size(), self.time_ms);
        self.result.batch_count += 1;
        self.result.transfer_count += batch.transfers.len() as u64;
        let violations = &mut self.result.violations;
        violations.require(!self.voters.is_halted(), ViolationKind::Halt, || {
            format!("position {position} holds a batch during a halt")
        });
        let day_offset = (time_ms / DAY_MS) as i64 - i64::from(batch.date.0);
        violations.require((-1..=5).contains(&day_offset), ViolationKind::LedgerTime, || {
            format!("position {position} was ordered {day_offset} days after its date")
        });
        if !has_receipt && self.debtors.contains(&batch.debtor) {
            let key = self.voters.find_key(batch.debtor, KeyRole::Payment);
            let is_signed =
                key.is_some_and(|key| key.verify(&batch.compute_signing_digest(), batch.get_signature()));
            violations.require(is_signed, ViolationKind::Unauthorized, || {
                format!("{} did not sign the batch at position {position}", batch.debtor)
            });
        }
        if *result != BatchResult::Conflict {
            let expected = if time_ms > batch.expires_at_ms {
                BatchResult::Expired
            } else {
                BatchResult::Executed(self.accounts.execute_batch(batch))
            };
            violations.require(*result == expected, ViolationKind::WrongOutcome, || {
                format!(
                    "position {position} has {:.200}, expected {:.200}",
                    format!("{result:?}"),
                    format!("{expected:?}")
                )
            });
        }
        let id_use = if *result == BatchResult::Conflict { IdUse::Conflict } else { IdUse::First };
        let (id_key, content) = (batch.get_id_key(), BatchKey::from_content(batch));
        self.id_records.push(IdRecord { id_key, position, id_use, content })
    }

    fn replay_account_change(&mut self, action: &MotionAction) {
        match *action {
            MotionAction::Register { ref member } | MotionAction::Admit { ref member } => {
                self.accounts.add_bank(member.bank);
            }
            MotionAction::Fund { bank, currency, amount } => {
                self.accounts.fund_account(bank, currency, amount)
            }
            MotionAction::ChangeLimit { bank, currency, credit_limit } => {
                self.accounts.set_credit_limit(bank, currency, credit_limit);
            }
            _ => {}
        }
    }

    /// Checks the claims about the state at the current ledger size.
    fn check_state_claims(&mut self) -> io::Result<()> {
        let key = OrderKey::from_ledger_size(self.tree.get_size());
        while let Some(claim) = self.take_observation(key)? {
            let violations = &mut self.result.violations;
            match claim {
                Claim::Balance { certificate, bank, currency, balance, .. } => {
                    self.voters.check_certificate(certificate, true, &key, violations);
                    let expected = self.accounts.find_balance(bank, currency);
                    violations.require(
                        balance.map(i128::from) == expected,
                        ViolationKind::WrongBalance,
                        || format!("{bank} {currency} at {key} is {balance:?}, expected {expected:?}"),
                    );
                }
                Claim::Halted { id_key, content } => {
                    violations.require(self.voters.has_refusal(), ViolationKind::Halt, || {
                        format!("a halt was reported at {key} without a refused exclusion")
                    });
                    let position = self.tree.get_size();
                    self.id_records.push(IdRecord { id_key, position, id_use: IdUse::Absent, content })?;
                }
                Claim::Supply { currency, total } => {
                    self.result.is_conservation_checked = true;
                    let expected = self.accounts.get_supply(currency);
                    violations.require(total == expected, ViolationKind::Conservation, || {
                        format!("the {currency} balances at {key} sum to {total}, expected {expected}")
                    });
                }
                Claim::Status { voters, is_halted } => {
                    let expected = self.voters.get_next_voters();
                    violations.require(voters == expected, ViolationKind::Membership, || {
                        format!("the voters at {key} are {voters:?}, expected {expected:?}")
                    });
                    violations.require(is_halted == self.voters.has_refusal(), ViolationKind::Halt, || {
                        format!(
                            "the status at {key} has halted = {is_halted} in epoch {}",
                            self.voters.get_epoch()
                        )
                    });
                }
                Claim::NodeState { bank, history_root } => {
                    let is_equal = history_root == truncate_hash(self.tree.compute_root());
                    violations.require(is_equal, ViolationKind::Disagreement, || {
                        format!("the node of {bank} has another history root at {key}")
                    });
                }
                Claim::Receipt { .. } => unreachable!("a receipt has the key of a position"),
            }
        }
        Ok(())
    }

    /// Ends the history. Whatever was observed beyond it is lost.
    pub fn finish(mut self) -> io::Result<CheckResult> {
        self.check_state_claims()?;
        let size = self.tree.get_size();
        for observation in self.observations {
            let key = observation?.key;
            self.result.observation_count += 1;
            self.result.violations.require(false, ViolationKind::LostReceipt, || {
                format!("an answer names {key}, but the final history has {size} entries")
            });
        }
        check_duplicates(self.id_records, &mut self.result.violations)?;
        self.result.entry_count = size;
        self.result.roots.insert(size, self.tree.compute_root());
        Ok(self.result)
    }
}
