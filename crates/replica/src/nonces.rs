//! The replica's only source of randomness.

use meridel_types::{BankId, Hash, Nonce};

pub(crate) struct Nonces {
    seed: [u8; 32],
    count: u64,
}

impl Nonces {
    /// `seed` must be secret, and different at every start.
    pub fn new(seed: [u8; 32]) -> Self {
        Self { seed, count: 0 }
    }

    pub fn generate_nonce(&mut self) -> Nonce {
        self.count += 1;
        let hash = Hash::digest_value("meridel/nonce/1", &(self.seed, self.count));
        Nonce(std::array::from_fn(|index| hash.0[index]))
    }

    /// Returns one of `banks` at random, or `None` if it is empty.
    pub fn draw_bank(&mut self, banks: &[BankId]) -> Option<BankId> {
        let count = u128::try_from(banks.len()).ok().filter(|count| *count > 0)?;
        Some(banks[(u128::from_le_bytes(self.generate_nonce().0) % count) as usize])
    }
}
