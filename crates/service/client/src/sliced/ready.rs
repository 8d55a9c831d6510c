//! Slicing a batch now, and sending it later or from another machine.

use std::future::ready;
use std::path::Path;

use futures::TryStreamExt;
use futures::stream::BoxStream;
use shardproof_digest::Digest;
use shardproof_slicing::{Slice, Stop};

use crate::batch::Batch;
use crate::source::Source;
use crate::{Client, Error, Slicing, SubmitOptions, Submitted};

pub(crate) type ReadySlices = Box<dyn Fn() -> BoxStream<'static, Slice> + Send + Sync>;

impl Client {
    /// The slices that [`Self::submit_all`] would send. They are all held in memory.
    pub async fn slice(
        &self,
        circuit: Digest,
        files: &[impl AsRef<Path> + Sync],
    ) -> Result<Vec<Slice>, Error> {
        let files = Source::open_all(files).await?;
        let key = self.cut_key(circuit).await?;
        let batch = Batch::open(&key, files).await?;
        let (witnesses, chunks) = (batch.witnesses()?, &key.chunks);
        let shard = |chunk| self.clone().shard(circuit, chunk, chunks[chunk as usize].shard);
        let slices =
            self.keys.slicer.batch(&key, (0, &witnesses), ready, shard).try_collect().await;
        batch.check_reads(&witnesses)?;
        slices.map_err(|stop| match stop {
            Stop::Other(error) => error,
            Stop::Flawed { witness, .. } => {
                Error::Input(format!("witness {witness} has a flaw, which submitting it will name"))
            }
            Stop::Outgrown { .. } => unreachable!("our slicer is no share"),
        })
    }

    /// As [`Self::submit_all`], for the slices of so many witnesses with these public inputs.
    /// `slices` gives each of them once, in any order. It is called again if the upload is lost.
    pub async fn submit_slices(
        &self,
        circuit: Digest,
        number: u64,
        (witnesses, public): (u16, Vec<String>),
        slices: impl Fn() -> BoxStream<'static, Slice> + Send + Sync + 'static,
        mut options: SubmitOptions,
    ) -> Result<Submitted, Error> {
        if options.slicing != Slicing::Direct {
            options.slicing = Slicing::Client;
        }
        let generation = self.named().await?;
        let batch = Batch::ready(witnesses, public, Box::new(slices));
        self.send(circuit, (generation, number), batch, options).await
    }
}
