//! What several of our programs ask of their machine: files that appear whole, and children.

mod command;
pub mod files;
mod key_file;
mod latest_mark;

pub use command::command;
pub use key_file::{KeyError, KeyFile};
pub use latest_mark::{LatestMark, MARK_HEADER, SERVICE_HEADER};
