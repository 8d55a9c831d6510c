//! A cache whose entries have sizes, in the order of their last use.

use std::hash::Hash;

use lru::LruCache;

pub(super) struct Weighed<K, V> {
    entries: LruCache<K, (u64, V)>,
    bytes: u64,
}

impl<K: Copy + Eq + Hash, V> Weighed<K, V> {
    pub fn new() -> Self {
        Self { entries: LruCache::unbounded(), bytes: 0 }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn contains(&self, key: &K) -> bool {
        self.entries.contains(key)
    }

    pub fn peek(&self, key: &K) -> Option<&V> {
        self.entries.peek(key).map(|(_, value)| value)
    }

    /// Counts as a use.
    pub fn get(&mut self, key: &K) -> Option<&V> {
        self.entries.get(key).map(|(_, value)| value)
    }

    pub fn insert(&mut self, key: K, bytes: u64, value: V) {
        self.remove(&key);
        self.bytes += bytes;
        self.entries.put(key, (bytes, value));
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (bytes, value) = self.entries.pop(key)?;
        self.bytes -= bytes;
        Some(value)
    }

    /// The longest unused first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (K, &V)> {
        self.entries.iter().rev().map(|(key, (_, value))| (*key, value))
    }

    /// Removes the entries that match, and returns their keys.
    pub fn remove_if(&mut self, matches: impl Fn(K, &V) -> bool) -> Vec<K> {
        let found = self.iter().filter(|&(key, value)| matches(key, value));
        let keys: Vec<K> = found.map(|(key, _)| key).collect();
        keys.iter().for_each(|key| drop(self.remove(key)));
        keys
    }

    /// Removes the longest unused until the rest fit.
    pub fn shrink_to(&mut self, bytes: u64) {
        while self.bytes > bytes
            && let Some((_, (freed, _))) = self.entries.pop_lru()
        {
            self.bytes -= freed;
        }
    }
}
