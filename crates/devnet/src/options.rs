//! The parameters of a new cluster, and the genesis that follows from them.

use anyhow::{Context, Result, ensure};
use meridel_node::LogConfig;
use meridel_replica::Settings;
use meridel_storage::StoreOptions;
use meridel_types::{
    BankId, CurrencyDefinition, GENESIS_VERSION, Genesis, GenesisAccount, MAX_VOTER_COUNT, Member,
    SignatureScheme, compute_default_fault_bound, compute_required_voter_count,
};

/// The default balance of each account, in major units.
pub const DEFAULT_BALANCE_MAJOR_UNITS: i64 = 1_000_000_000;

#[derive(Clone, Debug)]
pub struct DevnetOptions {
    pub voter_count: usize,
    /// `None` is max(1, (`voter_count` - 1) / 4).
    pub fault_bound: Option<u16>,
    /// Each node of a host takes three consecutive ports from here: peer, stream, HTTP. `None` finds
    /// free ports on loopback, and is 7400 on other hosts.
    pub base_port: Option<u16>,
    /// Node `index` is on `hosts[index % hosts.len()]`. Empty means loopback. A node of another host
    /// listens on all interfaces, and is started there by the caller.
    pub hosts: Vec<String>,
    pub signature_scheme: SignatureScheme,
    pub currencies: Vec<CurrencyDefinition>,
    /// `None` gives each bank `DEFAULT_BALANCE_MAJOR_UNITS` in each currency, and no credit.
    pub accounts: Option<Vec<GenesisAccount>>,
    /// The aliases of the first members, by index.
    pub aliases: Vec<Vec<String>>,
    pub settings: Settings,
    pub store_options: StoreOptions,
    pub log: LogConfig,
}

impl Default for DevnetOptions {
    fn default() -> Self {
        let define_currency = |(code, exponent): (&str, u8)| CurrencyDefinition {
            code: code.parse().expect("the code has three upper-case letters"),
            exponent,
        };
        Self {
            voter_count: 31,
            fault_bound: None,
            base_port: None,
            hosts: Vec::new(),
            signature_scheme: SignatureScheme::Ed25519,
            currencies: [("EUR", 2), ("USD", 2), ("JPY", 0)].map(define_currency).into(),
            accounts: None,
            aliases: Vec::new(),
            settings: Settings::default(),
            store_options: StoreOptions::default(),
            log: LogConfig::default(),
        }
    }
}

impl DevnetOptions {
    pub fn with_voter_count(voter_count: usize) -> Self {
        Self { voter_count, ..Self::default() }
    }

    pub fn get_fault_bound(&self) -> u16 {
        self.fault_bound.unwrap_or_else(|| compute_default_fault_bound(self.voter_count))
    }

    pub(crate) fn check_voter_count(&self) -> Result<()> {
        let (voter_count, fault_bound) = (self.voter_count, self.get_fault_bound());
        let required_count = compute_required_voter_count(fault_bound);
        ensure!(
            (required_count..=MAX_VOTER_COUNT).contains(&voter_count),
            "fault bound {fault_bound} needs {required_count} (3f + 1) to {MAX_VOTER_COUNT} voters, found {voter_count}"
        );
        Ok(())
    }

    pub(crate) fn build_genesis(&self, mut members: Vec<Member>) -> Result<Genesis> {
        std::iter::zip(&mut members, &self.aliases)
            .for_each(|(member, aliases)| member.aliases = aliases.clone());
        let accounts = match &self.accounts {
            Some(accounts) => accounts.clone(),
            None => members
                .iter()
                .flat_map(|member| {
                    self.currencies.iter().map(|currency| build_account(member.bank, currency))
                })
                .collect::<Result<_>>()?,
        };
        let genesis = Genesis {
            version: GENESIS_VERSION,
            name: "devnet".into(),
            fault_bound: self.get_fault_bound(),
            signature_scheme: self.signature_scheme,
            currencies: self.currencies.clone(),
            members,
            accounts,
        };
        genesis.verify()?;
        Ok(genesis)
    }
}

fn build_account(bank: BankId, currency: &CurrencyDefinition) -> Result<GenesisAccount> {
    let CurrencyDefinition { code, exponent } = *currency;
    let balance = 10_i64
        .checked_pow(exponent.into())
        .and_then(|scale| scale.checked_mul(DEFAULT_BALANCE_MAJOR_UNITS))
        .with_context(|| format!("the default balance overflows with exponent {exponent} of {code}"))?;
    Ok(GenesisAccount { bank, currency: code, balance, credit_limit: 0 })
}
