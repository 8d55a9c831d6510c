//! How a pack of slices is known to be whole, by a reader that has only its key.
//!
//! A tenant's pack is named by its digest, as were all packs before format 10. A coordinator names a
//! pack before it fills it, so that one begins with a hash of its key and of the rest.

/// Where the slices begin, in a pack that begins with its check.
pub const BYTES: usize = blake3::OUT_LEN;

fn of(key: &str, rest: &[u8]) -> blake3::Hash {
    blake3::Hasher::new().update(key.as_bytes()).update(rest).finalize()
}

/// Fills in the first [`BYTES`] of a pack that will be stored under `key`.
pub fn write(key: &str, pack: &mut [u8]) {
    let (check, rest) = pack.split_at_mut(BYTES);
    check.copy_from_slice(of(key, rest).as_bytes());
}

/// Where the slices begin, unless the pack is damaged.
pub fn start(key: &str, pack: &[u8]) -> Option<usize> {
    match pack.split_at_checked(BYTES) {
        Some((check, rest)) if of(key, rest) == *check => Some(BYTES),
        _ => key.ends_with(&*blake3::hash(pack).to_hex()).then_some(0),
    }
}

#[test]
fn a_pack_of_either_kind_is_whole_only_under_its_own_key_and_with_every_byte() {
    let mut named_ahead = vec![7; 100];
    write("pack-1", &mut named_ahead);
    let by_digest = format!("pack-{}", blake3::hash(&[7; 100]));
    for (key, pack, at) in [("pack-1", named_ahead, BYTES), (&by_digest, vec![7; 100], 0)] {
        assert_eq!((start(key, &pack), start("pack-2", &pack)), (Some(at), None));
        for byte in 0..pack.len() {
            let mut flipped = pack.clone();
            flipped[byte] ^= 1;
            assert_eq!((start(key, &flipped), start(key, &pack[..byte])), (None, None));
        }
    }
}
