//! Sending a file as it is.

use std::{io::SeekFrom, path::Path};

use reqwest::{Body, Method, RequestBuilder, header::CONTENT_LENGTH};
use shardproof_circuit::Digest;
use shardproof_protocol::Id;
use shardproof_protocol::api::{JobStatus, Submission, UploadStatus};
use shardproof_slicing::blocking;
use tokio::{fs::File, io::AsyncSeekExt};
use tokio_util::io::ReaderStream;

use crate::{Client, Error, transport::parse};

const PIECE_BYTES: usize = 1 << 20;

impl Client {
    /// After a break it continues from where the service says that it got to.
    pub(crate) async fn send_plain(&self, id: Id, file: &Path) -> Result<JobStatus, Error> {
        let (mut offset, mut furthest, mut backoff) = (0, 0, self.transport.backoff());
        loop {
            let path = format!("/v1/uploads/{id}/witness?offset={offset}");
            let tail = FileTail::open(file, offset).await?;
            let sent = self.transport.once(Method::PUT, &path, |put| tail.attach(put)).await;
            let error = match sent.and_then(|body| parse(&body)) {
                Ok(Submission::Job(job)) => return Ok(job),
                Ok(Submission::Upload(_)) => Error::Unreachable("part of the file was lost".into()),
                Err(error) => error,
            };
            backoff.after(error).await?;
            offset = self.transport.get::<UploadStatus>(&format!("/v1/uploads/{id}")).await?.offset;
            if offset > furthest {
                (furthest, backoff) = (offset, self.transport.backoff());
            }
        }
    }
}

/// A file from some offset to its end, as the body of one request.
pub(crate) struct FileTail {
    file: File,
    bytes: u64,
}

impl FileTail {
    pub async fn open(path: &Path, offset: u64) -> Result<Self, Error> {
        let open = async {
            let mut file = File::open(path).await?;
            file.seek(SeekFrom::Start(offset)).await?;
            Ok(Self { bytes: file.metadata().await?.len().saturating_sub(offset), file })
        };
        open.await.map_err(|error: std::io::Error| Error::file(path, error))
    }

    pub fn attach(self, request: RequestBuilder) -> RequestBuilder {
        let body = Body::wrap_stream(ReaderStream::with_capacity(self.file, PIECE_BYTES));
        request.header(CONTENT_LENGTH, self.bytes).body(body)
    }
}

pub(crate) async fn hash_file(path: &Path) -> Result<Digest, Error> {
    let owned = path.to_owned();
    blocking(|| Digest::of_file(owned)).await.map_err(|error| Error::file(path, error))
}
