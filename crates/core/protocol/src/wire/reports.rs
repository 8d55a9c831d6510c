//! From a worker to the coordinator. These bytes may be hostile.

use shardproof_digest::Digest;
use tonic::Status;

use super::pb::{self, dropped::Why, from_worker::Kind};
use super::{MAX_LISTED, array, digest, out_of_turn};
use crate::{Address, Dropped, Hello, Id, Reply, Report, Signature};

impl pb::FromWorker {
    /// A session's first message.
    pub fn into_hello(self) -> Result<Hello, Status> {
        let Some(Kind::Hello(hello)) = self.kind else { return Err(out_of_turn()) };
        let chunks = hello.chunks.into_iter().take(MAX_LISTED);
        let chunks = chunks.map(|held| Ok((Id(array(held.run)?), held.chunk)));
        Ok(Hello {
            threads: hello.threads,
            cache_bytes: hello.cache_bytes,
            keys: read_digests(hello.keys)?,
            begun: read_digests(hello.begun.into_iter().take(Hello::MOST_BEGUN).collect())?,
            chunks: chunks.collect::<Result<_, Status>>()?,
        })
    }

    /// The token of a mark, if this is a session's first message.
    pub fn mark(&mut self) -> Option<&mut String> {
        if let Some(Kind::Hello(hello)) = &mut self.kind { Some(&mut hello.mark) } else { None }
    }

    /// A reply is accepted only if `worker` signed it.
    pub fn into_report(self, worker: Address) -> Result<Report, Status> {
        Ok(match self.kind.ok_or_else(out_of_turn)? {
            Kind::Hello(_) | Kind::Seek(_) => return Err(out_of_turn()),
            Kind::Reply(pb::Reply { request, answer, signature }) => {
                Reply::check(worker, digest(request)?, answer.into(), Signature(array(signature)?))
                    .map(Report::Reply)
                    .ok_or_else(|| Status::invalid_argument("a reply has a bad signature"))?
            }
            Kind::Dropped(dropped) => Report::Dropped {
                why: match dropped.why() {
                    Why::Cancelled => Dropped::Cancelled,
                    Why::InputUnavailable => Dropped::InputUnavailable,
                    Why::Draining => Dropped::Draining,
                },
                request: digest(dropped.request)?,
            },
            Kind::Cached(pb::Cached { gained, lost }) => {
                Report::Cached { gained: read_digests(gained)?, lost: read_digests(lost)? }
            }
            Kind::Recalled(pb::Recalled { recall, piece }) => {
                Report::Recalled(recall.ok_or_else(out_of_turn)?.try_into()?, piece.into())
            }
            Kind::Prefetched(_) => Report::Prefetched,
            Kind::Heartbeat(pb::Heartbeat { link_bytes_per_s, cpu_us, peak_memory_bytes }) => {
                Report::Heartbeat { link_bytes_per_s, cpu_us, peak_memory_bytes }
            }
            Kind::Draining(_) => Report::Draining,
            Kind::Pong(_) => Report::Pong,
        })
    }
}

impl From<Hello> for pb::FromWorker {
    /// The lists only guide placement, so it does no harm to cut them short.
    fn from(hello: Hello) -> Self {
        let chunks = hello.chunks.into_iter().take(MAX_LISTED);
        let hello = pb::Hello {
            threads: hello.threads,
            cache_bytes: hello.cache_bytes,
            keys: write_digests(hello.keys),
            begun: write_digests(hello.begun),
            chunks: chunks
                .map(|(run, chunk)| pb::hello::Chunk { run: run.0.into(), chunk })
                .collect(),
            mark: String::new(),
        };
        Self { kind: Some(Kind::Hello(hello)) }
    }
}

impl From<Report> for pb::FromWorker {
    fn from(report: Report) -> Self {
        let kind = match report {
            Report::Reply(reply) => Kind::Reply(pb::Reply {
                request: reply.request().0.into(),
                answer: reply.answer().to_vec(),
                signature: reply.signature().0.into(),
            }),
            Report::Dropped { request, why } => {
                let why = match why {
                    Dropped::Cancelled => Why::Cancelled,
                    Dropped::InputUnavailable => Why::InputUnavailable,
                    Dropped::Draining => Why::Draining,
                };
                Kind::Dropped(pb::Dropped { request: request.0.into(), why: why.into() })
            }
            Report::Cached { gained, lost } => Kind::Cached(pb::Cached {
                gained: write_digests(gained),
                lost: write_digests(lost),
            }),
            Report::Recalled(recall, piece) => {
                Kind::Recalled(pb::Recalled { recall: Some(recall.into()), piece: piece.into() })
            }
            Report::Prefetched => Kind::Prefetched(pb::Nothing {}),
            Report::Heartbeat { link_bytes_per_s, cpu_us, peak_memory_bytes } => {
                Kind::Heartbeat(pb::Heartbeat { link_bytes_per_s, cpu_us, peak_memory_bytes })
            }
            Report::Draining => Kind::Draining(pb::Nothing {}),
            Report::Pong => Kind::Pong(pb::Nothing {}),
        };
        Self { kind: Some(kind) }
    }
}

fn read_digests(list: Vec<Vec<u8>>) -> Result<Vec<Digest>, Status> {
    list.into_iter().take(MAX_LISTED).map(digest).collect()
}

fn write_digests(list: Vec<Digest>) -> Vec<Vec<u8>> {
    list.into_iter().take(MAX_LISTED).map(|digest| digest.0.into()).collect()
}
