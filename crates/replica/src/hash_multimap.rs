//! A map whose keys are a hash and a second part, for hashes that nearly always have one entry.

use std::collections::BTreeMap;

use indexmap::{IndexMap, map::Entry};
use meridel_types::Hash;

/// The usual lookup misses the cache twice, where a tree of many entries misses it at each level. Further
/// entries of a hash go to a tree, so that no client can cause a linear search. The order of iteration depends
/// only on the calls, as the simulator requires.
#[derive(Debug)]
pub(crate) struct HashMultimap<K, V> {
    first: IndexMap<Hash, (K, V), foldhash::fast::RandomState>,
    /// Only of hashes that are in `first`. Each second part is `Some`, so that `None` bounds a range.
    others: BTreeMap<(Hash, Option<K>), V>,
}

impl<K, V> Default for HashMultimap<K, V> {
    fn default() -> Self {
        Self { first: IndexMap::default(), others: BTreeMap::new() }
    }
}

impl<K: Copy + Ord, V> HashMultimap<K, V> {
    pub fn get_count(&self) -> usize {
        self.first.len() + self.others.len()
    }

    /// Returns the second part of any key with `hash`.
    pub fn find_key(&self, hash: &Hash) -> Option<K> {
        self.first.get(hash).map(|(key, _)| *key)
    }

    pub fn get(&self, hash: &Hash, key: K) -> Option<&V> {
        let (first_key, value) = self.first.get(hash)?;
        if *first_key == key { Some(value) } else { self.others.get(&(*hash, Some(key))) }
    }

    pub fn get_mut(&mut self, hash: &Hash, key: K) -> Option<&mut V> {
        let (first_key, value) = self.first.get_mut(hash)?;
        if *first_key == key { Some(value) } else { self.others.get_mut(&(*hash, Some(key))) }
    }

    pub fn insert(&mut self, hash: Hash, key: K, value: V) {
        match self.first.entry(hash) {
            Entry::Occupied(entry) if entry.get().0 != key => {
                _ = self.others.insert((hash, Some(key)), value)
            }
            entry => _ = entry.insert_entry((key, value)),
        }
    }

    pub fn remove(&mut self, hash: &Hash, key: K) -> Option<V> {
        let Entry::Occupied(mut entry) = self.first.entry(*hash) else { return None };
        if entry.get().0 != key {
            return self.others.remove(&(*hash, Some(key)));
        }
        let next_key = list_others(&self.others, *hash, None).next().map(|(key, _)| key);
        let next = next_key.and_then(|key| Some((key, self.others.remove(&(*hash, Some(key)))?)));
        Some(if let Some(next) = next { entry.insert(next).1 } else { entry.swap_remove().1 })
    }

    /// Returns the second parts of the keys with `hash` that are at least `min_key`, while they are at most `max_key`.
    pub fn list_keys(&self, hash: &Hash, min_key: K, max_key: K) -> impl Iterator<Item = K> {
        let first = self.find_key(hash).filter(|key| (min_key..=max_key).contains(key));
        let others = list_others(&self.others, *hash, Some(min_key)).map(|(key, _)| key);
        first.into_iter().chain(others.take_while(move |key| *key <= max_key))
    }

    /// Skips the entries of the first `start_index` hashes, and returns each entry with the index of its hash.
    pub fn list_entries(&self, start_index: usize) -> impl Iterator<Item = (usize, Hash, K, &V)> {
        let hashes = std::iter::zip(start_index.., self.first.get_range(start_index..).into_iter().flatten());
        hashes.flat_map(|(index, (hash, (key, value)))| {
            let entries = std::iter::once((*key, value)).chain(list_others(&self.others, *hash, None));
            entries.map(move |(key, value)| (index, *hash, key, value))
        })
    }
}

fn list_others<K: Copy + Ord, V>(
    others: &BTreeMap<(Hash, Option<K>), V>,
    hash: Hash,
    min_key: Option<K>,
) -> impl Iterator<Item = (K, &V)> {
    let later = others.range((hash, min_key)..);
    later.map_while(move |((other_hash, key), value)| Some((key.filter(|_| *other_hash == hash)?, value)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_multimap_equals_an_ordered_map() {
        let (mut map, mut expected) = (HashMultimap::default(), BTreeMap::new());
        for step in 0..2_000_u32 {
            let [hash, key, action, ..] = Hash::digest_value("", &step).0;
            let (hash, key) = (Hash([hash % 5; 32]), key % 4);
            if action % 2 == 0 {
                map.insert(hash, key, step);
                expected.insert((hash, key), step);
            } else {
                assert_eq!(map.remove(&hash, key), expected.remove(&(hash, key)));
            }
            let listed = map.list_entries(0).map(|(_, hash, key, value)| ((hash, key), *value));
            assert_eq!((map.get_count(), BTreeMap::from_iter(listed)), (expected.len(), expected.clone()));
            let mut keys = Vec::from_iter(map.list_keys(&hash, 1, 2));
            keys.sort();
            assert_eq!(keys, Vec::from_iter(expected.range((hash, 1)..=(hash, 2)).map(|((_, key), _)| *key)));
            assert_eq!(map.get(&hash, 3), expected.get(&(hash, 3)));
            assert_eq!(map.find_key(&hash).is_some(), expected.range((hash, 0)..=(hash, 3)).count() > 0);
        }
    }
}
