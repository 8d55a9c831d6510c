//! Sessions as gRPC over TLS.

mod link;
mod orders;
mod reports;
mod seek;

use rustls::ConnectionCommon;
use shardproof_digest::Digest;
use tonic::Status;
use tonic::metadata::{MetadataMap, MetadataValue};

pub use self::link::{RangeLink, split_voucher};
use crate::{Binding, Id, Incompatible, Login, VERSION_HEADER, WORKER_PROTOCOL};

/// Generated from `proto/gateway.proto`.
#[allow(missing_docs, reason = "that file documents it")]
#[allow(clippy::large_enum_variant, reason = "the large variant is the usual one")]
pub mod pb {
    tonic::include_proto!("shardproof.v1");
}

/// The largest message to a worker.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// The largest message from a worker: a signed answer with a point for every column.
pub const MAX_REPORT_BYTES: usize = 64 * shardproof_relation::limits::MAX_COLUMNS + (1 << 10);
/// The most keys, and the most chunks, that one message lists. Such a message is within the limit.
pub const MAX_LISTED: usize = 1 << 11;
/// The name by which TLS agrees on HTTP/2.
pub const ALPN: &[u8] = b"h2";
/// A source whose URL begins so has a voucher, which any coordinator honours.
pub const VOUCHER_PREFIX: &str = "voucher:";

/// Names the cell of a call for notes that follows no session.
pub const CELL_HEADER: &str = "shardproof-cell";

/// A session's call has one for each cell that the worker has served, as `CELL:TOKEN`.
pub const SEEN_HEADER: &str = "shardproof-seen-mark";
/// The most of those in one call.
pub const MAX_SEEN: usize = 8;

/// A header, and not a first message, so that a stranger is refused before any body is read.
const LOGIN_HEADER: &str = "shardproof-login-bin";

impl pb::Cursor {
    /// The most runs that `awaited` names.
    pub const MOST_AWAITED: usize = 100;

    /// How it names this one.
    pub fn name(Id([a, b, c, d, ..]): Id) -> u32 {
        u32::from_be_bytes([a, b, c, d])
    }
}

impl Binding {
    /// The `tls-exporter` channel binding of RFC 9266.
    pub fn of<Side>(connection: &ConnectionCommon<Side>) -> Result<Self, rustls::Error> {
        connection.export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None).map(Self)
    }
}

impl Login {
    /// A call that carries this login, and our version.
    pub fn call<T>(&self, message: T) -> tonic::Request<T> {
        let json = serde_json::json!(self).to_string();
        let mut call = tonic::Request::new(message);
        call.metadata_mut().insert_bin(LOGIN_HEADER, MetadataValue::from_bytes(json.as_bytes()));
        call.metadata_mut().insert(VERSION_HEADER, WORKER_PROTOCOL.version.into());
        call
    }

    /// `None` if there is no login, or it cannot be read.
    pub fn from_headers(headers: &MetadataMap) -> Option<Self> {
        serde_json::from_slice(&headers.get_bin(LOGIN_HEADER)?.to_bytes().ok()?).ok()
    }
}

/// Refuses a worker of another version.
pub fn check_version(headers: &MetadataMap) -> Result<(), Status> {
    let version = headers.get(VERSION_HEADER).map(MetadataValue::as_encoded_bytes);
    Ok(WORKER_PROTOCOL.check_caller("this worker", version)?)
}

/// A code at which workers of every version log the reason, and slow their redialling.
impl From<Incompatible> for Status {
    fn from(why: Incompatible) -> Self {
        Self::aborted(why.to_string())
    }
}

impl pb::Wanted {
    /// A slice is wanted for a run, and a key for none.
    pub fn new(digest: Digest, run: Option<Id>) -> Self {
        let run = run.map(|run| run.0.into()).unwrap_or_default();
        Self { digest: digest.0.into(), run, voucher: String::new() }
    }

    /// Refuses any other lengths.
    pub fn into_parts(self) -> Result<(Digest, Option<Id>), Status> {
        let run = (!self.run.is_empty()).then(|| array(self.run).map(Id));
        Ok((digest(self.digest)?, run.transpose()?))
    }
}

fn array<const N: usize>(bytes: Vec<u8>) -> Result<[u8; N], Status> {
    bytes.try_into().map_err(|_| Status::invalid_argument(format!("expected {N} bytes")))
}

fn digest(bytes: Vec<u8>) -> Result<Digest, Status> {
    array(bytes).map(Digest)
}

fn out_of_turn() -> Status {
    Status::invalid_argument("a message is unknown, incomplete or out of turn")
}

const _: () = assert!(crate::Recall::PIECE_BYTES + (1 << 10) <= MAX_REPORT_BYTES);
