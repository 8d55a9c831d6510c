//! Files for readers that take a path, and a way past their checksums.

use tempfile::NamedTempFile;

/// A temporary file with these contents.
pub fn file_of(bytes: &[u8]) -> NamedTempFile {
    let file = NamedTempFile::new().expect("there is a temporary folder");
    std::fs::write(&file, bytes).expect("it has room");
    file
}

/// A block file with its checksums put right where that can be done, as an attacker would.
pub fn resealed(bytes: &[u8]) -> NamedTempFile {
    file_of(reseal(bytes).as_deref().unwrap_or(bytes))
}

fn reseal(bytes: &[u8]) -> Option<Vec<u8>> {
    let (prefix, rest) = bytes.split_first_chunk::<12>()?;
    let (rest, length) = rest.split_last_chunk::<32>()?.0.split_last_chunk()?;
    let (blocks, index) = rest.split_at(rest.len().checked_sub(usize::from_le_bytes(*length))?);
    let (mut entries, header) = postcard::take_from_bytes::<Vec<(u32, [u8; 32])>>(index).ok()?;
    let (last, mut unread) = (entries.len().checked_sub(1)?, blocks);
    for (number, (length, digest)) in entries.iter_mut().enumerate() {
        if number == last {
            *length = unread.len() as u32;
        }
        *digest = blake3::hash(unread.split_off(..*length as usize)?).into();
    }
    let index = [&postcard::to_stdvec(&entries).ok()?, header].concat();
    let seal = blake3::hash(&[prefix, &index[..]].concat());
    Some([prefix, blocks, &index, &index.len().to_le_bytes(), seal.as_bytes()].concat())
}
