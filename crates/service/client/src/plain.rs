//! Sending files as they are.

use std::{io::SeekFrom, path::PathBuf};

use futures::{StreamExt, stream};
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
    pub(crate) async fn send_plain(&self, id: Id, files: &[PathBuf]) -> Result<JobStatus, Error> {
        let (mut offset, mut furthest, mut backoff) = (0, 0, self.transport.backoff());
        loop {
            let path = format!("/v1/uploads/{id}/witness?offset={offset}");
            let tail = FileTail::open(files, offset).await?;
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

/// Files laid end to end, from some offset on, as the body of one request.
pub(crate) struct FileTail {
    files: Vec<File>,
    bytes: u64,
}

impl FileTail {
    pub async fn open(paths: &[PathBuf], mut offset: u64) -> Result<Self, Error> {
        let mut tail = Self { files: Vec::new(), bytes: 0 };
        for path in paths {
            let open = async {
                let mut file = File::open(path).await?;
                let length = file.metadata().await?.len();
                let skipped = file.seek(SeekFrom::Start(offset.min(length))).await?;
                (offset, tail.bytes) = (offset - skipped, tail.bytes + length - skipped);
                Ok(file)
            };
            let file = open.await.map_err(|error: std::io::Error| Error::file(path, error))?;
            tail.files.push(file);
        }
        Ok(tail)
    }

    pub fn attach(self, request: RequestBuilder) -> RequestBuilder {
        let read = |file| ReaderStream::with_capacity(file, PIECE_BYTES);
        let body = Body::wrap_stream(stream::iter(self.files).flat_map(read));
        request.header(CONTENT_LENGTH, self.bytes).body(body)
    }
}

pub(crate) async fn hash_files(paths: &[PathBuf]) -> Result<Digest, Error> {
    let owned = paths.to_owned();
    blocking(|| Digest::of_files(owned)).await.map_err(|error| Error::file(&paths[0], error))
}
