//! A bank's signed batch of transfers.

mod prefetch;

use std::{
    borrow::Cow,
    io,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
pub use prefetch::{BatchPart, preload_batches};
use serde::{Deserialize, Serialize};

use crate::{
    BankId, BatchKey, Cancellation, Currency, Date, Error, Hash, KeyHandle, PreparedKey, Priority, PublicKey,
    SecretKey, Signature, SignatureCheck, TableKey, TableKeyHasher, TradeTerms, TransactionDigest, Uetr,
    decode, encode, find_spelling_key,
    flags::{read_flags, write_flags},
};

pub const BATCH_VERSION: u8 = 1;
pub const MAX_TRANSFER_COUNT: usize = 10_000;
pub const MAX_BATCH_ID_CHARACTERS: usize = 35;
pub const MAX_REFERENCE_BYTES: usize = 140;
/// Holds an index and a UETR for each transfer of the largest batch.
pub const MAX_WITHDRAWAL_BYTES: usize = 256 << 10;
/// Holds the largest delivered file, even if it does not compress.
pub const MAX_MESSAGE_BYTES: usize = 66_000;
/// Keeps a delegated key from using up the id of a payment.
pub const WITHDRAWAL_ID_PREFIX: &str = "W/";
/// The largest amount in minor units: 18 digits, as in ISO 20022.
pub const MAX_AMOUNT: u64 = 999_999_999_999_999_999;
/// The default time from signing to `expires_at_ms`.
pub const DEFAULT_VALIDITY_MS: u64 = 3_600_000;

pub const UTC_OFFSET_RANGE_MINUTES: std::ops::RangeInclusive<i16> = -720..=840;
const SIGNATURE_LENGTH: usize = 64;

define_formats! {
    pub struct Transfer {
        pub creditor: BankId,
        pub currency: Currency,
        /// In minor units.
        pub amount: u64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub reference: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub uetr: Option<Uetr>,
    }

    /// A condition of rules version 1, which later rules ignore. Old entries and receipts hold it.
    #[derive(Copy)]
    pub struct UetrCheck {
        pub journal_id: u32,
        pub ledger_size: u64,
    }

    /// The ledger against which the sender has checked a batch. The ledger forgets ids and UETRs only
    /// at the end of a day, so within `date` it remembers every entry that the sender has not seen.
    #[derive(Copy)]
    pub struct HistoryCheck {
        pub ledger_size: u64,
        /// The day of that ledger's time.
        pub date: Date,
    }

    /// What the debtor's journals need to recognize a later copy of a transfer. It affects no outcome.
    pub struct TransactionIds {
        pub value_date: Date,
        /// By transfer index. `None` for a transfer without a transaction id.
        #[borsh(deserialize_with = "crate::bounded::read_list::<MAX_TRANSFER_COUNT, _, _>")]
        #[serde(deserialize_with = "crate::bounded::parse_list::<MAX_TRANSFER_COUNT, _, _>")]
        pub digests: Vec<Option<TransactionDigest>>,
        /// Covers the message's dates and times as they are written, which no time zone changes.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub stated_times: Option<Hash>,
    }

    /// The record of a message that the debtor has withdrawn. Its batch has no transfers.
    pub struct Withdrawal {
        /// From its entry on, the debtor's history checks with a smaller `ledger_size` are stale. A value
        /// above the ledger's size after that entry counts as that size.
        pub min_ledger_size: u64,
        /// What the debtor's journals need to recognize the message. The ledger does not read it.
        #[serde(with = "crate::encoding::hex_text")]
        pub message: Vec<u8>,
        /// If present, its key signs the batch in place of the payment key.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub delegation: Option<Box<Delegation>>,
    }

    /// The payment key's authorization of `key` to sign the debtor's withdrawals, and nothing else.
    pub struct Delegation {
        pub key: PublicKey,
        /// The last `date` of a batch that `key` can sign.
        pub last_date: Date,
        /// The payment key's, on [`compute_delegation_digest`].
        pub signature: Signature,
    }

    /// Numbers a batch in one of the debtor's two chains. Any copy of a predecessor satisfies `predecessor`,
    /// also one that has not waited for its own. A link shows that the sender's copy was ordered.
    #[derive(Copy)]
    pub struct ChainLink {
        pub is_urgent: bool,
        pub number: u64,
        /// The chain's last ordered link must have at least this number, and one below `number`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub min_previous: Option<u64>,
    }

    /// One of the debtor's programs. The debtor's last batches with one `id` are its streak.
    #[derive(Copy)]
    pub struct BatchSigner {
        pub id: u64,
        /// Whether each of the debtor's batches from the position `history_check.ledger_size` on must have this `id`.
        pub requires_streak: bool,
    }

    /// A file that only its recipient can read. See docs/formats.md#delivered-messages.
    #[serde(transparent)]
    pub struct SealedMessage(#[serde(with = "crate::encoding::hex_text")] pub Vec<u8>);

    struct BatchWithSignature {
        batch: Batch,
        signature: Signature,
    }
}

/// A batch names no epoch, so it survives an epoch boundary unchanged.
///
/// The fields from `expires_at_ms` on are its conditions. They are signed, but they are not content:
/// a retry may carry other values. Only `trade` is encoded with them, and is content.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    pub version: u8,
    pub chain_id: Hash,
    pub debtor: BankId,
    pub batch_id: String,
    pub date: Date,
    pub atomic: bool,
    pub transfers: Vec<Transfer>,
    pub expires_at_ms: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uetr_check: Option<UetrCheck>,
    /// The `batch_id` of a batch of the same debtor that must be ordered first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub predecessor: Option<String>,
    /// The earliest ledger time at which the batch can be ordered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_before_ms: Option<u64>,
    /// The batch can be ordered only on the day of this check, and before any later reset of ledger time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history_check: Option<HistoryCheck>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transaction_ids: Option<TransactionIds>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub withdrawal: Option<Withdrawal>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub chain_link: Option<ChainLink>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cancellation: Option<Cancellation>,
    /// The offset of the debtor's business time zone, from which both banks derive the value date. It affects no outcome.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub utc_offset_minutes: Option<i16>,
    /// For the creditor of the first transfer. It affects no outcome.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub message: Option<SealedMessage>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signer: Option<BatchSigner>,
    /// If present, a transfer that lacks funds waits in its account's queue with this priority.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub queue: Option<Priority>,
    /// Makes the only transfer a leg, which settles together with the creditor's mirrored leg or not at all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trade: Option<Box<TradeTerms>>,
    /// The position of the debtor's batch whose waiting transfers this batch cancels.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cancelled_position: Option<u64>,
    /// The latest ledger time at which this copy can be ordered. Unlike an expired batch, a later copy gets no
    /// entry, so its signer can sign the same content again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_after_ms: Option<u64>,
}

/// Defines the encoding of the conditions from the list of the optional ones, which is in the order of
/// their flags. A new condition is appended, so that it changes no existing encoding.
macro_rules! define_conditions {
    ($($name:ident),+) => {
        struct Conditions<'a>(&'a Batch);

        impl BorshSerialize for Conditions<'_> {
            fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
                BorshSerialize::serialize(&self.0.expires_at_ms, writer)?;
                write_flags([$(self.0.$name.is_some()),+], writer)?;
                $(self.0.$name.iter().try_for_each(|value| BorshSerialize::serialize(value, writer))?;)+
                Ok(())
            }
        }

        impl BorshDeserialize for Batch {
            fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
                let (version, chain_id, debtor, batch_id, date, atomic, transfers, expires_at_ms) =
                    BorshDeserialize::deserialize_reader(reader)?;
                let [$($name),+] = read_flags(reader)?;
                $(let $name = $name.then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;)+
                Ok(Self { version, chain_id, debtor, batch_id, date, atomic, transfers, expires_at_ms, $($name),+ })
            }
        }
    };
}

