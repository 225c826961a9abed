//! A set of small integers that is cheap to copy and to hash.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct IdSet([u64; 8]);

impl IdSet {
    pub const CAPACITY: usize = 512;

    pub fn with(mut self, id: usize) -> Self {
        self.0[id / 64] |= 1 << (id % 64);
        self
    }

    pub fn without(mut self, id: usize) -> Self {
        self.0[id / 64] &= !(1 << (id % 64));
        self
    }

    pub fn contains(&self, id: usize) -> bool {
        self.0[id / 64] >> (id % 64) & 1 == 1
    }

    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }

    pub fn intersection(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & other.0[index]))
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        self.0.into_iter().enumerate().flat_map(|(index, word)| {
            let suffixes = std::iter::successors(Some(word), |word| Some(word & word.wrapping_sub(1)));
            suffixes
                .take_while(|word| *word != 0)
                .map(move |word| 64 * index + word.trailing_zeros() as usize)
        })
    }
}

impl FromIterator<usize> for IdSet {
    fn from_iter<I: IntoIterator<Item = usize>>(ids: I) -> Self {
        ids.into_iter().fold(Self::default(), Self::with)
    }
}
