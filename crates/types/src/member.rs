//! A member bank's public record: its keys, each with proof of possession, and its addresses.

use crate::{
    BankId, Error, Hash, KeyHandle, PublicKey, SecretKey, Signature, SignatureScheme, VoteSignature,
    VotingKey, VotingSecretKey,
};

pub const MAX_VOTER_COUNT: usize = 4096;
/// Under the newest rules; see [`crate::RuleSet::max_member_count`].
pub const MAX_MEMBER_COUNT: usize = 10_000;
/// The encoded member list must fit into one response. The limit exceeds `MAX_VOTER_COUNT` of the longest records.
pub const MAX_MEMBER_LIST_BYTES: usize = 12 << 20;
const MAX_ADDRESS_LENGTH: usize = 255;
const MAX_ALIAS_COUNT: usize = 16;
const MAX_ALIAS_LENGTH: usize = 70;

define_formats! {
    #[derive(Copy)]
    pub enum KeyRole {
        /// Signs proposals, votes and timeouts.
        Voting,
        /// Identifies the node in TLS, and signs its flags.
        Transport,
        /// Signs batches.
        Payment,
        /// Approves motions. No node holds it.
        Governance,
        /// Identifies the bank's clients to the API of any node.
        Access,
    }

    /// A key with its own signature on the bank, the role and the key.
    pub struct ProvenKey {
        pub key: PublicKey,
        pub possession_proof: Signature,
    }

    pub struct ProvenVotingKey {
        pub key: VotingKey,
        pub possession_proof: VoteSignature,
    }

    /// Each address is `host:port`, or all are empty for a member without a node.
    #[derive(Default)]
    pub struct Addresses {
        pub peer: String,
        pub stream: String,
        pub http: String,
    }

    pub struct Member {
        pub bank: BankId,
        pub voting_key: ProvenVotingKey,
        pub transport_key: ProvenKey,
        pub payment_key: ProvenKey,
        pub governance_key: ProvenKey,
        pub access_key: ProvenKey,
        pub addresses: Addresses,
        /// Other identifiers of the bank in payment files, such as clearing member ids.
        #[borsh(deserialize_with = "crate::bounded::read_list::<MAX_ALIAS_COUNT, _, _>")]
        #[serde(deserialize_with = "crate::bounded::parse_list::<MAX_ALIAS_COUNT, _, _>")]
        pub aliases: Vec<String>,
    }

    #[derive(Copy)]
    pub enum MemberStatus {
        Voter,
        /// Registered, but never a voter so far.
        Observer,
        /// Lost its vote through the entry at `position`.
        Excluded { position: u64 },
    }

    pub struct MemberRecord {
        pub member: Member,
        pub status: MemberStatus,
    }
}

fn compute_possession_digest(bank: BankId, role: KeyRole, key: &[u8]) -> Hash {
    Hash::digest_value("meridel/possession/1", &(bank, role, key))
}

impl ProvenKey {
    pub fn new(bank: BankId, role: KeyRole, secret_key: &SecretKey) -> Self {
        let key = secret_key.get_public_key();
        Self { key, possession_proof: secret_key.sign(&compute_possession_digest(bank, role, &key.0)) }
    }

    pub fn try_new(bank: BankId, role: KeyRole, handle: &KeyHandle) -> Result<Self, Error> {
        let key = handle.get_public_key();
        Ok(Self { key, possession_proof: handle.try_sign(&compute_possession_digest(bank, role, &key.0))? })
    }

    pub fn verify(&self, bank: BankId, role: KeyRole) -> Result<(), Error> {
        self.key.check_strength()?;
        let digest = compute_possession_digest(bank, role, &self.key.0);
        let is_valid = self.key.verify(&digest, &self.possession_proof);
        ensure!(is_valid, InvalidKey, "the {role:?} key of {bank} has no valid proof of possession");
        Ok(())
    }
}

impl ProvenVotingKey {
    pub fn new(bank: BankId, secret_key: &VotingSecretKey) -> Self {
        let key = secret_key.get_public_key();
        let digest = compute_possession_digest(bank, KeyRole::Voting, key.as_bytes());
        Self { key, possession_proof: secret_key.sign(&digest) }
    }

    pub fn verify(&self, bank: BankId, scheme: SignatureScheme) -> Result<(), Error> {
        ensure!(
            self.key.get_scheme() == scheme,
            InvalidKey,
            "the voting key of {bank} is not of the scheme {scheme:?}"
        );
        self.key.check_strength()?;
        let digest = compute_possession_digest(bank, KeyRole::Voting, self.key.as_bytes());
        let is_valid = self.key.prepare()?.verify(&digest, &self.possession_proof);
        ensure!(is_valid, InvalidKey, "the voting key of {bank} has no valid proof of possession");
        Ok(())
    }
}

