//! A ledger whose every block is compared with the reference, with a replay that knows no blocks, and with a
//! ledger that starts from the parent's snapshot and so has nothing cached.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use meridel_ledger::{BatchRecords, Execution, Ledger, LedgerSnapshot};
use meridel_reference::{BatchSignature, Event, Findings, Key, KeyState, Reference};
use meridel_types::{
    Approval, Batch, Currency, CurrencyDefinition, Entry, GenesisAccount, Item, MotionAction, Outcome,
    Priority, RULES_VERSION, TradeTerms, decode, encode, testing::get_euro,
};

use crate::support::{Fixture, get_bank};

pub fn get_dollar() -> Currency {
    "USD".parse().unwrap()
}

/// A batch id and an outcome.
pub type Ending = (String, Outcome);

pub struct World {
    pub fixture: Fixture,
    pub reference: Reference,
    pub events: Vec<Event>,
    /// The entries of the newest block.
    pub entries: Vec<Entry>,
    /// By batch position and transfer index: every outcome so far of each transfer that has been queued.
    pub outcomes: BTreeMap<(u64, usize), Vec<Outcome>>,
    key_states: HashMap<Key, KeyState>,
    /// The state before `unreplayed`.
    replayed: (Ledger, BatchRecords),
    unreplayed: Vec<Entry>,
    batch_count: usize,
}

impl World {
    /// Each bank has the given balance in euros and in dollars, and no credit. The fault bound is 1.
    pub fn new(balances: &[i64]) -> Self {
        Self::with_rules(balances, RULES_VERSION)
    }

    pub fn with_rules(balances: &[i64], version: u8) -> Self {
        let mut fixture = Fixture::new(balances.len(), 1);
        let genesis = Arc::make_mut(&mut fixture.consortium.genesis);
        genesis.currencies.push(CurrencyDefinition { code: get_dollar(), exponent: 2 });
        genesis.accounts.clear();
        for (index, &balance) in balances.iter().enumerate() {
            let build_account =
                |currency| GenesisAccount { bank: get_bank(index), currency, balance, credit_limit: 0 };
            genesis.accounts.extend([get_euro(), get_dollar()].map(build_account));
        }
        fixture.consortium = fixture.consortium.with_rules_version(version);
        fixture.ledger = Ledger::new(fixture.consortium.genesis.clone()).unwrap();
        Self {
            reference: Reference::new(&fixture.consortium.genesis),
            replayed: (fixture.ledger.clone(), BatchRecords::default()),
            fixture,
            events: Vec::new(),
            entries: Vec::new(),
            outcomes: BTreeMap::new(),
            key_states: HashMap::new(),
            unreplayed: Vec::new(),
            batch_count: 0,
        }
    }

    fn restore_ledger(&self) -> Ledger {
        let ledger = &self.fixture.ledger;
        let snapshot: LedgerSnapshot = decode(&encode(&ledger.to_snapshot())).unwrap();
        snapshot.verify(ledger.get_membership(), &ledger.compute_commitment()).unwrap();
        Ledger::from_snapshot(self.fixture.consortium.genesis.clone(), snapshot).unwrap()
    }

    /// Commits a block of those `items` that can be ordered, and returns what its resolution ends.
    pub fn commit_block(&mut self, items: &[Item]) -> Vec<Ending> {
        let execute_block = |parent: &Ledger, is_screened: bool| {
            let mut execution = Execution::new(parent);
            execution.advance_time(self.fixture.time_ms);
            let batches = items.iter().filter_map(Item::as_batch).filter(|_| is_screened);
            execution.screen_batches(batches, &self.fixture.records);
            items.iter().for_each(|item| _ = execution.apply_item(item, &self.fixture.records));
            execution.resolve_queues();
            execution.finish()
        };
        let (block, twin) =
            (execute_block(&self.fixture.ledger, true), execute_block(&self.restore_ledger(), false));
        assert_eq!(block.ledger.compute_commitment(), twin.ledger.compute_commitment());
        self.fixture.records.extend(block.records);
        self.fixture.ledger = block.ledger;
        self.entries = block.entries.into_iter().map(|executed| executed.entry).collect();
        self.check_entries();
        self.check_state();
        self.unreplayed.extend(self.entries.iter().cloned());
        if self.fixture.ledger.is_closing() || self.unreplayed.len() > 20 {
            self.check_replay();
        }
        if self.fixture.ledger.is_closing() {
            self.cross_boundary();
        }
        let ended = self.entries.iter().flat_map(Entry::get_resolved_transfers);
        ended.map(|queued| (queued.batch_id.clone(), queued.outcome)).collect()
    }

