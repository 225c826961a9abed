//! Balances, credit limits and transfers.

use std::collections::BTreeMap;

use foldhash::HashMap;
use meridel_types::{Account, BankId, Currency, Genesis, Outcome, Transfer};

#[derive(Clone, Copy, Debug, Default)]
struct Funds {
    balance: i128,
    credit_limit: u64,
}

#[derive(Clone, Debug)]
pub struct Accounts {
    funds: HashMap<(BankId, Currency), Funds>,
    /// The genesis balances plus all funding, for each currency that the ledger settles.
    supply: BTreeMap<Currency, i128>,
}

impl Accounts {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let supply = genesis.currencies.iter().map(|definition| (definition.code, 0)).collect();
        let mut accounts = Self { funds: HashMap::default(), supply };
        for account in &genesis.accounts {
            accounts.fund_account(account.bank, account.currency, account.balance);
            accounts.set_credit_limit(account.bank, account.currency, account.credit_limit);
        }
        accounts
    }

    pub fn find_balance(&self, bank: BankId, currency: Currency) -> Option<i128> {
        self.funds.get(&(bank, currency)).map(|funds| funds.balance)
    }

    /// Returns the balance plus the credit limit.
    pub fn get_funds(&self, bank: BankId, currency: Currency) -> i128 {
        self.funds.get(&(bank, currency)).map_or(0, |funds| funds.balance + i128::from(funds.credit_limit))
    }

    pub(crate) fn can_receive(&self, bank: BankId, currency: Currency, amount: i128) -> bool {
        self.find_balance(bank, currency).is_some_and(|balance| balance + amount <= i64::MAX.into())
    }

    /// Returns the accounts of `bank` in ascending order of currency.
    pub fn list_accounts(&self, bank: BankId) -> Vec<Account> {
        let find_account = |&currency: &Currency| {
            let Funds { balance, credit_limit } = *self.funds.get(&(bank, currency))?;
            Some(Account { currency, balance: balance as i64, credit_limit })
        };
        self.supply.keys().filter_map(find_account).collect()
    }

    pub fn get_supply(&self, currency: Currency) -> i128 {
        self.supply.get(&currency).copied().unwrap_or(0)
    }

    /// Returns the sum over all currencies.
    pub fn get_total_supply(&self) -> i128 {
        self.supply.values().sum()
    }

    pub(crate) fn fund_account(&mut self, bank: BankId, currency: Currency, amount: i64) {
        self.funds.entry((bank, currency)).or_default().balance += i128::from(amount);
        *self.supply.entry(currency).or_default() += i128::from(amount);
    }

    pub(crate) fn set_credit_limit(&mut self, bank: BankId, currency: Currency, credit_limit: u64) {
        self.funds.entry((bank, currency)).or_default().credit_limit = credit_limit;
    }

    pub(crate) fn decide_transfer(
        &self,
        debtor: BankId,
        transfer: &Transfer,
        is_member: impl Fn(BankId) -> bool,
    ) -> Outcome {
        let amount = i128::from(transfer.amount);
        let find_funds = |bank| self.funds.get(&(bank, transfer.currency));
        match (find_funds(debtor), find_funds(transfer.creditor)) {
            (Some(source), Some(_)) if source.balance - amount < -i128::from(source.credit_limit) => {
                Outcome::InsufficientFunds
            }
            (Some(_), Some(target))
                if debtor != transfer.creditor && target.balance + amount > i64::MAX.into() =>
            {
                Outcome::BalanceOverflow
            }
            (Some(_), Some(_)) => Outcome::Settled,
            _ if !is_member(transfer.creditor) => Outcome::UnknownCreditor,
            _ if !self.supply.contains_key(&transfer.currency) => Outcome::UnknownCurrency,
            _ => Outcome::UnknownAccount,
        }
    }

    pub(crate) fn move_amount(&mut self, source: BankId, target: BankId, transfer: &Transfer) {
        self.funds.entry((source, transfer.currency)).or_default().balance -= i128::from(transfer.amount);
        self.funds.entry((target, transfer.currency)).or_default().balance += i128::from(transfer.amount);
    }
}