define_conditions!(
    uetr_check,
    predecessor,
    not_before_ms,
    history_check,
    transaction_ids,
    withdrawal,
    chain_link,
    cancellation,
    utc_offset_minutes,
    message,
    signer,
    queue,
    trade,
    cancelled_position,
    not_after_ms
);

impl BorshSerialize for Batch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { version, chain_id, debtor, batch_id, date, atomic, transfers, .. } = self;
        (version, chain_id, debtor, batch_id, date, atomic, transfers, Conditions(self)).serialize(writer)
    }
}

pub fn compute_delegation_digest(chain_id: Hash, debtor: BankId, key: PublicKey, last_date: Date) -> Hash {
    Hash::digest_value("meridel/withdrawal-key/1", &(chain_id, debtor, key, last_date))
}

fn is_valid_batch_id(batch_id: &str) -> bool {
    (1..=MAX_BATCH_ID_CHARACTERS).contains(&batch_id.chars().count())
        && !batch_id.chars().any(char::is_control)
}

pub fn format_withdrawal_id(digest: Hash) -> String {
    format!("{WITHDRAWAL_ID_PREFIX}{digest}")[..MAX_BATCH_ID_CHARACTERS].into()
}

impl Batch {
    /// Returns a batch that is not atomic, and whose only condition is `expires_at_ms`.
    pub fn new(
        chain_id: Hash,
        debtor: BankId,
        batch_id: impl Into<String>,
        date: Date,
        transfers: Vec<Transfer>,
        expires_at_ms: u64,
    ) -> Self {
        Self {
            version: BATCH_VERSION,
            chain_id,
            debtor,
            batch_id: batch_id.into(),
            date,
            atomic: false,
            transfers,
            expires_at_ms,
            uetr_check: None,
            predecessor: None,
            not_before_ms: None,
            history_check: None,
            transaction_ids: None,
            withdrawal: None,
            chain_link: None,
            cancellation: None,
            utc_offset_minutes: None,
            message: None,
            signer: None,
            queue: None,
            trade: None,
            cancelled_position: None,
            not_after_ms: None,
        }
    }

