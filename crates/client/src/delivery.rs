//! Files that a batch carries for its creditor alone. See docs/formats.md#delivered-messages.

use std::fmt::Display;

use curve25519_dalek::edwards::CompressedEdwardsY;
use hpke::{
    Deserializable, Kem, OpModeR, OpModeS, Serializable, aead::ChaCha20Poly1305, kdf::HkdfSha256,
    kem::X25519HkdfSha256,
};
use meridel_iso20022::{Reason, Rejection};
use meridel_types::{Batch, ErrorCode, MemberRecord, PublicKey, Receipt, SealedMessage, SecretKey, encode};
use miniz_oxide::{
    deflate::{CompressionLevel, compress_to_vec},
    inflate::decompress_to_vec_with_limit,
};
use sha2::{Digest, Sha512};

use crate::{Client, ClientError};

pub const MAX_DELIVERED_FILE_BYTES: usize = 64 << 10;
const X25519_KEY_BYTES: usize = 32;

type KeyEncapsulation = X25519HkdfSha256;

#[derive(Debug, thiserror::Error)]
pub enum MessageError {
    /// A verified answer shows that the position has no message for the client's bank.
    #[error("{0}")]
    NotFound(String),
    /// No key opens it, or it is no DEFLATE stream of at most [`MAX_DELIVERED_FILE_BYTES`].
    #[error("{0}")]
    Unreadable(String),
    #[error(transparent)]
    Client(#[from] ClientError),
}

/// No voter can compare `file` with the batch, so only the batch's settled transfers have moved money.
#[derive(Debug)]
pub struct DeliveredMessage {
    pub receipt: Receipt,
    pub file: Vec<u8>,
}

/// Refuses a file of `file_length` bytes that no batch can carry. `creditors` are those of its transfers.
pub fn check_deliverable<T: PartialEq + Display>(
    mut creditors: impl Iterator<Item = T>,
    file_length: usize,
) -> Result<(), Rejection> {
    let first = creditors.next();
    let second = creditors.find(|creditor| Some(creditor) != first.as_ref());
    let cause = match first.zip(second) {
        Some((first, second)) => {
            format!("it pays both {first} and {second}; send one file for each creditor")
        }
        None if file_length > MAX_DELIVERED_FILE_BYTES => {
            format!("it has {file_length} bytes, and the limit is {MAX_DELIVERED_FILE_BYTES}; split it")
        }
        None => return Ok(()),
    };
    Err(Reason::Undeliverable.with(format!("the file cannot be delivered: {cause}")))
}

/// Refuses a file that [needs the sender's option](meridel_iso20022::needs_encoding_option), since a batch
/// carries only its bytes.
pub fn check_delivered_encoding(needs_encoding_option: bool) -> Result<(), Rejection> {
    let message = "the file cannot be delivered: only --encoding or the charset parameter states its encoding, and \
        the creditor gets neither; save it as UTF-8, or name the encoding in its XML declaration";
    if needs_encoding_option { Err(Reason::Undeliverable.with(message)) } else { Ok(()) }
}

/// Keeps another bank, or another batch, from presenting the ciphertext as its own.
fn build_info(batch: &Batch) -> Vec<u8> {
    encode(&(batch.chain_id, batch.debtor, &batch.batch_id))
}

fn encrypt_bytes(batch: &Batch, plaintext: &[u8], access_key: PublicKey) -> Option<SealedMessage> {
    let point = CompressedEdwardsY(access_key.0).decompress()?.to_montgomery();
    let key = <KeyEncapsulation as Kem>::PublicKey::from_bytes(point.as_bytes()).ok()?;
    let (encapsulated_key, ciphertext) = hpke::single_shot_seal::<
        ChaCha20Poly1305,
        HkdfSha256,
        KeyEncapsulation,
    >(&OpModeS::Base, &key, &build_info(batch), plaintext, &[])
    .ok()?;
    Some(SealedMessage([&encapsulated_key.to_bytes()[..], &ciphertext].concat()))
}

fn decrypt_bytes(batch: &Batch, message: &SealedMessage, access_key: &SecretKey) -> Option<Vec<u8>> {
    let (encapsulated_key, ciphertext) = message.0.split_at_checked(X25519_KEY_BYTES)?;
    // The scalar of an Ed25519 key, as in RFC 8032.
    let scalar = Sha512::digest(access_key.get_seed());
    hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, KeyEncapsulation>(
        &OpModeR::Base,
        &Deserializable::from_bytes(&scalar[..X25519_KEY_BYTES]).ok()?,
        &Deserializable::from_bytes(encapsulated_key).ok()?,
        &build_info(batch),
        ciphertext,
        &[],
    )
    .ok()
}

/// Returns the `message` with which `batch` delivers `file`, or `None` if its creditor is not in `members`.
/// The batch's id must not change afterwards.
pub fn seal_message(
    batch: &Batch,
    file: &[u8],
    members: &[MemberRecord],
) -> Result<Option<SealedMessage>, Rejection> {
    check_deliverable(batch.transfers.iter().map(|transfer| transfer.creditor), file.len())?;
    let creditor = batch.transfers.first().map(|transfer| transfer.creditor);
    let Some(record) = members.iter().find(|record| Some(record.member.bank) == creditor) else {
        return Ok(None);
    };
    let compressed = compress_to_vec(file, CompressionLevel::DefaultLevel as u8);
    encrypt_bytes(batch, &compressed, record.member.access_key.key).map(Some).ok_or_else(|| {
        Reason::Undeliverable.with(format!("the access key of {} is no valid X25519 key", record.member.bank))
    })
}

fn open_message(
    batch: &Batch,
    message: &SealedMessage,
    access_keys: &[SecretKey],
) -> Result<Vec<u8>, String> {
    let compressed = access_keys.iter().find_map(|key| decrypt_bytes(batch, message, key)).ok_or(
        "no access key opens it; if the key was replaced, list the earlier file in old_access_keys of client.toml, \
         which `meridel doctor` checks"
    )?;
    decompress_to_vec_with_limit(&compressed, MAX_DELIVERED_FILE_BYTES)
        .map_err(|_| format!("its sender did not encode a file of at most {MAX_DELIVERED_FILE_BYTES} bytes"))
}

impl Client {
    /// Returns `batch` with `file` as its message, for the creditor's access key in a fresh read. To send many,
    /// read the members once and call [`seal_message`].
    pub async fn attach_message(&self, batch: Batch, file: &[u8]) -> Result<Batch, ClientError> {
        let message = seal_message(&batch, file, &self.get_members().await?)
            .map_err(|rejection| ClientError::Invalid(ErrorCode::Malformed.with(rejection.message)))?;
        Ok(Batch { message, ..batch })
    }

