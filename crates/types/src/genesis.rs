//! The founding document of a ledger. Its hash is the chain id.

use std::collections::BTreeSet;

use crate::{
    BankId, Currency, Error, Hash, MAX_AMOUNT, MAX_VOTER_COUNT, Member, Membership, RULES_VERSION,
    SignatureScheme, Voter,
};

/// The version of a genesis is that of the rules under which its ledger starts.
pub const GENESIS_VERSION: u8 = RULES_VERSION;
const MAX_CURRENCY_COUNT: usize = 256;
const MAX_EXPONENT: u8 = 9;

define_formats! {
    pub struct Genesis {
        pub version: u8,
        pub name: String,
        /// The number of faulty voters tolerated, in every epoch.
        pub fault_bound: u16,
        pub signature_scheme: SignatureScheme,
        pub currencies: Vec<CurrencyDefinition>,
        /// The voters of epoch 0, in voter index order.
        pub members: Vec<Member>,
        pub accounts: Vec<GenesisAccount>,
    }

    #[derive(Copy)]
    pub struct CurrencyDefinition {
        pub code: Currency,
        /// The number of decimals. It is stored so that no library update can change it.
        pub exponent: u8,
    }

    #[derive(Copy)]
    pub struct GenesisAccount {
        pub bank: BankId,
        pub currency: Currency,
        pub balance: i64,
        pub credit_limit: u64,
    }
}

/// Returns the largest fault bound for which all liars can be excluded without a halt.
pub fn compute_default_fault_bound(voter_count: usize) -> u16 {
    (voter_count.saturating_sub(1) / 4).clamp(1, MAX_VOTER_COUNT) as u16
}

impl Genesis {
    /// Returns the chain id, which is also the fingerprint that the banks compare.
    pub fn compute_chain_id(&self) -> Hash {
        Hash::digest_value("meridel/genesis/1", self)
    }

    pub fn build_membership(&self) -> Result<Membership, Error> {
        let voters =
            self.members.iter().map(|member| Voter { bank: member.bank, key: member.voting_key.key });
        Membership::new(self.compute_chain_id(), 0, self.fault_bound, voters.collect())
    }

    pub fn find_exponent(&self, currency: Currency) -> Option<u8> {
        let definition = self.currencies.iter().find(|definition| definition.code == currency);
        definition.map(|definition| definition.exponent)
    }

    /// Checks every rule, including the proofs of possession.
    pub fn verify(&self) -> Result<(), Error> {
        ensure!(
            (1..=GENESIS_VERSION).contains(&self.version),
            UnsupportedVersion,
            "genesis version is {}, expected 1 to {GENESIS_VERSION}",
            self.version
        );
        let membership = self.build_membership()?;
        let (mut keys, mut aliases) = (BTreeSet::new(), BTreeSet::new());
        for member in &self.members {
            member.verify_voter(self.signature_scheme)?;
            let bank = member.bank;
            let has_unique_keys = member.get_key_bytes().all(|key| keys.insert(key));
            ensure!(has_unique_keys, InvalidKey, "{bank} has a key that is already in use");
            let has_unique_aliases = member.aliases.iter().all(|alias| aliases.insert(alias));
            ensure!(has_unique_aliases, InvalidGenesis, "{bank} has an alias that is already in use");
        }
        let mut currencies = BTreeSet::new();
        for CurrencyDefinition { code, exponent } in &self.currencies {
            ensure!(currencies.insert(*code), InvalidGenesis, "currency {code} is listed twice");
            ensure!(
                *exponent <= MAX_EXPONENT,
                InvalidGenesis,
                "the exponent of {code} exceeds {MAX_EXPONENT}"
            );
        }
        ensure!(
            (1..=MAX_CURRENCY_COUNT).contains(&currencies.len()),
            InvalidGenesis,
            "genesis has {} currencies, expected 1 to {MAX_CURRENCY_COUNT}",
            currencies.len()
        );
        let mut accounts = BTreeSet::new();
        for &GenesisAccount { bank, currency, balance, credit_limit } in &self.accounts {
            ensure!(
                membership.find_index(bank).is_some() && currencies.contains(&currency),
                InvalidGenesis,
                "account {bank} {currency} names an unknown bank or currency"
            );
            ensure!(
                accounts.insert((bank, currency)),
                InvalidGenesis,
                "account {bank} {currency} is listed twice"
            );
            ensure!(
                credit_limit <= MAX_AMOUNT && balance >= -(credit_limit as i64),
                InvalidGenesis,
                "account {bank} {currency} has balance {balance} and credit_limit {credit_limit}; \
                 expected balance >= -credit_limit and credit_limit <= {MAX_AMOUNT}"
            );
        }
        Ok(())
    }
}
