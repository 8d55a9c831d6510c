//! Sending files as they are.

use futures::{StreamExt, stream};
use reqwest::{Body, Method, RequestBuilder, header::CONTENT_LENGTH};
use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_protocol::api::{ErrorCode, JobStatus, Submission, UploadStatus};
use shardproof_slicing::blocking;

use crate::{Client, Error, source::Source, transport::parse};

/// Fewer may be a change of leader.
const REFUSALS: u32 = 3;

impl Client {
    /// After a break it continues from where the service says that it got to. If it `may_give_up`, it
    /// gives `None` once the service seems to have no room to slice the files.
    pub(crate) async fn send_plain(
        &self,
        id: Id,
        files: &[Source],
        may_give_up: bool,
    ) -> Result<Option<JobStatus>, Error> {
        let (mut offset, mut furthest, mut retries) = (0, 0, self.transport.retries());
        let mut refusals = 0;
        loop {
            let path = format!("/v1/uploads/{id}/witness?offset={offset}");
            let tail = FileTail::of(files, offset)?;
            let sent = self.transport.once(Method::PUT, &path, |put| tail.attach(put)).await;
            let error = match sent.and_then(|body| parse(&body)) {
                Ok(Submission::Job(job)) => return Ok(Some(job)),
                Ok(Submission::Upload(_)) => Error::Unreachable("part of the file was lost".into()),
                Err(error) => error,
            };
            refusals += match error.code() {
                Some(ErrorCode::TooLarge) => REFUSALS,
                Some(ErrorCode::QueueFull | ErrorCode::Unavailable) => 1,
                _ => 0,
            };
            if may_give_up && refusals >= REFUSALS {
                tracing::warn!(%error, "the service does not take the file; slicing it here");
                return Ok(None);
            }
            retries.after(error).await?;
            offset = self.transport.get::<UploadStatus>(&format!("/v1/uploads/{id}")).await?.offset;
            if offset > furthest {
                (furthest, retries) = (offset, self.transport.retries());
            }
        }
    }
}

/// Files laid end to end, from some offset on, as the body of one request.
pub(crate) struct FileTail(Vec<(Source, u64)>);

impl FileTail {
    /// A file that changes breaks its request, and this then refuses the next try.
    pub fn of(files: &[Source], mut offset: u64) -> Result<Self, Error> {
        let tail = |file: &Source| {
            let skipped = offset.min(file.bytes());
            offset -= skipped;
            file.check_unchanged().map(|()| (file.clone(), skipped))
        };
        files.iter().map(tail).collect::<Result<_, _>>().map(Self)
    }

    pub fn attach(self, request: RequestBuilder) -> RequestBuilder {
        let bytes: u64 = self.0.iter().map(|(file, start)| file.bytes() - start).sum();
        let pieces = stream::iter(self.0).flat_map(|(file, start)| file.pieces(start));
        request.header(CONTENT_LENGTH, bytes).body(Body::wrap_stream(pieces))
    }
}

pub(crate) async fn hash_files(files: &[Source]) -> Result<Digest, Error> {
    let paths = Vec::from_iter(files.iter().map(|file| file.path.clone()));
    blocking(|| Digest::of_files(paths)).await.map_err(|error| Error::file(&files[0].path, error))
}
