//! Why a program gave no circuit or no witness.

/// Messages do not name the file: the caller knows what the user calls it.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file could not be read or written.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// Its constraints could not be made into rows.
    #[error(transparent)]
    Circuit(#[from] shardproof_circuit::Error),
    /// A file is not what it should be, or the program has something that is not supported.
    #[error("{0}")]
    Malformed(String),
    /// The program rejects these values. This has Noir's message, and then the source's lines.
    #[error("{0}")]
    Failed(String),
}

/// With this crate's [`Error`].
pub type Result<T> = std::result::Result<T, Error>;

macro_rules! malformed {
    ($($reason:tt)+) => { $crate::Error::Malformed(format!($($reason)+)) };
}

macro_rules! ensure {
    ($holds:expr, $($reason:tt)+) => {
        $holds.then_some(()).ok_or_else(|| $crate::error::malformed!($($reason)+))?
    };
}

pub(crate) use {ensure, malformed};
