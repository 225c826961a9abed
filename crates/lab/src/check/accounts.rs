//! The checker's own replay of transfers.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use meridel_types::{BankId, Batch, Currency, Genesis, Outcome, Transfer};

#[derive(Clone, Copy, Default)]
struct Account {
    balance: i128,
    credit_limit: i128,
}

pub struct Accounts {
    banks: HashSet<BankId>,
    accounts: HashMap<(BankId, Currency), Account>,
    /// The genesis balances plus all funding, for each currency that the ledger settles.
    supply: BTreeMap<Currency, i128>,
}

impl Accounts {
    pub fn new(genesis: &Genesis) -> Self {
        let mut accounts = Self {
            banks: genesis.members.iter().map(|member| member.bank).collect(),
            accounts: HashMap::default(),
            supply: genesis.currencies.iter().map(|definition| (definition.code, 0)).collect(),
        };
        for account in &genesis.accounts {
            accounts.fund_account(account.bank, account.currency, account.balance);
            accounts.set_credit_limit(account.bank, account.currency, account.credit_limit);
        }
        accounts
    }

    pub fn add_bank(&mut self, bank: BankId) {
        self.banks.insert(bank);
    }

    pub fn fund_account(&mut self, bank: BankId, currency: Currency, amount: i64) {
        self.accounts.entry((bank, currency)).or_default().balance += i128::from(amount);
        *self.supply.entry(currency).or_default() += i128::from(amount);
    }

    pub fn set_credit_limit(&mut self, bank: BankId, currency: Currency, credit_limit: u64) {
        self.accounts.entry((bank, currency)).or_default().credit_limit = credit_limit.into();
    }

    pub fn find_balance(&self, bank: BankId, currency: Currency) -> Option<i128> {
        self.accounts.get(&(bank, currency)).map(|account| account.balance)
    }

    pub fn get_supply(&self, currency: Currency) -> i128 {
        self.supply.get(&currency).copied().unwrap_or(0)
    }

    pub fn execute_batch(&mut self, batch: &Batch) -> Vec<Outcome> {
        let mut outcomes = Vec::with_capacity(batch.transfers.len());
        for transfer in &batch.transfers {
            let outcome = self.decide_transfer(batch.debtor, transfer);
            outcomes.push(outcome);
            if outcome == Outcome::Settled {
                self.move_amount(batch.debtor, transfer.creditor, transfer);
            }
        }
        if batch.atomic && outcomes.iter().any(|outcome| *outcome != Outcome::Settled) {
            for (transfer, outcome) in std::iter::zip(&batch.transfers, &mut outcomes) {
                if *outcome == Outcome::Settled {
                    self.move_amount(transfer.creditor, batch.debtor, transfer);
                    *outcome = Outcome::AtomicBatchRejected;
                }
            }
        }
        outcomes
    }

    fn decide_transfer(&self, debtor: BankId, transfer: &Transfer) -> Outcome {
        let amount = i128::from(transfer.amount);
        let find_account = |bank| self.accounts.get(&(bank, transfer.currency));
        match (find_account(debtor), find_account(transfer.creditor)) {
            (Some(source), Some(_)) if source.balance - amount < -source.credit_limit => {
                Outcome::InsufficientFunds
            }
            (Some(_), Some(target))
                if debtor != transfer.creditor && target.balance + amount > i64::MAX.into() =>
            {
                Outcome::BalanceOverflow
            }
            (Some(_), Some(_)) => Outcome::Settled,
            _ if !self.banks.contains(&transfer.creditor) => Outcome::UnknownCreditor,
            _ if !self.supply.contains_key(&transfer.currency) => Outcome::UnknownCurrency,
            _ => Outcome::UnknownAccount,
        }
    }

    fn move_amount(&mut self, source: BankId, target: BankId, transfer: &Transfer) {
        self.accounts.entry((source, transfer.currency)).or_default().balance -= i128::from(transfer.amount);
        self.accounts.entry((target, transfer.currency)).or_default().balance += i128::from(transfer.amount);
    }
}
