//! Harm done to records and blobs behind the service's back. It knows no format, only bytes.

mod lone;
mod meddler;
mod raw;

use std::collections::BTreeMap;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::{fmt, fs, io};

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

pub use lone::Lone;
pub use meddler::{Meddler, Meddling};
pub use raw::RawStores;

/// Where some bytes are stored.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Place {
    /// A key of the metadata store.
    Record(String),
    /// A key of the blob store.
    Blob(String),
}

/// What each place is to hold, if anything.
pub type Changes = BTreeMap<Place, Option<Vec<u8>>>;

impl Place {
    /// As the service calls it.
    pub fn key(&self) -> &str {
        let (Self::Record(name) | Self::Blob(name)) = self;
        name
    }

    /// The key that all copies of one record share.
    pub fn subject(&self) -> String {
        self.key().trim_end_matches(".copy").replacen("copy/", "", 1)
    }

    /// Whether a message names it, or what it is a copy of.
    pub fn is_named_in(&self, words: &str) -> bool {
        words.contains(self.key()) || words.contains(&self.subject())
    }

    /// The key with a star for each tenant, number and hash in it, such as `archive/job/*/*`.
    pub fn kind(&self, tenants: &[&str]) -> String {
        let word = |word: &str| {
            let is_number = word
                .trim_start_matches("0x")
                .trim_start_matches('v')
                .bytes()
                .all(|b| b.is_ascii_hexdigit());
            if is_number || tenants.contains(&word) { "*" } else { word }.to_owned()
        };
        let segment = |segment: &str| segment.split('-').map(word).collect::<Vec<_>>().join("-");
        let (stem, ending) = self.key().split_at(self.key().find('.').unwrap_or(self.key().len()));
        stem.split('/').map(segment).collect::<Vec<_>>().join("/") + ending
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.key())
    }
}

/// Makes a file give an error to whoever opens it, as on a bad disk, until another takes its place.
pub fn make_unreadable(file: &Path) -> io::Result<()> {
    // A socket does that. Its path must be short when it is made.
    let folder = fs::File::open(file.parent().unwrap_or(file))?;
    let socket = format!("/proc/self/fd/{}/socket", folder.as_raw_fd());
    UnixListener::bind(&socket)?;
    fs::rename(socket, file)
}

/// What is done to some stored bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    /// Where a version would be.
    FlipFirst,
    /// Where what is left most likely still decodes.
    FlipMiddle,
    /// One bit, counted from the start.
    Flip(usize),
    /// To half its length.
    Cut,
    /// To this length.
    CutTo(usize),
    /// They are gone.
    Delete,
    /// They change places with others.
    Swap,
}

impl Harm {
    /// One of each sort, for a test of every case.
    pub const ALL: [Self; 5] =
        [Self::FlipFirst, Self::FlipMiddle, Self::Cut, Self::Delete, Self::Swap];

    /// Any harm to so many bytes, anywhere in them.
    pub fn draw(rng: &mut impl Rng, bytes: usize) -> Self {
        let bit = rng.random_range(0..8 * bytes.max(1));
        [Self::Flip(bit), Self::CutTo(bit / 8), Self::Swap, Self::Delete][rng.random_range(0..4)]
    }

    /// Only a swap touches `other`.
    pub fn done_to(self, victim: (&Place, &[u8]), other: (&Place, &[u8])) -> Changes {
        let (place, bytes) = victim;
        let flipped = |bit: usize| {
            let mut bytes = bytes.to_vec();
            bytes.resize(bytes.len().max(1), 0);
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        };
        let left = match self {
            Self::FlipFirst => Some(flipped(0)),
            Self::FlipMiddle => Some(flipped(bytes.len() / 2 * 8)),
            Self::Flip(bit) => Some(flipped(bit)),
            Self::Cut => Some(bytes[..bytes.len() / 2].to_vec()),
            Self::CutTo(length) => Some(bytes[..length].to_vec()),
            Self::Delete => None,
            Self::Swap => Some(other.1.to_vec()),
        };
        let exchange = (self == Self::Swap).then(|| (other.0.clone(), Some(bytes.to_vec())));
        exchange.into_iter().chain([(place.clone(), left)]).collect()
    }
}
