//! Why a ceremony cannot go on, and whose doing that is.

use shardproof_digest::Digest;

/// Why a step of a ceremony failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file could not be read or written, or the request makes no sense.
    #[error(transparent)]
    Input(#[from] shardproof_circuit::Error),
    /// The files must not be trusted.
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

/// With this crate's [`Error`].
pub type Result<T> = std::result::Result<T, Error>;

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Input(error.into())
    }
}

pub(crate) fn malformed(reason: impl ToString) -> shardproof_circuit::Error {
    shardproof_circuit::Error::Malformed(reason.to_string())
}

/// The files could be read, and must not be trusted.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum Rejection {
    /// Contributions count from 1. The name is only what the file says: the hash identifies it.
    #[error("contribution {number} (by {name:?}, hash {hash}) is rejected: {flaw}")]
    Contribution { number: usize, name: String, hash: Digest, flaw: Flaw },
    #[error("the ceremony's first file is rejected: {0}")]
    Start(Flaw),
    #[error("the setup is not this ceremony's: {0}")]
    Setup(Flaw),
    #[error("contribution {number} (by {name:?}) of the earlier file is not in the later one")]
    Dropped { number: usize, name: String },
    #[error("the earlier file is for 2^{from} gates and the later one for 2^{to}")]
    Resized { from: u8, to: u8 },
    #[error("no contribution in the chain has the hash {0}")]
    Missing(Digest),
    #[error("nobody has contributed, so everybody knows the secrets")]
    NoContribution,
}

/// What is wrong with one contribution or file.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum Flaw {
    #[error("its record is malformed")]
    Record,
    #[error("it sets a secret to zero")]
    ZeroSecret,
    #[error("its proof of knowledge fails, so it is forged, altered or from another chain")]
    Knowledge,
    #[error("its table is not the one that it vouched for, so somebody replaced the table")]
    OtherTable,
    #[error("{0}")]
    Unreadable(String),
    #[error("its points in G2 are others")]
    OtherSecrets,
    #[error("its first point is not the generator")]
    Generator,
    #[error("its points do not match the secret of variable {0}")]
    Points(usize),
    #[error("level {0} is not the pairwise sums of the level above")]
    Sums(u8),
}

/// Tells a flaw in a file's content from a failure to read the disk.
pub(crate) fn flaw_of(checked: std::result::Result<(), Stop>) -> Result<Option<Flaw>> {
    use shardproof_circuit::Error::{Io, Malformed};
    match checked {
        Ok(()) => Ok(None),
        Err(Stop::Flaw(flaw)) => Ok(Some(flaw)),
        Err(Stop::Read(Malformed(reason))) => Ok(Some(Flaw::Unreadable(reason))),
        Err(Stop::Read(Io(error))) => Err(error.into()),
    }
}

/// What ends a check of points, before it is known whom to name.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Stop {
    #[error(transparent)]
    Flaw(#[from] Flaw),
    #[error(transparent)]
    Read(#[from] shardproof_circuit::Error),
}
