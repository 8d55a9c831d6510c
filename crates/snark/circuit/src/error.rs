//! Why a file could not be read or written.

use std::io;

use shardproof_relation::InvalidRelation;

/// Messages do not name the file: the caller knows what the user calls it.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file could not be read or written.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The input is at fault, and trying again will not help.
    #[error("{0}")]
    Malformed(String),
}

/// How the files begin that are most often given in place of another.
const KINDS: [(&[u8], &str); 12] = [
    (b"r1cs", "a .r1cs file"),
    (b"wtns", "a .wtns file"),
    (b"ptau", "a .ptau file"),
    (b"zkey", "a .zkey file of snarkjs"),
    (b"\0asm", "WebAssembly"),
    (b"{", "a JSON object"),
    (b"[", "a JSON array"),
    (b"<", "a web page: download the file again"),
    (b"\x1f\x8b", "compressed with gzip: unpack it"),
    (b"PK\x03\x04", "a zip archive: unpack it"),
    (b"vers", "a pointer of Git LFS: run `git lfs pull`"),
    (b"prag", "circom's source: compile it"),
];

impl Error {
    /// The `refusal` of a file with this `start`, which adds what the file seems to be instead.
    pub fn wrong_kind(refusal: impl std::fmt::Display, start: &[u8]) -> Self {
        Self::Malformed(match KINDS.iter().find(|(magic, _)| start.starts_with(magic)) {
            Some((_, kind)) => format!("{refusal}; it seems to be {kind}"),
            None if start.is_empty() => format!("{refusal}; it is empty"),
            None => refusal.to_string(),
        })
    }
}

/// With this crate's [`Error`].
pub type Result<T> = std::result::Result<T, Error>;

impl From<InvalidRelation> for Error {
    fn from(error: InvalidRelation) -> Self {
        Self::Malformed(error.to_string())
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        match error {
            Error::Io(error) => error,
            Error::Malformed(reason) => Self::new(io::ErrorKind::InvalidData, reason),
        }
    }
}

/// An [`Error::Malformed`], with the arguments of `format!`.
#[macro_export]
macro_rules! malformed {
    ($($reason:tt)+) => { $crate::Error::Malformed(format!($($reason)+)) };
}

/// Returns such an error unless the condition holds.
#[macro_export]
macro_rules! ensure {
    ($holds:expr, $($reason:tt)+) => {
        if !$holds {
            return Err($crate::malformed!($($reason)+));
        }
    };
}

pub(crate) use {ensure, malformed};
