//! The binary encoding, and the text form of fixed-size values.

use std::{fmt, marker::PhantomData, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Error, ErrorCode};

/// Returns the canonical binary encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    // Measuring first costs less than growing a block's buffer, or keeping an entry's spare capacity.
    let mut bytes = Vec::with_capacity(borsh::object_length(value).unwrap_or(0));
    value.serialize(&mut bytes).expect("encoding into memory fails only above 2^32 elements");
    bytes
}

/// Decodes exactly one value, and refuses trailing bytes.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Error> {
    borsh::from_slice(bytes)
        .map_err(|error| ErrorCode::Malformed.with(format!("invalid binary encoding: {error}")))
}

/// Parses lower-case hexadecimal only, so that each value has one text form.
pub fn parse_hex<const N: usize>(text: &str) -> Result<[u8; N], Error> {
    let mut bytes = [0; N];
    let is_lower_case = !text.bytes().any(|byte| byte.is_ascii_uppercase());
    if is_lower_case && hex::decode_to_slice(text, &mut bytes).is_ok() {
        return Ok(bytes);
    }
    Err(ErrorCode::Malformed.with(format!("expected {} lower-case hexadecimal digits", 2 * N)))
}

/// The JSON form of a byte string of any length: lower-case hexadecimal.
pub(crate) mod hex_text {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(bytes))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
        let text = String::deserialize(deserializer)?;
        let bytes = hex::decode(&text).ok().filter(|bytes| hex::encode(bytes) == text);
        bytes.ok_or_else(|| Error::custom("expected pairs of lower-case hexadecimal digits"))
    }
}

/// Parses a string where the deserializer has it. A copy would be three allocations for each transfer.
pub(crate) struct TextVisitor<T>(pub PhantomData<T>);

impl<T: FromStr<Err: fmt::Display>> serde::de::Visitor<'_> for TextVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string")
    }

    fn visit_str<E: serde::de::Error>(self, text: &str) -> Result<T, E> {
        text.parse().map_err(E::custom)
    }
}

/// Derives `Debug` and the JSON form from `Display` and `FromStr`.
macro_rules! derive_text_form {
    ($name:ident) => {
        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_str($crate::encoding::TextVisitor(std::marker::PhantomData))
            }
        }
    };
}

/// Defines a byte array whose text form is hexadecimal.
macro_rules! define_bytes {
    ($(#[$attribute:meta])* $name:ident, $length:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; $length]);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                let mut text = [0; 2 * $length];
                hex::encode_to_slice(self.0, &mut text).map_err(|_| std::fmt::Error)?;
                formatter.write_str(str::from_utf8(&text).map_err(|_| std::fmt::Error)?)
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::Error;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::parse_hex(text).map(Self)
            }
        }

        derive_text_form!($name);
    };
}

/// Gives each item the binary form and a JSON form that refuses unknown fields.
/// Enum tags are declaration indexes: append variants, and never reorder them.
macro_rules! define_formats {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[serde(deny_unknown_fields, rename_all = "snake_case")]
        $item
    )*};
}

/// Returns an `Error` with the given code and message unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $code:ident, $($message:tt)+) => {
        if !$condition {
            return Err($crate::ErrorCode::$code.with(format!($($message)+)));
        }
    };
}
