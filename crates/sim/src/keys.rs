//! The banks' keys and the genesis, cached per thread because deriving them outweighs a schedule.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use foldhash::HashMap;
use meridel_types::{
    BankId, Currency, CurrencyDefinition, Genesis, GenesisAccount, MemberSecrets, SignatureScheme,
    testing::{TestConsortium, derive_secrets, get_euro},
};

use crate::ClusterConfig;

/// Each node holds this many voting keys, so that motions can replace the one in force.
pub const KEY_GENERATION_COUNT: u64 = 4;

/// The voter count, the fault bound, the signature scheme and the initial balance.
type GenesisKey = (usize, u16, u8, i64, u8);

thread_local! {
    static SECRETS: RefCell<HashMap<(usize, u64, u8), Rc<MemberSecrets>>> = RefCell::default();
    static GENESES: RefCell<HashMap<GenesisKey, Arc<Genesis>>> = RefCell::default();
}

pub fn get_bank(index: usize) -> BankId {
    BankId::from_devnet_index(index)
}

pub fn get_dollar() -> Currency {
    "USD".parse().expect("USD is a currency code")
}

/// Returns the keys of bank `index`. Genesis names those of generation 0.
pub fn get_secrets(index: usize, generation: u64, scheme: SignatureScheme) -> Rc<MemberSecrets> {
    SECRETS.with_borrow_mut(|cache| {
        let derive = || Rc::new(derive_secrets(index, generation, scheme));
        Rc::clone(cache.entry((index, generation, scheme as u8)).or_insert_with(derive))
    })
}

/// Returns a genesis in which every bank holds euros, and every second one also dollars on credit.
pub fn get_genesis(config: &ClusterConfig) -> Arc<Genesis> {
    let ClusterConfig { voter_count, fault_bound, signature_scheme: scheme, initial_balance, .. } = *config;
    let build_genesis = || {
        let mut genesis = (*TestConsortium::with_scheme(voter_count, fault_bound, scheme).genesis).clone();
        genesis.version = config.rules_version;
        genesis.currencies.push(CurrencyDefinition { code: get_dollar(), exponent: 2 });
        let build_euros =
            |bank| GenesisAccount { bank, currency: get_euro(), balance: initial_balance, credit_limit: 0 };
        let build_dollars =
            |bank| GenesisAccount { bank, currency: get_dollar(), balance: 0, credit_limit: 500 };
        let banks = (0..voter_count).map(get_bank);
        genesis.accounts =
            banks.clone().map(build_euros).chain(banks.step_by(2).map(build_dollars)).collect();
        Arc::new(genesis)
    };
    GENESES.with_borrow_mut(|cache| {
        Arc::clone(
            cache
                .entry((voter_count, fault_bound, scheme as u8, initial_balance, config.rules_version))
                .or_insert_with(build_genesis),
        )
    })
}
