//! Bank identifiers, currencies, dates and UETRs.

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Error, ErrorCode};

pub const DAY_MS: u64 = 86_400_000;

#[cold]
fn convert_to_io_error(error: Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.message)
}

fn write_ascii(bytes: &[u8], formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
    formatter.pad(std::str::from_utf8(bytes).map_err(|_| fmt::Error)?)
}

/// A canonical BIC: 8 upper-case letters or digits, or 11 if the branch is not `XXX`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct BankId([u8; 11]);

// The derived implementations call `memcmp` and hash a slice, several times for each batch.
impl Ord for BankId {
    #[inline]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        self.to_integers().cmp(&other.to_integers())
    }
}

impl PartialOrd for BankId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl std::hash::Hash for BankId {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.to_integers().hash(state);
    }
}

impl BankId {
    /// Returns integers that are ordered like the text.
    #[inline]
    fn to_integers(self) -> (u64, u32) {
        let [institution @ .., first, second, third] = self.0;
        (u64::from_be_bytes(institution), u32::from_be_bytes([0, first, second, third]))
    }

    /// Has no branch for each byte, since letters and digits alternate unpredictably.
    #[inline]
    fn is_canonical(text: &[u8]) -> bool {
        let has_valid_length = text.len() == 8 || (text.len() == 11 && !text.ends_with(b"XXX"));
        let is_allowed = |byte: &u8| byte.is_ascii_uppercase() | byte.is_ascii_digit();
        has_valid_length && text.iter().fold(true, |are_allowed, byte| are_allowed & is_allowed(byte))
    }

    #[cold]
    fn build_error() -> Error {
        ErrorCode::Malformed
            .with("a bank identifier must be an upper-case BIC8, or a BIC11 that does not end in XXX")
    }

    fn from_ascii(text: &[u8]) -> Result<Self, Error> {
        if !Self::is_canonical(text) {
            return Err(Self::build_error());
        }
        let mut bytes = [0; 11];
        bytes[..text.len()].copy_from_slice(text);
        Ok(Self(bytes))
    }

    /// Parses a BIC as people write it: in any letter case, with or without `XXX`.
    pub fn normalize(text: &str) -> Result<Self, Error> {
        let text = text.trim().to_ascii_uppercase();
        let without_branch = text.strip_suffix("XXX").filter(|_| text.len() == 11);
        without_branch.unwrap_or(&text).parse()
    }

    /// Returns the identifier of a local cluster's bank: `B001ZZT0` for index 0.
    pub fn from_devnet_index(index: usize) -> Self {
        let number = index + 1;
        let letter = char::from(b'B' + (number / 1000 % 25) as u8);
        let text = format!("{letter}{:03}ZZT0", number % 1000);
        text.parse().expect("the format yields 8 valid characters")
    }

    /// Returns an index below `count`, or 0, by which banks spread evenly over a list.
    pub fn select_index(&self, count: usize) -> usize {
        let [first, second, ..] = crate::Hash::digest_parts(&[self.as_bytes()]).0;
        usize::from(u16::from_le_bytes([first, second])) % count.max(1)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0[..if self.0[8] == 0 { 8 } else { 11 }]
    }
}

impl FromStr for BankId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        Self::from_ascii(text.as_bytes())
    }
}

impl fmt::Display for BankId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_ascii(self.as_bytes(), formatter)
    }
}

impl BorshSerialize for BankId {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.as_bytes().len() as u8])?;
        writer.write_all(self.as_bytes())
    }
}

impl BorshDeserialize for BankId {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut buffer = [0; 11];
        let length = usize::from(u8::deserialize_reader(reader)?);
        // With a constant length, the copy and the check need no call and no loop.
        let mut read_text =
            |length| reader.read_exact(&mut buffer[..length]).map(|()| Self::is_canonical(&buffer[..length]));
        let is_canonical = match length {
            8 => read_text(8)?,
            11 => read_text(11)?,
            _ => false,
        };
        if is_canonical { Ok(Self(buffer)) } else { Err(convert_to_io_error(Self::build_error())) }
    }
}

