//! Balances, credit limits and transfers.

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Account, BankAccounts, BankId, Controls, Currency, Hash, MotionRejection, Outcome};

use crate::shared_tree::SharedTree;

/// The accounts of every member, by member index.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Accounts(SharedTree<BankAccounts>);

impl Accounts {
    pub fn add_member(&mut self, bank: BankId) {
        self.0.push(BankAccounts::new(bank, Vec::new()));
    }

    pub fn get_members(&self) -> &SharedTree<BankAccounts> {
        &self.0
    }

    pub fn get_controls(&self, member_index: usize) -> Controls {
        self.0[member_index].controls
    }

    pub fn edit_controls(&mut self, member_index: usize) -> &mut Controls {
        &mut self.0[member_index].controls
    }

    fn find_account(&self, member_index: usize, currency: Currency) -> Option<Account> {
        let accounts = &self.0[member_index].accounts;
        accounts.binary_search_by_key(&currency, |account| account.currency).ok().map(|index| accounts[index])
    }

    pub fn set_queue_hash(&mut self, member_index: usize, queue_hash: Option<Hash>) {
        self.0[member_index].queue_hash = queue_hash;
    }

    /// Returns what the account can pay: its balance plus its credit limit.
    pub fn find_funds(&self, member_index: usize, currency: Currency) -> Option<i128> {
        self.find_account(member_index, currency)
            .map(|account| i128::from(account.balance) + i128::from(account.credit_limit))
    }

    /// Returns true if the account exists, and `change` does not overflow its balance.
    pub fn can_change_balance(&self, member_index: usize, currency: Currency, change: i64) -> bool {
        self.find_account(member_index, currency)
            .is_some_and(|account| account.balance.checked_add(change).is_some())
    }

    /// Returns the account, which is opened empty if the member has none in `currency`.
    pub fn open_account(&mut self, member_index: usize, currency: Currency) -> &mut Account {
        let accounts = &mut self.0[member_index].accounts;
        let index = accounts.partition_point(|account| account.currency < currency);
        if accounts.get(index).is_none_or(|account| account.currency != currency) {
            accounts.insert(index, Account { currency, balance: 0, credit_limit: 0 });
        }
        &mut accounts[index]
    }

    /// Moves `amount`, at most `MAX_AMOUNT`, or changes nothing.
    pub fn apply_transfer(
        &mut self,
        debtor: usize,
        creditor: usize,
        currency: Currency,
        amount: u64,
    ) -> Outcome {
        let source = find_indexed_account(&self.0[debtor], currency);
        let target = find_indexed_account(&self.0[creditor], currency);
        let (Some((source_index, source)), Some((target_index, target))) = (source, target) else {
            return Outcome::UnknownAccount;
        };
        let amount = amount as i64;
        if !is_within_limit(source, -amount) {
            return Outcome::InsufficientFunds;
        }
        if debtor != creditor && target.balance.checked_add(amount).is_none() {
            return Outcome::BalanceOverflow;
        }
        self.0[debtor].accounts[source_index].balance -= amount;
        self.0[creditor].accounts[target_index].balance += amount;
        Outcome::Settled
    }

    /// Undoes the newest settled transfer.
    pub fn revert_transfer(&mut self, debtor: usize, creditor: usize, currency: Currency, amount: u64) {
        self.open_account(creditor, currency).balance -= amount as i64;
        self.open_account(debtor, currency).balance += amount as i64;
    }

    pub fn fund_account(
        &mut self,
        member_index: usize,
        currency: Currency,
        amount: i64,
    ) -> Result<(), MotionRejection> {
        let account = self.find_account(member_index, currency).unwrap_or(Account {
            currency,
            balance: 0,
            credit_limit: 0,
        });
        let balance =
            account.balance.checked_add(amount).filter(|_| amount > 0 || is_within_limit(account, amount));
        let balance = balance.ok_or(MotionRejection::BalanceOutOfRange)?;
        self.open_account(member_index, currency).balance = balance;
        Ok(())
    }
}

/// Visits every account, because a branch on the currency is unpredictable.
#[inline(always)]
fn find_indexed_account(member: &BankAccounts, currency: Currency) -> Option<(usize, Account)> {
    let mut found_index = usize::MAX;
    for (index, account) in member.accounts.iter().enumerate() {
        found_index = std::hint::select_unpredictable(account.currency == currency, index, found_index);
    }
    member.accounts.get(found_index).map(|account| (found_index, *account))
}

fn is_within_limit(account: Account, change: i64) -> bool {
    i128::from(account.balance) + i128::from(change) >= -i128::from(account.credit_limit)
}
