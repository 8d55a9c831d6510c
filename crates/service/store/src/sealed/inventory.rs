//! A set of keys in a few bytes: the XOR of `checksum(key) ‖ key` over its members.
//!
//! Two inventories that differ by one key give that key, so a record that has vanished is named.

const CHECKSUM_BYTES: usize = 16;

/// Never ends in a zero.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Inventory(pub(super) Vec<u8>);

impl Inventory {
    /// Adds the key if it is absent, and removes it if it is present.
    pub(super) fn toggle(&mut self, key: &str) {
        let checksum = blake3::hash(key.as_bytes());
        let term = [&checksum.as_bytes()[..CHECKSUM_BYTES], key.as_bytes()].concat();
        self.0.resize(self.0.len().max(term.len()), 0);
        self.0.iter_mut().zip(term).for_each(|(sum, byte)| *sum ^= byte);
        while self.0.pop_if(|byte| *byte == 0).is_some() {}
    }

    pub(super) fn toggled<'a>(mut self, keys: impl IntoIterator<Item = &'a String>) -> Self {
        keys.into_iter().for_each(|key| self.toggle(key));
        self
    }

    /// Its keys, unless there are more than one.
    pub(super) fn keys(&self) -> Option<Vec<String>> {
        if self.0.is_empty() {
            return Some(Vec::new());
        }
        let keys = vec![String::from_utf8(self.0.get(CHECKSUM_BYTES..)?.to_vec()).ok()?];
        (Self::default().toggled(&keys) == *self).then_some(keys)
    }
}