    fn check_entries(&mut self) {
        let mut findings = Findings::default();
        for entry in &self.entries {
            for record in entry.list_transfers(self.reference.size) {
                let key = (record.batch_position, record.transfer_index);
                if entry.as_batch().is_none() {
                    assert_eq!(self.outcomes[&key], [Outcome::Queued], "{record:?} must end once");
                }
                if entry.as_batch().is_none() || record.outcome == Outcome::Queued {
                    self.outcomes.entry(key).or_default().push(record.outcome);
                }
            }
            self.reference.enter_entry(entry, &mut findings);
            self.reference.apply_entry(entry, BatchSignature::Skip, &mut findings);
            for key_use in std::mem::take(&mut findings.key_uses) {
                self.key_states.entry(key_use.key).or_default().apply_use(&key_use, &mut findings);
            }
        }
        assert_eq!(findings.violations, []);
        self.events.extend(findings.events);
    }

    fn check_state(&self) {
        let (ledger, state) = (&self.fixture.ledger, &self.reference.state);
        for leaf in ledger.get_accounts() {
            assert_eq!(leaf.accounts, state.accounts.list_accounts(leaf.bank));
            assert!(ledger.list_waiting_transfers(leaf.bank) == state.queue.list_transfers(leaf.bank));
        }
        for currency in [get_euro(), get_dollar()] {
            let total: i128 = self.get_balances(currency).into_iter().map(i128::from).sum();
            assert_eq!(total, state.accounts.get_supply(currency));
        }
        if !ledger.is_closing() {
            // A leader that proposes no further block must leave nothing that could end.
            assert_eq!(state.find_overdue_transfer(ledger.get_time_ms(), ledger.is_resolution_due()), None);
        }
    }

    pub fn check_replay(&mut self) {
        let (ledger, records) = &mut self.replayed;
        let mut execution = Execution::new(ledger);
        execution.screen_batches(self.unreplayed.iter().filter_map(Entry::as_batch), records);
        for entry in &self.unreplayed {
            assert_eq!(execution.apply_certified_entry(entry, records), Ok(Ok(())));
        }
        execution.advance_time(self.fixture.ledger.get_time_ms());
        let block = execution.finish();
        assert_eq!(block.ledger.compute_commitment(), self.fixture.ledger.compute_commitment());
        records.extend(block.records);
        *ledger = block.ledger;
        self.unreplayed.clear();
    }

    fn cross_boundary(&mut self) {
        let (closing_time_ms, mut findings) = (self.fixture.ledger.get_time_ms(), Findings::default());
        self.fixture.cross_boundary();
        self.replayed.0 = self.replayed.0.open_next_epoch().unwrap().0;
        self.reference.close_epoch(&mut findings);
        assert_eq!(findings.violations, []);
        self.events.extend(findings.events);
        if self.fixture.ledger.get_time_ms() < closing_time_ms {
            self.fixture.time_ms = self.fixture.ledger.get_time_ms();
        }
    }

    pub fn get_balances(&self, currency: Currency) -> Vec<i64> {
        let accounts = self.fixture.ledger.get_accounts().flat_map(|leaf| &leaf.accounts);
        accounts.filter(|account| account.currency == currency).map(|account| account.balance).collect()
    }

