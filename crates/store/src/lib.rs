//! The coordinator's durable state, behind two narrow seams.
//!
//! [`Metadata`] elects a leader and keeps small records, which only the leader's [`Term`] can
//! change. [`Blobs`] keeps large byte strings, each written once. [`StoreConfig`] opens both:
//! embedded in a folder, or on etcd and S3.

mod blobs;
mod config;
mod error;
mod members;
mod metadata;

pub use blobs::{Blobs, part_key};
pub use config::{Secret, StoreConfig};
pub use error::Error;
pub use metadata::{MAX_COMMIT_BYTES, MAX_WRITES, Metadata, Term, Write};
