//! A leaf of the account tree: a member's accounts, and what restricts their use.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BankId, Currency, Hash, encode, merkle};

/// Precedes the controls of a restricted member. The encoding of a `BankId` starts with 8 or 11.
const CONTROLS_MARKER: u8 = 0;
/// Precedes the hash of a queue, which comes before the controls.
const QUEUE_MARKER: u8 = 1;

define_formats! {
    #[derive(Copy)]
    pub struct Account {
        pub currency: Currency,
        pub balance: i64,
        pub credit_limit: u64,
    }

    /// The two states are independent.
    #[derive(Copy, Default)]
    pub struct Controls {
        /// The position of the motion with which the bank has frozen its debits.
        pub freeze_position: Option<u64>,
        pub is_suspended: bool,
    }
}

/// Both forms leave out an empty queue and the controls of an unrestricted member, which thus has one leaf under all rules.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BankAccounts {
    pub bank: BankId,
    pub accounts: Vec<Account>,
    #[serde(default, skip_serializing_if = "Controls::is_unrestricted")]
    pub controls: Controls,
    /// Covers the member's waiting transfers, if it has any. See [`crate::compute_queue_hash`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub queue_hash: Option<Hash>,
}

impl Controls {
    pub fn is_frozen(&self) -> bool {
        self.freeze_position.is_some()
    }

    pub fn is_unrestricted(&self) -> bool {
        *self == Self::default()
    }
}

impl BankAccounts {
    pub fn new(bank: BankId, accounts: Vec<Account>) -> Self {
        Self { bank, accounts, controls: Controls::default(), queue_hash: None }
    }

    pub fn compute_leaf_hash(&self) -> Hash {
        merkle::hash_leaf(&encode(self))
    }
}

impl BorshSerialize for BankAccounts {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(queue_hash) = self.queue_hash {
            BorshSerialize::serialize(&(QUEUE_MARKER, queue_hash), writer)?;
        }
        if !self.controls.is_unrestricted() {
            BorshSerialize::serialize(&(CONTROLS_MARKER, self.controls), writer)?;
        }
        BorshSerialize::serialize(&(self.bank, &self.accounts), writer)
    }
}

impl BorshDeserialize for BankAccounts {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (queue_hash, first_byte) = match u8::deserialize_reader(reader)? {
            QUEUE_MARKER => (Some(Hash::deserialize_reader(reader)?), u8::deserialize_reader(reader)?),
            first_byte => (None, first_byte),
        };
        if first_byte != CONTROLS_MARKER {
            let bank = BankId::deserialize_reader(&mut [first_byte].chain(&mut *reader))?;
            return Ok(Self { queue_hash, ..Self::new(bank, Vec::deserialize_reader(reader)?) });
        }
        let (controls, bank, accounts) = <(Controls, _, _)>::deserialize_reader(reader)?;
        if controls.is_unrestricted() {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "controls that restrict nothing must be left out",
            ));
        }
        Ok(Self { bank, accounts, controls, queue_hash })
    }
}