    pub fn list_waiting(&self, debtor: usize) -> Vec<String> {
        let transfers = self.fixture.ledger.list_waiting_transfers(get_bank(debtor));
        transfers.into_iter().map(|queued| queued.batch_id).collect()
    }

    pub fn generate_batch_id(&mut self) -> String {
        self.batch_count += 1;
        format!("b{}", self.batch_count)
    }

    /// `payments` is as for [`Fixture::build_batch`].
    pub fn build_queueing(&self, debtor: usize, batch_id: &str, payments: &[(usize, u64, u8)]) -> Batch {
        Batch { queue: Some(Priority::Normal), ..self.fixture.build_batch(debtor, batch_id, payments) }
    }

    /// Builds the legs in which bank `first` pays `euros`, and bank `second` pays `dollars`.
    pub fn build_legs(
        &self,
        trade_id: &str,
        [first, second]: [usize; 2],
        euros: u64,
        dollars: u64,
    ) -> [Batch; 2] {
        let sides = [(first, get_euro(), euros), (second, get_dollar(), dollars)];
        [0, 1].map(|index| {
            let ((debtor, currency, amount), (creditor, receive_currency, receive_amount)) =
                (sides[index], sides[1 - index]);
            let mut leg =
                self.fixture.build_batch(debtor, &format!("{trade_id}/{currency}"), &[(creditor, amount, 0)]);
            leg.transfers[0].currency = currency;
            Batch {
                trade: Some(Box::new(TradeTerms {
                    trade_id: trade_id.into(),
                    receive_currency,
                    receive_amount,
                })),
                ..leg
            }
        })
    }

    pub fn build_cancellation(&self, debtor: usize, position: u64) -> Batch {
        let batch = self.fixture.build_batch(debtor, "", &[]);
        Batch::build_queue_cancellation(
            batch.chain_id,
            batch.debtor,
            batch.date,
            batch.expires_at_ms,
            position,
        )
    }

    /// The ledger's caller verifies a signature, so any will do.
    pub fn build_item(batch: Batch) -> Item {
        Item::Batch(meridel_types::SignedBatch::new(batch, meridel_types::Signature([0; 64])))
    }

    pub fn build_motion(&mut self, action: MotionAction) -> Item {
        let Item::Motion(mut signed) = self.fixture.build_motion(action) else { unreachable!() };
        if let Some(bank) = signed.motion.action.find_sole_approver() {
            signed.approvals.retain(|approval: &Approval| approval.bank == bank);
        }
        Item::Motion(signed)
    }

    pub fn commit_motion(&mut self, action: MotionAction) -> Vec<Ending> {
        let motion = self.build_motion(action);
        self.commit_block(&[motion])
    }

    pub fn commit_batches(&mut self, batches: impl IntoIterator<Item = Batch>) -> Vec<Ending> {
        self.commit_block(&Vec::from_iter(batches.into_iter().map(Self::build_item)))
    }

    /// Commits a block of `batch`, and returns the outcomes in its entry.
    pub fn execute_batch(&mut self, batch: Batch) -> Vec<Outcome> {
        self.commit_batches([batch]);
        self.entries[0].find_outcomes().unwrap().to_vec()
    }

    pub fn queue_payments(
        &mut self,
        debtor: usize,
        batch_id: &str,
        payments: &[(usize, u64, u8)],
    ) -> Vec<Outcome> {
        self.execute_batch(self.build_queueing(debtor, batch_id, payments))
    }

    pub fn fund_account(&mut self, bank: usize, currency: Currency, amount: i64) -> Vec<Ending> {
        self.commit_motion(MotionAction::Fund { bank: get_bank(bank), currency, amount })
    }
}

pub fn build_endings<const N: usize>(endings: [(&str, Outcome); N]) -> Vec<Ending> {
    endings.map(|(batch_id, outcome)| (batch_id.into(), outcome)).into()
}