/// Takes `host:port`. No other host name counts, even if it resolves to loopback, as a machine's own name often does.
pub fn is_loopback_address(address: &str) -> bool {
    address.starts_with("localhost:")
        || address.parse::<std::net::SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
}

impl Addresses {
    pub fn has_node(&self) -> bool {
        *self != Self::default()
    }

    pub fn validate(&self) -> Result<(), Error> {
        for address in [&self.peer, &self.stream, &self.http].into_iter().filter(|_| self.has_node()) {
            let has_port = address
                .rsplit_once(':')
                .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
            ensure!(
                has_port
                    && address.len() <= MAX_ADDRESS_LENGTH
                    && address.bytes().all(|byte| byte.is_ascii_graphic()),
                Malformed,
                "an address must be host:port, of at most {MAX_ADDRESS_LENGTH} ASCII characters"
            );
        }
        Ok(())
    }
}

impl Member {
    /// Returns every key except the voting key, whose type depends on the scheme.
    pub fn get_role_keys(&self) -> [(KeyRole, &ProvenKey); 4] {
        [
            (KeyRole::Transport, &self.transport_key),
            (KeyRole::Payment, &self.payment_key),
            (KeyRole::Governance, &self.governance_key),
            (KeyRole::Access, &self.access_key),
        ]
    }

    /// Returns the bytes of all five keys.
    pub fn get_key_bytes(&self) -> impl Iterator<Item = &[u8]> {
        let role_keys = self.get_role_keys().into_iter().map(|(_, proven)| &proven.key.0[..]);
        role_keys.chain([self.voting_key.key.as_bytes()])
    }

    pub fn has_node(&self) -> bool {
        self.addresses.has_node()
    }

    /// Like [`Self::verify`], for a member that is to vote.
    pub fn verify_voter(&self, scheme: SignatureScheme) -> Result<(), Error> {
        ensure!(self.has_node(), Malformed, "{} has no addresses, but a voter needs a node", self.bank);
        self.verify(scheme)
    }

    /// Checks the limits and every proof of possession.
    pub fn verify(&self, scheme: SignatureScheme) -> Result<(), Error> {
        self.addresses.validate()?;
        ensure!(
            self.aliases.len() <= MAX_ALIAS_COUNT
                && self.aliases.iter().all(|alias| (1..=MAX_ALIAS_LENGTH).contains(&alias.len())),
            Malformed,
            "{} may have {MAX_ALIAS_COUNT} aliases of 1 to {MAX_ALIAS_LENGTH} bytes",
            self.bank
        );
        self.voting_key.verify(self.bank, scheme)?;
        self.get_role_keys().into_iter().try_for_each(|(role, key)| key.verify(self.bank, role))
    }
}

/// All secret keys of one bank. Only key generation and tests hold them together.
#[derive(Clone, Debug)]
pub struct MemberSecrets {
    pub bank: BankId,
    pub voting_key: VotingSecretKey,
    pub transport_key: SecretKey,
    pub payment_key: SecretKey,
    pub governance_key: SecretKey,
    pub access_key: SecretKey,
}

impl MemberSecrets {
    /// Builds the keys from the seed that `get_seed` returns for each role.
    pub fn from_seeds(
        bank: BankId,
        scheme: SignatureScheme,
        mut get_seed: impl FnMut(KeyRole) -> [u8; 32],
    ) -> Self {
        Self {
            bank,
            voting_key: VotingSecretKey::from_seed(scheme, get_seed(KeyRole::Voting)),
            transport_key: SecretKey::from_seed(get_seed(KeyRole::Transport)),
            payment_key: SecretKey::from_seed(get_seed(KeyRole::Payment)),
            governance_key: SecretKey::from_seed(get_seed(KeyRole::Governance)),
            access_key: SecretKey::from_seed(get_seed(KeyRole::Access)),
        }
    }

    pub fn build_member(&self, addresses: Addresses) -> Member {
        Member {
            bank: self.bank,
            voting_key: ProvenVotingKey::new(self.bank, &self.voting_key),
            transport_key: ProvenKey::new(self.bank, KeyRole::Transport, &self.transport_key),
            payment_key: ProvenKey::new(self.bank, KeyRole::Payment, &self.payment_key),
            governance_key: ProvenKey::new(self.bank, KeyRole::Governance, &self.governance_key),
            access_key: ProvenKey::new(self.bank, KeyRole::Access, &self.access_key),
            addresses,
            aliases: Vec::new(),
        }
    }
}