    /// Checks the limits, which depend on no ledger state.
    pub fn validate(&self) -> Result<(), Error> {
        let Self { version, batch_id, transfers, .. } = self;
        ensure!(
            *version == BATCH_VERSION,
            UnsupportedVersion,
            "batch version is {version}, expected {BATCH_VERSION}"
        );
        ensure!(
            is_valid_batch_id(batch_id),
            InvalidBatchId,
            "batch_id must have 1 to {MAX_BATCH_ID_CHARACTERS} characters and no control character"
        );
        ensure!(
            self.predecessor.as_ref().is_none_or(|other| is_valid_batch_id(other) && other != batch_id),
            InvalidBatchId,
            "predecessor must be the batch_id of another batch"
        );
        let is_record =
            self.withdrawal.is_some() || self.cancellation.is_some() || self.cancelled_position.is_some();
        ensure!(!transfers.is_empty() || is_record, EmptyBatch, "the batch has no transfer");
        ensure!(
            transfers.is_empty() || !is_record,
            Malformed,
            "a batch with a withdrawal or a cancellation has no transfers"
        );
        self.cancellation.as_ref().map_or(Ok(()), |cancellation| cancellation.validate(self.date))?;
        ensure!(
            self.utc_offset_minutes.is_none_or(|minutes| UTC_OFFSET_RANGE_MINUTES.contains(&minutes)),
            Malformed,
            "utc_offset_minutes must be in {UTC_OFFSET_RANGE_MINUTES:?}"
        );
        ensure!(
            self.message.as_ref().is_none_or(|message| message.0.len() <= MAX_MESSAGE_BYTES),
            Malformed,
            "message has at most {MAX_MESSAGE_BYTES} bytes"
        );
        if let Some(Withdrawal { message, delegation, .. }) = &self.withdrawal {
            ensure!(
                message.len() <= MAX_WITHDRAWAL_BYTES,
                Malformed,
                "the message of a withdrawal has at most {MAX_WITHDRAWAL_BYTES} bytes"
            );
            ensure!(
                delegation.as_ref().is_none_or(|delegation| self.date <= delegation.last_date
                    && (batch_id.starts_with(WITHDRAWAL_ID_PREFIX)
                        || (self.cancellation.is_some() && *batch_id == self.compute_cancellation_id()))
                    && self.chain_link.is_none()),
                Malformed,
                "a batch with a delegation has a date up to its last_date, a batch_id that starts with \
                 {WITHDRAWAL_ID_PREFIX} or derives from its cancellation, and no chain_link"
            );
        }
        ensure!(
            transfers.len() <= MAX_TRANSFER_COUNT,
            TooManyTransfers,
            "the batch has {} transfers; the limit is {MAX_TRANSFER_COUNT}",
            transfers.len()
        );
        self.check_digest_count()?;
        self.validate_queueing()?;
        for (index, Transfer { amount, reference, .. }) in transfers.iter().enumerate() {
            ensure!(
                (1..=MAX_AMOUNT).contains(amount),
                InvalidAmount,
                "transfers[{index}].amount is {amount}, expected 1 to {MAX_AMOUNT} minor units"
            );
            ensure!(
                reference.as_ref().is_none_or(|reference| reference.len() <= MAX_REFERENCE_BYTES),
                InvalidReference,
                "transfers[{index}].reference exceeds {MAX_REFERENCE_BYTES} bytes"
            );
        }
        Ok(())
    }

