//! Decodes the lists whose elements are far larger in memory than in their encoding. A limit that is
//! checked after decoding would let a small message allocate many times its size.

use std::{fmt, io, marker::PhantomData};

use borsh::BorshDeserialize;
use serde::{Deserialize, Deserializer, de};

fn describe_excess(max_length: usize) -> String {
    format!("a list exceeds its limit of {max_length} elements")
}

/// For `#[borsh(deserialize_with)]`.
pub(crate) fn read_list<const MAX_LENGTH: usize, T: BorshDeserialize, R: io::Read>(
    reader: &mut R,
) -> io::Result<Vec<T>> {
    let length = u32::deserialize_reader(reader)?;
    if length as usize > MAX_LENGTH {
        return Err(io::Error::new(io::ErrorKind::InvalidData, describe_excess(MAX_LENGTH)));
    }
    (0..length).map(|_| T::deserialize_reader(reader)).collect()
}

/// For `#[serde(deserialize_with)]`.
pub(crate) fn parse_list<'de, const MAX_LENGTH: usize, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    deserializer.deserialize_seq(ListVisitor::<MAX_LENGTH, T>(PhantomData))
}

struct ListVisitor<const MAX_LENGTH: usize, T>(PhantomData<T>);

impl<'de, const MAX_LENGTH: usize, T: Deserialize<'de>> de::Visitor<'de> for ListVisitor<MAX_LENGTH, T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a list")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let mut elements = Vec::new();
        while let Some(element) = sequence.next_element()? {
            if elements.len() == MAX_LENGTH {
                return Err(de::Error::custom(describe_excess(MAX_LENGTH)));
            }
            elements.push(element);
        }
        Ok(elements)
    }
}
