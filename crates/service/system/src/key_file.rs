//! Identities that are drawn at random, and kept in files.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use shardproof_protocol::Identity;

/// Why a file gave no key.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error(
        "there is no key at {0}; check the path, or make one with `shardproof identity --create`"
    )]
    /// There is no such file.
    Missing(PathBuf),
    /// The file holds no key.
    #[error("{0} is not a secp256k1 key in 64 hexadecimal digits")]
    Malformed(PathBuf),
    /// The file cannot be read or written.
    #[error("cannot use the key {0}")]
    Unusable(PathBuf, #[source] io::Error),
}

/// What an [`Identity`] needs of its machine.
pub trait KeyFile: Sized {
    /// A new key, from the operating system's randomness.
    fn generate() -> Self;

    /// Reads a private key written in hexadecimal, as Ethereum wallets export it.
    fn load(path: impl AsRef<Path>) -> Result<Self, KeyError>;

    /// Like [`Self::load`], but first makes a key that only its owner can read if there is none.
    /// Not for a key that others know already: a mistyped path would replace it unnoticed.
    fn load_or_create(path: impl AsRef<Path>) -> Result<Self, KeyError> {
        let path = path.as_ref();
        create_if_missing(path).map_err(|error| KeyError::Unusable(path.into(), error))?;
        Self::load(path)
    }
}

impl KeyFile for Identity {
    fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    fn load(path: impl AsRef<Path>) -> Result<Self, KeyError> {
        let path = path.as_ref();
        let text = fs::read_to_string(path).map_err(|error| match error.kind() {
            ErrorKind::NotFound => KeyError::Missing(path.into()),
            _ => KeyError::Unusable(path.into(), error),
        })?;
        let bytes = hex::FromHex::from_hex(text.trim().trim_start_matches("0x"));
        bytes.ok().and_then(Self::from_secret).ok_or_else(|| KeyError::Malformed(path.into()))
    }
}

fn create_if_missing(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let (false, Some(folder)) = (path.try_exists()?, path.parent()) else { return Ok(()) };
    fs::create_dir_all(folder)?;
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    let mut secrets = std::iter::repeat_with(rand::random::<[u8; 32]>);
    let secret = secrets.find(|&bytes| Identity::from_secret(bytes).is_some());
    writeln!(file, "{}", hex::encode(secret.expect("nearly all bytes are a key")))?;
    file.as_file().sync_all()?;
    match file.persist_noclobber(&path).map_err(io::Error::from) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => fs::File::open(folder)?.sync_all(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_are_ethereums() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("identity");
        fs::write(&path, format!("0x{:064x}\n", 1)).unwrap();
        let address = Identity::load_or_create(&path).unwrap().address();
        assert_eq!(address.to_string(), "0x7e5f4552091a69125d5dfcb7b8c2659029395bdf");
    }

    #[test]
    fn a_key_is_made_once_and_a_damaged_one_is_not_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("new/identity");
        let first = Identity::load_or_create(&path).unwrap();
        assert_eq!(Identity::load_or_create(&path).unwrap().address(), first.address());
        fs::write(&path, "0123").unwrap();
        assert!(Identity::load_or_create(&path).is_err());
    }
}
