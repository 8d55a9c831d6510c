//! Why a call failed.

use std::{fmt::Display, path::Path};

use shardproof_protocol::api::{ApiError, ErrorCode};

/// Why a call did not succeed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The service answered, and refused.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// No answer came, so the call may or may not have taken effect.
    #[error("cannot reach the service: {0}")]
    Unreachable(String),
    /// A file or setting on this machine is at fault.
    #[error("{0}")]
    Input(String),
    /// The answer is not one of the API.
    #[error("the service's answer makes no sense: {0}")]
    Protocol(String),
}

impl Error {
    /// The service's own code, if it was the service that refused.
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api(error) => Some(error.code),
            _ => None,
        }
    }

    pub(crate) fn file(path: &Path, error: impl Display) -> Self {
        Self::Input(format!("{}: {error}", path.display()))
    }

    pub(crate) fn protocol(error: impl Display) -> Self {
        Self::Protocol(error.to_string())
    }
}

impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        // The URL's query is left out: that of a presigned URL is a credential.
        let origin = error.url().map(|url| url.origin().ascii_serialization());
        let error = error.without_url();
        let mut cause: &dyn std::error::Error = &error;
        while let Some(deeper) = cause.source() {
            cause = deeper;
        }
        Self::Unreachable(origin.map_or(cause.to_string(), |origin| format!("{origin}: {cause}")))
    }
}
