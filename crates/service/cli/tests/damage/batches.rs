//! The circuits and batches of the two tenants.

use std::path::{Path, PathBuf};

use anyhow::Result;
use ark_ff::Field;
use shardproof_circuit::{Builder, Circuit, Witness};
use shardproof_client::{Client, Error, Slicing, SubmitOptions};
use shardproof_digest::Digest;
use shardproof_protocol::api::JobStatus;
use shardproof_verifier::{Fr, format_public};

use self::{Shape::*, Slicing::Coordinator, Slicing::Direct};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shape {
    /// Alice's. Its slices are packed; its manifests, proofs and one journal entry are blobs.
    Wide,
    /// Alice's. Its one slice is a pack of its own.
    Dense,
    /// Bob's. It shares no key with the others.
    Tiny,
}

impl Shape {
    pub const ALL: [Self; 3] = [Wide, Dense, Tiny];
    pub const MOST_GATES: u64 = 1 << 11;

    /// Public inputs, products of private ones, and gates in a chunk.
    fn sizes(self) -> (u64, u64, u64) {
        match self {
            Wide => (1300, 250, 1 << 6),
            Dense => (2, 1100, 1 << 11),
            Tiny => (2, 50, 1 << 5),
        }
    }

    pub fn tenant(self) -> &'static str {
        if self == Tiny { "bob" } else { "alice" }
    }

    fn build(self, statement: u64) -> Result<(Circuit, Witness)> {
        let (public, products, _) = self.sizes();
        let mut value = Fr::from(statement + 2).pow([999]);
        let mut next = || *value.square_in_place();
        let mut builder = Builder::new();
        (0..public).for_each(|_| _ = builder.public_input(next()));
        for _ in 0..products {
            let (a, b) = (builder.input(next()), builder.input(next()));
            builder.mul(a, b);
        }
        Ok(builder.finish()?)
    }

    fn file(self, dir: &Path) -> PathBuf {
        dir.join(format!("{self:?}.circuit"))
    }

    pub fn id(self, dir: &Path) -> Digest {
        Digest::of_file(self.file(dir)).expect("it was written")
    }

    pub async fn register(self, client: &Client, dir: &Path) -> Result<(), Error> {
        client.register(&self.file(dir), Some(self.sizes().2), |_| {}).await.map(drop)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Batch {
    pub number: u64,
    pub shape: Shape,
    pub statement: u64,
    slicing: Slicing,
}

const fn batch(number: u64, shape: Shape) -> Batch {
    Batch { number, shape, statement: number, slicing: Direct }
}

/// Alice's 0 to 3 are archived, and so are Bob's 0 and 1.
pub const PUBLISHED: [Batch; 9] = [
    batch(0, Dense),
    batch(1, Wide),
    batch(3, Dense),
    batch(4, Dense),
    batch(6, Wide),
    batch(0, Tiny),
    batch(1, Tiny),
    batch(2, Tiny),
    batch(3, Tiny),
];
pub const SKIPPED: [Batch; 2] = [batch(2, Dense), batch(5, Dense)];
pub const CANCELLED: Batch = batch(7, Dense);
pub const HELD: Batch = batch(8, Dense);
pub const UPLOADING: Batch = batch(9, Dense);
pub const NEARLY_PROVED: Batch = batch(10, Wide);
pub const QUEUED: Batch = batch(11, Dense);
/// Sent after the damage: two statements whose proofs are archived, and three that are new.
pub const LATER: [Batch; 5] = [
    Batch { statement: 0, ..batch(12, Dense) },
    Batch { statement: 1, ..batch(13, Wide) },
    Batch { slicing: Coordinator, ..batch(14, Wide) },
    Batch { slicing: Coordinator, ..batch(15, Dense) },
    batch(4, Tiny),
];

/// Each tenant's in order.
pub fn all() -> Vec<Batch> {
    let open = [CANCELLED, HELD, UPLOADING, NEARLY_PROVED, QUEUED];
    let mut all = [&PUBLISHED[..], &SKIPPED, &open, &LATER].concat();
    all.sort_by_key(Batch::name);
    all
}

pub fn write_files(dir: &Path) -> Result<()> {
    for shape in Shape::ALL {
        shape.build(0)?.0.write_to(shape.file(dir))?;
    }
    for batch in all().into_iter().flat_map(|batch| [batch, batch.rival()]) {
        batch.shape.build(batch.statement)?.1.write_to(batch.witness(dir))?;
    }
    Ok(())
}

impl Batch {
    pub fn name(&self) -> (&'static str, u64) {
        (self.shape.tenant(), self.number)
    }

    /// Another statement under its number.
    pub fn rival(self) -> Self {
        Self { statement: 99, ..self }
    }

    pub fn witness(self, dir: &Path) -> PathBuf {
        dir.join(format!("{:?}-{}.wtns", self.shape, self.statement))
    }

    pub fn public(self, dir: &Path) -> Result<Vec<String>> {
        Ok(format_public(&Witness::open(self.witness(dir))?.public(self.shape.sizes().0 as u32)?))
    }

    pub async fn submit(self, client: &Client, dir: &Path) -> Result<JobStatus, Error> {
        let options = SubmitOptions { slicing: self.slicing, ..SubmitOptions::default() };
        client.submit(self.shape.id(dir), self.number, &self.witness(dir), options).await
    }
}
