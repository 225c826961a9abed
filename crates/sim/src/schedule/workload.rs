//! The requests that a schedule draws from, valid and invalid.

use meridel_types::{
    Accusation, Addresses, DAY_MS, Date, EntryBody, EquivocationProof, Item, KeyRole, MotionAction,
    ProvenKey, SignedBatch, SignedStatement, Statement, StatementKind, Transfer, api::Request,
    testing::get_euro,
};
use rand::RngExt;

use super::{Schedule, WeightedAction, plan::FaultModel};
use crate::{
    NodeIndex, Retry, Violation, get_bank,
    keys::{KEY_GENERATION_COUNT, get_dollar},
};

pub(super) const REQUESTS: &[WeightedAction] = &[
    (Schedule::submit_batch, 8),
    (Schedule::submit_burst, 1),
    (Schedule::submit_excess_load, 2),
    (Schedule::repeat_submission, 3),
    (Schedule::submit_invalid_batch, 1),
    (Schedule::read_accounts, 4),
    (Schedule::query_history, 2),
    (Schedule::raise_true_flag, 1),
    (Schedule::raise_false_flag, 1),
    (Schedule::submit_membership_motion, 2),
    (Schedule::submit_other_motion, 2),
    (Schedule::limit_allowance, 1),
    (Schedule::replace_guilty_key, 1),
    (Schedule::reset_ledger_time, 1),
    (Schedule::back_up_disks, 1),
];

/// The spare banks that random motions may admit. The others are kept for ending halts.
pub(super) const RANDOM_SPARE_COUNT: usize = 2;

impl Schedule {
    /// Returns a node of genesis, or of a bank that has become a member since.
    fn choose_entry_node(&mut self) -> NodeIndex {
        let node = super::choose(&mut self.cluster.random, &self.started_nodes);
        let is_member = self.cluster.checker.model.members.contains_key(&self.cluster.nodes[node].bank);
        if is_member { node } else { self.choose_voter() }
    }

    pub(super) fn send_request(&mut self, request: Request) {
        let (node, retry) = (self.choose_entry_node(), self.choose(&[Retry::SameNode, Retry::Failover]));
        self.cluster.send_request(node, request, retry);
    }

    fn send_once(&mut self, request: Request) {
        let node = self.choose_entry_node();
        self.cluster.send_request(node, request, Retry::Never);
    }

    pub(super) fn submit_item(&mut self, item: Item) {
        self.submitted.push(item.clone());
        self.send_request(Request::Submit(item));
    }

    fn draw_transfer(&mut self) -> Transfer {
        let creditor = get_bank(self.cluster.random.random_range(0..=self.cluster.config.voter_count));
        let unknown_currency = "XTS".parse().expect("XTS is a currency code");
        let currency =
            self.choose(&[get_euro(), get_euro(), get_euro(), get_euro(), get_dollar(), unknown_currency]);
        let amount = self.cluster.random.random_range(1..600);
        Transfer { creditor, currency, amount, reference: None, uetr: self.draw_uetr() }
    }

    pub(super) fn submit_batch(&mut self) -> Result<(), Violation> {
        let debtor = self.choose_voter();
        let mut batch = self.cluster.build_batch(debtor, &format!("b{}", self.submitted.len()), 1);
        batch.transfers = (0..self.choose(&[1, 1, 3])).map(|_| self.draw_transfer()).collect();
        if self.draw_bool(0.0002) {
            batch.transfers.resize(meridel_types::MAX_TRANSFER_COUNT, self.draw_transfer());
        }
        batch.atomic = self.draw_bool(0.3);
        batch.date.0 = batch.date.0.saturating_add_signed(self.choose(&[0, 0, 0, 0, 0, 0, 1, -5]));
        if self.draw_bool(0.05) {
            batch.expires_at_ms = self.cluster.get_unix_ms() + 5;
        }
        self.draw_conditions(&mut batch);
        self.submit_item(self.cluster.sign_batch(batch));
        Ok(())
    }

    pub(super) fn submit_burst(&mut self) -> Result<(), Violation> {
        (0..self.cluster.random.random_range(2..8)).try_for_each(|_| self.submit_batch())
    }

