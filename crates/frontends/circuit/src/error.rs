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

macro_rules! malformed {
    ($($reason:tt)+) => { $crate::Error::Malformed(format!($($reason)+)) };
}

macro_rules! ensure {
    ($holds:expr, $($reason:tt)+) => {
        if !$holds {
            return Err($crate::error::malformed!($($reason)+));
        }
    };
}

pub(crate) use {ensure, malformed};
