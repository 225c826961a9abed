//! A part of the state that blocks share, and that is hashed only after it has changed.

use std::{
    io,
    ops::Deref,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::Hash;

pub(crate) trait StatePart: Clone {
    fn compute_hash(&self) -> Hash;
}

/// The wrapper's encoding is that of `T`, so a peer cannot supply the hash.
#[derive(Clone, Debug, Default)]
pub(crate) struct Hashed<T>(Arc<(T, OnceLock<Hash>)>);

impl<T: StatePart> Hashed<T> {
    pub fn get_hash(&self) -> Hash {
        *self.0.1.get_or_init(|| self.0.0.compute_hash())
    }

    /// Copies the value if an earlier state shares it, which happens once in a block.
    pub fn edit_value(&mut self) -> &mut T {
        let (value, hash) = Arc::make_mut(&mut self.0);
        hash.take();
        value
    }
}

impl<T> Deref for Hashed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.0
    }
}

impl<T: PartialEq> PartialEq for Hashed<T> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl<T: Eq> Eq for Hashed<T> {}

impl<T: BorshSerialize> BorshSerialize for Hashed<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        T::serialize(self, writer)
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Hashed<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        T::deserialize_reader(reader).map(|value| Self(Arc::new((value, OnceLock::new()))))
    }
}