    fn check_digest_count(&self) -> Result<(), Error> {
        let transfer_count = self.transfers.len();
        let digest_count = self.transaction_ids.as_ref().map_or(transfer_count, |ids| ids.digests.len());
        ensure!(
            digest_count == transfer_count,
            Malformed,
            "transaction_ids has {digest_count} digests, expected one for each of the {transfer_count} transfers"
        );
        Ok(())
    }

    /// Returns the batch's message if `bank` is its recipient.
    pub fn find_message(&self, bank: BankId) -> Option<&SealedMessage> {
        self.message.as_ref().filter(|_| self.transfers.first().is_some_and(|first| first.creditor == bank))
    }

    /// Returns the ledger times at which the batch can be ordered.
    pub fn get_window_ms(&self) -> std::ops::Range<u64> {
        self.date.get_window_ms()
    }

    /// Returns the `batch_id` under which a gateway of 0.4.0 records that it has refused this id and date as late.
    pub fn compute_late_refusal_id(&self) -> String {
        format_withdrawal_id(Hash::digest_value("meridel/late-refusal-id/1", &(&self.batch_id, self.date)))
    }

    /// Returns the encoded length of the signed fields that follow the content.
    fn compute_conditions_length(&self) -> usize {
        borsh::object_length(&Conditions(self)).expect("encoding fails only above 2^32 elements")
    }

    pub fn sign(self, payment_key: &SecretKey) -> SignedBatch {
        let Ok(signed) = self.sign_with(|digest| Ok::<_, std::convert::Infallible>(payment_key.sign(digest)));
        signed
    }

    pub fn try_sign(self, payment_key: &KeyHandle) -> Result<SignedBatch, Error> {
        self.sign_with(|digest| payment_key.try_sign(digest))
    }

    fn sign_with<E>(self, sign_digest: impl FnOnce(&Hash) -> Result<Signature, E>) -> Result<SignedBatch, E> {
        let mut inner = SignedBatchInner::encode(self, Signature([0; 64]));
        inner.signed.signature = sign_digest(&inner.compute_signing_digest())?;
        let signature_offset = inner.encoded.len() - SIGNATURE_LENGTH;
        inner.encoded[signature_offset..].copy_from_slice(&inner.signed.signature.0);
        Ok(SignedBatch(Arc::new(inner)))
    }
}