    /// Repeats an item, signs a batch again with other conditions, or reuses its id for other content.
    fn repeat_submission(&mut self) -> Result<(), Violation> {
        if self.submitted.is_empty() {
            return self.submit_batch();
        }
        let mut item = super::choose(&mut self.cluster.random, &self.submitted);
        if let (Item::Batch(signed), variant @ 1..) = (&item, self.cluster.random.random_range(0..4)) {
            let mut batch = (**signed).clone();
            match variant {
                1 => {
                    batch.expires_at_ms = self.cluster.get_unix_ms() + DAY_MS;
                    (batch.predecessor, batch.not_before_ms) = (None, None);
                }
                2 => batch.transfers[0].amount += 1,
                _ => batch.date = Date::from_unix_ms(self.cluster.get_unix_ms()),
            }
            item = self.cluster.sign_batch(batch);
        }
        self.submit_item(item);
        Ok(())
    }

    /// A wrongly signed copy of a valid batch must not displace that batch either.
    fn submit_invalid_batch(&mut self) -> Result<(), Violation> {
        let debtor = self.choose_voter();
        let mut batch = self.cluster.build_batch(debtor, &format!("b{}", self.submitted.len()), 1);
        let variant = self.cluster.random.random_range(0..4);
        match variant {
            0 => batch.transfers[0].amount = 0,
            1 => batch.chain_id.0[0] ^= 1,
            2 => batch.date.0 -= 30,
            _ => {
                let forged = SignedBatch::new(batch.clone(), meridel_types::Signature([7; 64]));
                self.send_request(Request::Submit(Item::Batch(forged)));
                self.submit_item(self.cluster.sign_batch(batch));
                return Ok(());
            }
        }
        self.send_request(Request::Submit(self.cluster.sign_batch(batch)));
        Ok(())
    }

    fn read_accounts(&mut self) -> Result<(), Violation> {
        let (node, bank_index) = (self.choose_entry_node(), self.choose_voter());
        let retry = self.choose(&[Retry::SameNode, Retry::Failover]);
        self.cluster.read_accounts(node, bank_index, retry);
        Ok(())
    }

    fn query_history(&mut self) -> Result<(), Violation> {
        let size = self.cluster.checker.get_entries().len() as u64;
        let epoch = self.cluster.checker.get_membership().get_epoch();
        let position = self.cluster.random.random_range(0..=size);
        let entry_body =
            self.cluster.checker.get_entries().get(position as usize).map(|entry| entry.body.clone());
        match (self.cluster.random.random_range(0..6), entry_body) {
            (0, Some(_)) => self.send_request(Request::GetReceipt { position }),
            (1, Some(_)) => self.send_request(Request::GetHistory { position, limit: 5 }),
            (2, Some(EntryBody::Batch { batch, .. })) => {
                self.send_once(Request::FindReceipt {
                    debtor: batch.debtor,
                    batch_id: batch.batch_id.clone(),
                });
            }
            (3, _) => self.send_once(Request::GetConsistencyProof { old_size: position, new_size: size }),
            (4, _) => {
                let requests = [
                    Request::GetReceipt { position: u64::MAX },
                    Request::GetHistory { position: u64::MAX, limit: u32::MAX },
                    Request::GetHistory { position, limit: 0 },
                    Request::GetEpochLinks { first_epoch: u64::MAX },
                    Request::GetConsistencyProof { old_size: u64::MAX, new_size: size },
                    Request::GetConsistencyProof { old_size: position, new_size: u64::MAX },
                    Request::ListFlags,
                ];
                let request = self.choose(&requests);
                self.send_once(request);
            }
            _ => {
                let first_epoch = self.cluster.random.random_range(0..=epoch);
                self.send_once(Request::GetEpochLinks { first_epoch });
            }
        }
        Ok(())
    }

    /// Returns the leader or any other bank. Beyond the fault bound, removing a correct voter would
    /// use up the safety margin that the schedule relies on, so none is returned.
    pub(super) fn choose_accused(&mut self) -> Option<usize> {
        let leader = if self.draw_bool(0.3) { self.find_leader() } else { None };
        let accused = leader.unwrap_or_else(|| self.choose_voter());
        (self.plan.fault_model == FaultModel::WithinFaultBound || self.cluster.is_faulty(accused))
            .then_some(accused)
    }

    pub(super) fn send_evidence(&mut self, proof: EquivocationProof) {
        if self.draw_bool(0.5) {
            self.send_once(Request::RaiseFlag(Box::new(Accusation::from(&proof))));
        } else {
            self.submit_item(Item::Proof(Box::new(proof)));
        }
    }

    /// The last key of a bank is never convicted, so that a readmission can always end a halt.
    pub(super) fn raise_true_flag(&mut self) -> Result<(), Violation> {
        if let Some(accused) = self.choose_accused().filter(|&bank| self.has_spare_voting_key(bank)) {
            let proof = self.cluster.build_proof(accused);
            self.send_evidence(proof);
        }
        Ok(())
    }

