//! Reading a blob from one endpoint, and telling a read that the endpoint ended from any other failure.

use std::io::ErrorKind;
use std::ops::Range;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{GetOptions, GetRange, ObjectStoreExt};

use super::link::{self, Heard};
use super::{Key, Objects};
use crate::Error;
use crate::error::{Miss, io_kind};

/// After a read is cut, so little is asked for. A store that sheds large answers serves that, and
/// one that cannot read the blob does not. Garage keeps a smaller blob with its metadata.
pub(super) const LITTLE_BYTES: u64 = 4 << 10;

/// What is wanted of a blob.
#[derive(Clone)]
pub(super) struct Wanted {
    pub(super) range: Option<Range<u64>>,
    /// Of a whole blob.
    pub(super) longest: u64,
}

impl Wanted {
    fn is_nothing(&self) -> bool {
        self.range.as_ref().is_some_and(Range::is_empty)
    }

    /// For what follows the first `done` bytes, or at `most` so many of those.
    fn after(&self, done: u64, most: Option<u64>) -> GetOptions {
        let (start, end) = (self.range.as_ref().map_or(0, |it| it.start) + done, self.end());
        let end = most.map(|most| start.saturating_add(most)).into_iter().chain(end).min();
        GetOptions::new().with_range(match end {
            Some(end) => Some(GetRange::Bounded(start..end)),
            None => (done > 0).then_some(GetRange::Offset(done)),
        })
    }

    fn end(&self) -> Option<u64> {
        self.range.as_ref().map(|range| range.end)
    }

    fn allows(&self, size: u64) -> bool {
        self.range.as_ref().map_or(size <= self.longest, |range| range.end <= size)
    }

    /// Stores do not agree on the error for a range that is out of bounds.
    async fn is_out_of_bounds(&self, objects: &Objects, name: &Key) -> bool {
        self.range.is_some() && objects.head(name).await.is_ok_and(|it| !self.allows(it.size))
    }
}

/// From a folder, or from memory. `None` if the blob is too long, or ends too soon.
pub(super) async fn from_disk(
    objects: &Objects,
    name: &Key,
    wanted: &Wanted,
) -> Result<Option<Bytes>, Miss> {
    if wanted.is_nothing() {
        return Ok(Some(Bytes::new()));
    }
    let read = match objects.get_opts(name, wanted.after(0, None)).await {
        Ok(found) if !wanted.allows(found.meta.size) => return Ok(None),
        Ok(found) => found.bytes().await,
        Err(_) if wanted.is_out_of_bounds(objects, name).await => return Ok(None),
        Err(error) => Err(error),
    };
    read.map(Some).map_err(miss_on_disk)
}

/// The same from a node of S3. A read that breaks off goes on from there, for as long as that gets
/// it any further, if need be a little at a time. So a link or a store that fails long transfers is
/// not taken for damage.
pub(super) async fn from_node(
    node: &Objects,
    name: &Key,
    wanted: &Wanted,
) -> Result<Option<Bytes>, Miss> {
    if wanted.is_nothing() {
        return Ok(Some(Bytes::new()));
    }
    let (mut bytes, mut version, mut most) = (Vec::new(), None, None);
    'requests: loop {
        let done = bytes.len();
        let (found, heard) =
            link::heard(node.get_opts(name, wanted.after(done as u64, most))).await;
        let error = match found {
            Ok(found) if !wanted.allows(found.meta.size) => return Ok(None),
            Ok(found) if *version.get_or_insert(found.meta.e_tag.clone()) != found.meta.e_tag => {
                return Err(Error::Unavailable(format!("{name} changed while it was read")).into());
            }
            Ok(found) => {
                let end = wanted.end().unwrap_or(found.meta.size);
                let _ = bytes.try_reserve_exact(end.saturating_sub(found.range.start) as usize);
                let (is_the_rest, mut pieces) = (found.range.end >= end, found.into_stream());
                loop {
                    match pieces.try_next().await {
                        Ok(Some(piece)) => bytes.extend_from_slice(&piece),
                        Ok(None) if is_the_rest => return Ok(Some(bytes.into())),
                        Ok(None) => {
                            most = most.map(|most| most.saturating_mul(2));
                            continue 'requests;
                        }
                        Err(error) => break error,
                    }
                }
            }
            Err(error @ object_store::Error::NotFound { .. }) => return Err(miss(error, None)),
            Err(error) => error,
        };
        if bytes.len() > done {
            continue;
        } else if heard == Heard::Loss {
            return Ok(None);
        } else if heard == Heard::Nothing {
            return Err(miss(error, None));
        } else if most.replace(LITTLE_BYTES) == Some(LITTLE_BYTES) {
            return match wanted.is_out_of_bounds(node, name).await {
                true => Ok(None),
                false => Err(miss(error, Some(done as u64))),
            };
        }
    }
}

/// Of a whole blob.
pub(super) async fn size(objects: &Objects, name: &Key, is_node: bool) -> Result<u64, Miss> {
    let (found, heard) = link::heard(objects.head(name)).await;
    found.map(|blob| blob.size).map_err(|error| match is_node {
        true => miss(error, (heard != Heard::Nothing).then_some(0)),
        false => miss_on_disk(error),
    })
}

fn miss_on_disk(error: object_store::Error) -> Miss {
    use ErrorKind::{OutOfMemory, PermissionDenied, TimedOut};
    let is_cut = !matches!(io_kind(&error), None | Some(OutOfMemory | PermissionDenied | TimedOut));
    miss(error, is_cut.then_some(0))
}

fn miss(error: object_store::Error, cut_at: Option<u64>) -> Miss {
    let error = Error::from(error);
    Miss { cut_at: cut_at.filter(|_| matches!(error, Error::Unavailable(_))), error }
}