#[derive(Debug)]
struct SignedBatchInner {
    signed: BatchWithSignature,
    encoded: Vec<u8>,
    content_length: usize,
    content_hash: Hash,
    id_key: BatchKey,
    predecessor_key: Option<BatchKey>,
    spelling_key: Option<BatchKey>,
    /// Computed while the transfers are in the processor's cache.
    is_within_limits: bool,
    signing_digest: OnceLock<Hash>,
    table_keys: OnceLock<(TableKeyHasher, Box<[TableKey]>)>,
    /// A payment key, and whether it has authorized the batch.
    signature_result: OnceLock<(PublicKey, bool)>,
}

impl SignedBatchInner {
    fn new(signed: BatchWithSignature, encoded: Vec<u8>) -> Self {
        let content_length = encoded.len() - signed.batch.compute_conditions_length() - SIGNATURE_LENGTH;
        let content_hash = Hash::digest_parts(&[b"meridel/batch-content/1\0", &encoded[..content_length]]);
        let content_hash = signed.batch.trade.as_ref().map_or(content_hash, |trade| {
            Hash::digest_value("meridel/trade-content/1", &(content_hash, trade))
        });
        let compute_key = |batch_id: &String| BatchKey::from_batch_id(signed.batch.debtor, batch_id);
        let id_key = compute_key(&signed.batch.batch_id);
        let predecessor_key = signed.batch.predecessor.as_ref().map(compute_key);
        let spelling_key = find_spelling_key(&signed.batch);
        let is_within_limits = signed.batch.validate().is_ok();
        Self {
            signed,
            encoded,
            content_length,
            content_hash,
            id_key,
            predecessor_key,
            spelling_key,
            is_within_limits,
            signing_digest: OnceLock::new(),
            table_keys: OnceLock::new(),
            signature_result: OnceLock::new(),
        }
    }

    fn encode(batch: Batch, signature: Signature) -> Self {
        let signed = BatchWithSignature { batch, signature };
        let encoded = encode(&signed);
        Self::new(signed, encoded)
    }

    fn compute_signing_digest(&self) -> Hash {
        let conditions = &self.encoded[self.content_length..self.encoded.len() - SIGNATURE_LENGTH];
        *self
            .signing_digest
            .get_or_init(|| Hash::digest_parts(&[b"meridel/batch/1\0", &self.content_hash.0, conditions]))
    }
}

/// A batch with a signature that has not necessarily been verified. Clones are cheap.
#[derive(Clone, Debug)]
pub struct SignedBatch(Arc<SignedBatchInner>);

impl SignedBatch {
    pub fn new(batch: Batch, signature: Signature) -> Self {
        Self(Arc::new(SignedBatchInner::encode(batch, signature)))
    }

    /// Returns the result of [`Batch::validate`].
    pub fn validate(&self) -> Result<(), Error> {
        if self.0.is_within_limits { Ok(()) } else { self.0.signed.batch.validate() }
    }

    pub fn get_signature(&self) -> &Signature {
        &self.0.signed.signature
    }

    /// Returns the check that shows whether `payment_key` has authorized the batch, or `None` if the
    /// batch exceeds its delegation or lacks the signature of the delegated key.
    pub fn build_signature_check<'a>(&'a self, payment_key: &'a PreparedKey) -> Option<SignatureCheck<'a>> {
        let (digest, signature) = (self.compute_signing_digest(), self.get_signature());
        let Some(delegation) = self.withdrawal.as_ref().and_then(|withdrawal| withdrawal.delegation.as_ref())
        else {
            return Some(SignatureCheck { key: payment_key, digest, signature });
        };
        (self.0.is_within_limits && delegation.key.verify(&digest, signature)).then(|| SignatureCheck {
            key: payment_key,
            digest: compute_delegation_digest(
                self.chain_id,
                self.debtor,
                delegation.key,
                delegation.last_date,
            ),
            signature: &delegation.signature,
        })
    }

    pub(crate) fn record_signature_result(&self, payment_key: &PreparedKey, is_authorized: bool) {
        _ = self.0.signature_result.set((payment_key.get_public_key(), is_authorized));
    }