/// A currency code of three upper-case letters.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash, BorshSerialize)]
pub struct Currency([u8; 3]);

impl Currency {
    #[inline]
    fn from_ascii(text: &[u8]) -> Result<Self, Error> {
        match <[u8; 3]>::try_from(text) {
            Ok(code) if code.iter().all(u8::is_ascii_uppercase) => Ok(Self(code)),
            _ => Err(ErrorCode::Malformed.with("a currency must be three upper-case letters")),
        }
    }
}

impl FromStr for Currency {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        Self::from_ascii(text.as_bytes())
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_ascii(&self.0, formatter)
    }
}

impl BorshDeserialize for Currency {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::from_ascii(&<[u8; 3]>::deserialize_reader(reader)?).map_err(convert_to_io_error)
    }
}

/// A UTC calendar date, as days since 1970-01-01. The last one is in the year 2149.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash, BorshSerialize, BorshDeserialize)]
pub struct Date(pub u16);

const FIRST_DATE: jiff::civil::Date = jiff::civil::date(1970, 1, 1);

impl Date {
    /// Returns the ledger times at which a batch with this date can be ordered: from the day before it to five days after it.
    pub fn get_window_ms(self) -> std::ops::Range<u64> {
        self.get_start_ms().saturating_sub(DAY_MS)..self.get_start_ms() + 6 * DAY_MS
    }

    pub fn from_unix_ms(time_ms: u64) -> Self {
        Self(u16::try_from(time_ms / DAY_MS).unwrap_or(u16::MAX))
    }

    pub fn get_start_ms(self) -> u64 {
        u64::from(self.0) * DAY_MS
    }
}

impl FromStr for Date {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let date = text.parse::<jiff::civil::Date>().ok().filter(|date| date.to_string() == text);
        let day_count = date.and_then(|date| u16::try_from((date - FIRST_DATE).get_days()).ok());
        day_count.map(Self).ok_or_else(|| {
            ErrorCode::Malformed.with("a date must be YYYY-MM-DD, from 1970-01-01 to 2149-06-06")
        })
    }
}

impl fmt::Display for Date {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (FIRST_DATE + jiff::Span::new().days(self.0)).fmt(formatter)
    }
}

/// A unique end-to-end transaction reference. Its text form is a lower-case UUID with hyphens.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash, BorshSerialize, BorshDeserialize)]
pub struct Uetr(pub [u8; 16]);

impl Uetr {
    /// The UUID version for custom layouts. A bank's own UETRs have version 4.
    const DERIVED_VERSION: u8 = 8;

    /// Returns a derived UETR, which the gateway gives to a transfer with other identifiers.
    pub fn from_digest(mut bytes: [u8; 16]) -> Self {
        bytes[6] = Self::DERIVED_VERSION << 4 | bytes[6] & 0x0f;
        bytes[8] = 0x80 | bytes[8] & 0x3f;
        Self(bytes)
    }

    pub fn is_derived(&self) -> bool {
        self.0[6] >> 4 == Self::DERIVED_VERSION
    }
}

impl FromStr for Uetr {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let is_canonical = |uuid: &uuid::Uuid| uuid.hyphenated().encode_lower(&mut [0; 36]) == text;
        let uuid = uuid::Uuid::try_parse(text).ok().filter(is_canonical);
        uuid.map(|uuid| Self(uuid.into_bytes()))
            .ok_or_else(|| ErrorCode::Malformed.with("a UETR must be a lower-case UUID with hyphens"))
    }
}

impl fmt::Display for Uetr {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        uuid::Uuid::from_bytes(self.0).fmt(formatter)
    }
}

derive_text_form!(BankId);
derive_text_form!(Currency);
derive_text_form!(Date);
derive_text_form!(Uetr);

define_bytes!(
    /// Covers a transfer's transaction id, creditor, currency and amount.
    TransactionDigest,
    16
);

define_bytes!(
    /// 128 random bits that make an answer fresh.
    Nonce,
    16
);

impl Nonce {
    pub fn generate() -> Self {
        Self(rand::random())
    }
}