    pub(super) fn has_spare_voting_key(&self, bank_index: usize) -> bool {
        self.cluster.get_voting_generation(bank_index) + 2 < KEY_GENERATION_COUNT
    }

    pub(super) fn raise_false_flag(&mut self) -> Result<(), Violation> {
        let accused = self.choose_voter();
        // No real block has this height, so these votes conflict with none that the node signs.
        let statement = Statement { height: 1 << 50, ..self.cluster.build_statement(1) };
        let other = Statement { block_hash: self.cluster.build_statement(2).block_hash, ..statement };
        let first = self.cluster.sign_statement(accused, statement);
        let second = match self.cluster.random.random_range(0..6) {
            0 => SignedStatement { statement: other, ..first },
            1 => self.cluster.sign_statement(accused, Statement { view: 1, ..other }),
            2 => self.cluster.sign_statement(accused, Statement { kind: StatementKind::Commit, ..other }),
            3 => self.cluster.sign_statement(accused, Statement { epoch: 1 << 50, ..other }),
            _ => first,
        };
        self.send_evidence(EquivocationProof { offender: get_bank(accused), first, second });
        Ok(())
    }

    pub(super) fn submit_motion(&mut self, action: MotionAction) {
        let mut signed = self.cluster.build_motion(action);
        if self.draw_bool(0.1) {
            signed.approvals.truncate(self.cluster.checker.get_membership().get_quorum() - 1);
        }
        self.submit_item(Item::Motion(signed));
    }

    pub(super) fn start_spare(&mut self, bank_index: usize) -> Result<(), Violation> {
        if self.started_nodes.contains(&bank_index) {
            return Ok(());
        }
        self.started_nodes.push(bank_index);
        self.update_progress_timeout();
        self.cluster.start_node(bank_index)
    }

    fn submit_membership_motion(&mut self) -> Result<(), Violation> {
        let refused = self.cluster.checker.model.state.refused.first().copied();
        let refused = refused.and_then(|bank| self.cluster.checker.find_bank_index(bank));
        let index = refused.filter(|_| self.draw_bool(0.7)).unwrap_or_else(|| self.choose_voter());
        let voting_key =
            self.cluster.find_next_voting_key(index).filter(|_| self.has_spare_voting_key(index));
        let action = match (self.cluster.random.random_range(0..8), get_bank(index), voting_key) {
            (0 | 1, ..) => match self.choose_accused() {
                Some(accused) => MotionAction::Exclude { bank: get_bank(accused) },
                None => return Ok(()),
            },
            (2, bank, _) => MotionAction::WithdrawExclusion { bank },
            (3, bank, Some(voting_key)) => MotionAction::Readmit { bank, voting_key },
            (4, bank, Some(voting_key)) => MotionAction::ReplaceVotingKey { bank, voting_key },
            (variant, ..) => {
                let spare =
                    self.cluster.config.voter_count + self.cluster.random.random_range(0..RANDOM_SPARE_COUNT);
                self.start_spare(spare)?;
                let member = self.cluster.build_member(spare);
                if variant == 5 { MotionAction::Register { member } } else { MotionAction::Admit { member } }
            }
        };
        self.submit_motion(action);
        Ok(())
    }

    fn submit_other_motion(&mut self) -> Result<(), Violation> {
        let index = self.choose_voter();
        let (bank, currency) = (get_bank(index), self.choose(&[get_euro(), get_dollar()]));
        let generation = self.cluster.random.random_range(1..KEY_GENERATION_COUNT);
        let secrets = self.cluster.get_secrets(index, generation);
        let action = match self.cluster.random.random_range(0..6) {
            0 | 1 => MotionAction::Fund { bank, currency, amount: self.choose(&[700, -700]) },
            2 => MotionAction::ChangeLimit { bank, currency, credit_limit: self.choose(&[0, 900]) },
            3 => {
                let [peer, stream, http] = [4, 5, 6].map(|port| format!("{bank}.invalid:{port}"));
                MotionAction::ChangeAddresses { bank, addresses: Addresses { peer, stream, http } }
            }
            _ => {
                let (role, secret_key) = self.choose(&[
                    (KeyRole::Payment, &secrets.payment_key),
                    (KeyRole::Governance, &secrets.governance_key),
                    (KeyRole::Access, &secrets.access_key),
                ]);
                MotionAction::ReplaceKey { bank, role, key: ProvenKey::new(bank, role, secret_key) }
            }
        };
        self.submit_motion(action);
        Ok(())
    }
}