    /// Returns whether `payment_key` has authorized the batch, if that is recorded.
    pub fn find_signature_result(&self, payment_key: &PreparedKey) -> Option<bool> {
        let (checked_key, is_authorized) = self.0.signature_result.get()?;
        (*checked_key == payment_key.get_public_key()).then_some(*is_authorized)
    }

    /// Only the first call hashes.
    pub fn compute_signing_digest(&self) -> Hash {
        self.0.compute_signing_digest()
    }

    /// Returns the hash of every field but the conditions. Equal hashes mean a retry.
    pub fn get_content_hash(&self) -> Hash {
        self.0.content_hash
    }

    /// Returns the encoding of all that the content hash leaves out, the signature included.
    pub(crate) fn get_trailer(&self) -> &[u8] {
        &self.0.encoded[self.0.content_length..]
    }

    /// Returns the `batch_id` under which a gateway of 0.4.0 records that it has withdrawn this batch.
    /// It omits derived UETRs and `not_before_ms`, which a library's copy may lack.
    pub fn compute_withdrawal_id(&self) -> String {
        let is_derived = |uetr: &Uetr| uetr.is_derived();
        let mut content_hash = self.get_content_hash();
        if self.transfers.iter().any(|transfer| transfer.uetr.as_ref().is_some_and(is_derived)) {
            let mut batch = Batch::clone(self);
            batch
                .transfers
                .iter_mut()
                .for_each(|transfer| _ = transfer.uetr.take_if(|uetr| is_derived(uetr)));
            content_hash = Self::new(batch, Signature([0; 64])).get_content_hash();
        }
        format_withdrawal_id(Hash::digest_value("meridel/withdrawn-batch-id/1", &content_hash))
    }

    pub fn get_id_key(&self) -> BatchKey {
        self.0.id_key
    }

    /// Returns the id key of the batch's predecessor.
    pub fn get_predecessor_key(&self) -> Option<BatchKey> {
        self.0.predecessor_key
    }

    /// Returns the result of [`find_spelling_key`].
    pub fn get_spelling_key(&self) -> Option<BatchKey> {
        self.0.spelling_key
    }

    /// Returns the key of the batch's id, and then that of each UETR. Those of the first `hasher` are cached.
    pub fn get_table_keys(&self, hasher: &TableKeyHasher) -> Cow<'_, [TableKey]> {
        match self.0.table_keys.get_or_init(|| (*hasher, hasher.derive_keys(self))) {
            (cached_hasher, keys) if cached_hasher == hasher => Cow::Borrowed(keys),
            _ => Cow::Owned(hasher.derive_keys(self).into()),
        }
    }

    pub fn get_encoded_length(&self) -> usize {
        self.0.encoded.len()
    }
}

impl std::ops::Deref for SignedBatch {
    type Target = Batch;

    fn deref(&self) -> &Batch {
        &self.0.signed.batch
    }
}

impl PartialEq for SignedBatch {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0.encoded == other.0.encoded
    }
}

impl Eq for SignedBatch {}

// The length prefix lets a decoder keep the bytes, so that a batch is encoded only once.
impl BorshSerialize for SignedBatch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.0.encoded, writer)
    }
}

impl BorshDeserialize for SignedBatch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let encoded = Vec::<u8>::deserialize_reader(reader)?;
        // An absent digest decodes to 17 times its size, so only a transfer may bring one.
        let signed = decode(&encoded)
            .and_then(|signed: BatchWithSignature| signed.batch.check_digest_count().map(|()| signed))
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        Ok(Self(Arc::new(SignedBatchInner::new(signed, encoded))))
    }
}

impl Serialize for SignedBatch {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Serialize::serialize(&self.0.signed, serializer)
    }
}

impl<'de> Deserialize<'de> for SignedBatch {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let BatchWithSignature { batch, signature } = Deserialize::deserialize(deserializer)?;
        Ok(Self::new(batch, signature))
    }
}
