//! The history checker. It replays the final history on the reference, and compares everything
//! that clients saw with that replay, in one pass.

mod observation;
mod order;
mod spool;
#[cfg(test)]
mod tests;
mod tree;
mod violation;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    iter::Peekable,
    path::Path,
};

use meridel_reference::{BatchSignature, Findings, Key, KeyState, KeyUse, Reference};
use meridel_types::{BankId, BatchKey, BatchResult, Entry, EntryBody, Genesis, Hash, Outcome};
use serde::{Deserialize, Serialize};

pub use self::{
    observation::*,
    spool::Spool,
    violation::{ViolationKind, Violations},
};
use self::{order::OrderCheck, spool::SortedValues, tree::HistoryTree};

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
    reference: Reference,
    findings: Findings,
    tree: HistoryTree,
    order: OrderCheck,
    key_uses: Spool<KeyUse>,
    result: CheckResult,
}

/// A read may be certified in the next epoch before that epoch has an entry.
fn check_certificate(
    reference: &Reference,
    certificate: CertificateSummary,
    key: OrderKey,
    violations: &mut Violations,
) {
    let CertificateSummary { epoch, is_commit, voter_count, signer_count } = certificate;
    let is_next = !key.is_position() && reference.is_closing() && epoch == reference.epoch + 1;
    violations.require(is_next || epoch == reference.epoch, ViolationKind::Epoch, || {
        format!("the certificate at {key} is of epoch {epoch}, expected {}", reference.epoch)
    });
    let expected_count = if is_next { reference.next_voters.len() } else { reference.voters_in_force.len() };
    let quorum = expected_count.saturating_sub(reference.fault_bound);
    let is_quorum = is_commit
        && usize::from(voter_count) == expected_count
        && (quorum..=expected_count).contains(&signer_count.into());
    violations.require(is_quorum, ViolationKind::Quorum, || {
        format!("{certificate:?} at {key}: expected {quorum} commit votes of {expected_count} voters")
    });
}

fn is_true_report(claim: &Claim, entry: &Entry) -> bool {
    let EntryBody::Batch { batch, result: BatchResult::Executed(outcomes) } = &entry.body else {
        return false;
    };
    let expected =
        compute_payment_fingerprint(batch, outcomes.iter().map(|outcome| *outcome == Outcome::Settled));
    matches!(claim, Claim::Report { payment, .. } if *payment == expected)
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
            reference: Reference::new(genesis),
            findings: Findings::default(),
            tree: HistoryTree::default(),
            order: OrderCheck::default(),
            key_uses: Spool::new(spool_directory),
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
        self.reference.enter_entry(entry, &mut self.findings);
        let has_receipt = self.check_receipts(entry, truncate_hash(leaf_hash))?;
        let mut signature = BatchSignature::Skip;
        if let EntryBody::Batch { batch, .. } = &entry.body {
            self.result.batch_count += 1;
            self.result.transfer_count += batch.transfers.len() as u64;
            if !has_receipt && self.debtors.contains(&batch.debtor) {
                signature = BatchSignature::Verify;
            }
        }
        self.reference.apply_entry(entry, signature, &mut self.findings);
        self.findings.key_uses.drain(..).try_for_each(|key_use| self.key_uses.push(key_use))?;
        self.result.violations.collect_findings(&mut self.findings);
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
        while let Some(claim) = self.take_observation(key)? {
            let violations = &mut self.result.violations;
            let Claim::Receipt { certificate, leaf, submitted_content, .. } = claim else {
                violations.require(is_true_report(&claim, entry), ViolationKind::WrongReport, || {
                    format!("a gateway reported other transfers or outcomes than the entry at {key} has")
                });
                continue;
            };
            check_certificate(&self.reference, certificate, key, violations);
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

    /// Checks the claims about the state at the current ledger size.
    fn check_state_claims(&mut self) -> io::Result<()> {
        let key = OrderKey::from_ledger_size(self.tree.get_size());
        while let Some(claim) = self.take_observation(key)? {
            let (reference, violations) = (&self.reference, &mut self.result.violations);
            match claim {
                Claim::Balance { certificate, bank, currency, balance, .. } => {
                    check_certificate(reference, certificate, key, violations);
                    let expected = reference.state.accounts.find_balance(bank, currency);
                    violations.require(
                        balance.map(i128::from) == expected,
                        ViolationKind::WrongBalance,
                        || format!("{bank} {currency} at {key} is {balance:?}, expected {expected:?}"),
                    );
                }
                Claim::Halted { content } => {
                    violations.require(reference.is_halted(), ViolationKind::Halt, || {
                        format!("a halt was reported at {key} without a refused exclusion")
                    });
                    self.key_uses.push(KeyUse::from_absence(Key(content.0), reference.size))?;
                }
                Claim::Supply { currency, total } => {
                    self.result.is_conservation_checked = true;
                    let expected = reference.state.accounts.get_supply(currency);
                    violations.require(total == expected, ViolationKind::Conservation, || {
                        format!("the {currency} balances at {key} sum to {total}, expected {expected}")
                    });
                }
                Claim::Status { voters, is_halted } => {
                    let expected = Vec::from_iter(reference.next_voters.iter().copied());
                    violations.require(voters == expected, ViolationKind::Membership, || {
                        format!("the voters at {key} are {voters:?}, expected {expected:?}")
                    });
                    violations.require(is_halted == reference.is_halted(), ViolationKind::Halt, || {
                        format!("the status at {key} has halted = {is_halted} in epoch {}", reference.epoch)
                    });
                }
                Claim::NodeState { bank, history_root } => {
                    let is_equal = history_root == truncate_hash(self.tree.compute_root());
                    violations.require(is_equal, ViolationKind::Disagreement, || {
                        format!("the node of {bank} has another history root at {key}")
                    });
                }
                Claim::Receipt { .. } | Claim::Report { .. } => {
                    unreachable!("a receipt or a report has the key of a position")
                }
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
        let (mut key, mut key_state) = (None, KeyState::default());
        for key_use in self.key_uses.into_sorted()? {
            let key_use = key_use?;
            if key.replace(key_use.key) != Some(key_use.key) {
                key_state = KeyState::default();
            }
            key_state.apply_use(&key_use, &mut self.findings);
            self.result.violations.collect_findings(&mut self.findings);
        }
        self.result.entry_count = size;
        self.result.roots.insert(size, self.tree.compute_root());
        Ok(self.result)
    }
}
