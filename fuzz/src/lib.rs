//! The checks and the test ledgers that the fuzz targets share.

#[path = "../../crates/types/tests/common/mod.rs"]
pub mod common;

use std::{fmt::Debug, sync::LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use common::{SCHEMES, TestLedger};
use meridel_types::{BankId, Nonce, ReadQuery, decode, encode};
use serde::{Serialize, de::DeserializeOwned};

pub static LEDGERS: LazyLock<[TestLedger; 2]> = LazyLock::new(|| SCHEMES.map(TestLedger::new));

pub fn build_query() -> ReadQuery {
    ReadQuery { nonce: Nonce([7; 16]), bank: Some(BankId::from_devnet_index(3)), include_members: true, include_queue: true }
}

/// Decodes `bytes`, and asserts that they are the value's only binary form.
pub fn decode_canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    decode(bytes).ok().inspect(|value| assert_eq!(encode(value), bytes))
}

/// Asserts that both forms of `value`, if there is one, decode to it.
pub fn check_round_trips<T>(value: Option<T>)
where
    T: BorshSerialize + BorshDeserialize + Serialize + DeserializeOwned + PartialEq + Debug,
{
    let Some(value) = value else { return };
    let from_json: T = serde_json::from_slice(&serde_json::to_vec(&value).unwrap()).unwrap();
    assert_eq!(from_json, value);
    assert_eq!(decode::<T>(&encode(&from_json)).unwrap(), value);
}