    /// Returns the file that the batch at `position` delivers to the client's bank.
    /// [`crate::ClientConfig::read_access_keys`] returns `access_keys`.
    pub async fn read_message(
        &self,
        position: u64,
        access_keys: &[SecretKey],
    ) -> Result<DeliveredMessage, MessageError> {
        let receipt = match self.get_receipt(position).await {
            // A node's `not_found` proves nothing.
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => {
                self.find_entry_receipt(position).await?
            }
            result => result?,
        };
        let bank = self.get_bank();
        let (batch, message) = (receipt.entry.as_batch())
            .and_then(|batch| Some((batch, batch.find_message(bank)?)))
            .ok_or_else(|| {
                let is_resolution = !receipt.entry.get_resolved_transfers().is_empty();
                let advice = if is_resolution {
                    "; it is a resolution, so use the movement's batch_position"
                } else {
                    ""
                };
                MessageError::NotFound(format!("position {position} has no message for {bank}{advice}"))
            })?;
        let file = open_message(batch, message, access_keys).map_err(|cause| {
            MessageError::Unreadable(format!(
                "the message of {} at position {position} is unreadable: {cause}",
                batch.debtor
            ))
        })?;
        Ok(DeliveredMessage { receipt, file })
    }

    async fn find_entry_receipt(&self, position: u64) -> Result<Receipt, MessageError> {
        let ledger_size = self.get_status().await?.ledger_size;
        if position >= ledger_size {
            return Err(MessageError::NotFound(format!(
                "position is {position}, and the ledger has {ledger_size} entries"
            )));
        }
        Ok(self.get_committed_receipt(position).await?)
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::{Hash, MAX_MESSAGE_BYTES, MemberStatus, testing::TestConsortium};

    use super::*;

    fn list_members(consortium: &TestConsortium) -> Vec<MemberRecord> {
        let members = consortium.genesis.members.iter().cloned();
        members.map(|member| MemberRecord { member, status: MemberStatus::Voter }).collect()
    }

    #[test]
    fn only_the_creditor_opens_a_file_of_up_to_the_limit_and_only_in_its_batch() {
        let consortium = TestConsortium::new(4, 1);
        let (members, batch) = (list_members(&consortium), consortium.build_batch(0, "a", &[(1, 5), (1, 6)]));
        let keys = Vec::from_iter(consortium.secrets.iter().map(|secrets| secrets.access_key.clone()));
        let incompressible = (0..).flat_map(|index: u32| Hash::digest_value("test", &index).0);
        for file in [
            Vec::new(),
            vec![7; MAX_DELIVERED_FILE_BYTES],
            incompressible.take(MAX_DELIVERED_FILE_BYTES).collect(),
        ] {
            let message = seal_message(&batch, &file, &members).unwrap().unwrap();
            assert!(message.0.len() <= MAX_MESSAGE_BYTES);
            assert_eq!(open_message(&batch, &message, &keys), Ok(file));
            assert!(open_message(&batch, &message, &keys[2..]).is_err());
            for other in [
                Batch { chain_id: Hash::ZERO, ..batch.clone() },
                consortium.build_batch(2, "a", &[(1, 5)]),
                consortium.build_batch(0, "b", &[(1, 5)]),
            ] {
                assert!(open_message(&other, &message, &keys).is_err());
            }
        }
        assert_eq!(seal_message(&consortium.build_batch(0, "a", &[(9, 5)]), b"", &members), Ok(None));
    }

    #[test]
    fn file_of_a_faulty_sender_is_unreadable() {
        let consortium = TestConsortium::new(4, 1);
        let (batch, key) = (consortium.build_batch(0, "a", &[(1, 5)]), &consortium.secrets[1].access_key);
        let compress_zeros = |length| compress_to_vec(&vec![0; length], 6);
        let seal_bytes = |bytes: &[u8]| encrypt_bytes(&batch, bytes, key.get_public_key()).unwrap();
        for message in [
            SealedMessage(Vec::new()),
            SealedMessage(vec![0; 48]),
            seal_bytes(&[255; 9]),
            seal_bytes(&compress_zeros(100)[..3]),
            seal_bytes(&compress_zeros(MAX_DELIVERED_FILE_BYTES + 1)),
            seal_bytes(&compress_zeros(32 << 20)),
        ] {
            assert!(open_message(&batch, &message, std::slice::from_ref(key)).is_err());
        }
    }
}
