//! A ceremony's file, and the four things done with it: start, contribute, verify, finish.

use std::path::Path;

use serde::{Deserialize, Serialize};
use shardproof_circuit::{BlockFile, BlockWriter, Format};
use shardproof_digest::Digest;
use shardproof_prover::PstSetup;
use shardproof_verifier::MAX_LOG_ROWS;

use crate::chain::{Head, NAME_RULE, Record, draw_secrets, is_name};
use crate::error::{flaw_of, malformed};
use crate::lagrange::LagrangeBasis;
use crate::ratio::{check_setup, check_table};
use crate::table::Table;
use crate::{Flaw, ProgressBars, Rejection, Result};

pub(crate) const FORMAT: Format = Format { name: "ceremony", magic: *b"SHPFcrmy", version: 1 };

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Header {
    pub log_rows: u8,
    pub records: Vec<Record>,
}

/// What a participant publishes, and looks for in the final chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Contribution {
    /// What the contributor called themselves. Nothing vouches for it.
    pub name: String,
    /// Covers this contribution and all before it.
    pub hash: Digest,
}

/// A file whose chain and table are right: it was either verified whole, or made here from one that
/// was. So nobody contributes to or finishes a ceremony without checking it.
#[derive(Clone)]
pub struct Ceremony {
    table: Table,
    records: Vec<Record>,
    contributions: Vec<Contribution>,
    head: Head,
}

impl Ceremony {
    /// Writes the first file, for circuits of up to `2^log_rows` rows. It holds no secret.
    pub fn start(path: impl AsRef<Path>, log_rows: u8, progress: ProgressBars) -> Result<Self> {
        check_size(log_rows)?;
        let mut out = BlockWriter::create(path, FORMAT)?;
        Table::write_start(&mut out, log_rows, &progress("writing the table", 1 << log_rows))?;
        Self::with_checked_chain(out.finish(&Header { log_rows, records: Vec::new() })?)
    }

    /// Checks every contribution's proof, and every point of the table.
    pub fn verify(path: impl AsRef<Path>, progress: ProgressBars) -> Result<Self> {
        let ceremony = Self::with_checked_chain(BlockFile::open(path, FORMAT)?)?;
        let Self { table, records, head, .. } = &ceremony;
        let flaw = if records.last().is_some_and(|last| last.table != table.file.blocks_digest()) {
            Some(Flaw::OtherTable)
        } else {
            let done = progress("checking the table", 1 << table.log_rows);
            flaw_of(check_table(table, &head.tau, &done))?
        };
        let Some(flaw) = flaw else { return Ok(ceremony) };
        Err(match ceremony.contributions.last().cloned() {
            Some(Contribution { name, hash }) => {
                Rejection::Contribution { number: records.len(), name, hash, flaw }.into()
            }
            None => Rejection::Start(flaw).into(),
        })
    }

    fn with_checked_chain(file: BlockFile) -> Result<Self> {
        let Header { log_rows, records } = file.header()?;
        check_size(log_rows)?;
        let table = Table::new(file, log_rows)?;
        let (mut head, mut contributions) = (Head::start(log_rows), Vec::new());
        for (number, record) in (1..).zip(&records) {
            head = head.follow(record).map_err(|flaw| {
                let name = record.name.chars().take(64).collect();
                Rejection::Contribution { number, name, hash: head.hash_with(record), flaw }
            })?;
            contributions.push(Contribution { name: record.name.clone(), hash: head.hash });
        }
        Ok(Self { table, records, contributions, head })
    }

    /// Writes the next file. The factors come from the operating system and `entropy`, and are
    /// written nowhere.
    pub fn contribute(
        &self,
        path: impl AsRef<Path>,
        name: &str,
        entropy: &[u8],
        progress: ProgressBars,
    ) -> Result<Self> {
        Self::check_name(name)?;
        let log_rows = self.log_rows();
        let secrets = draw_secrets(2 * usize::from(log_rows), entropy);
        let (factors, nonces) = secrets.split_at(log_rows.into());
        let mut out = BlockWriter::create(path, FORMAT)?;
        self.table.write_scaled(&mut out, factors, &progress("contributing", 1 << log_rows))?;
        let mut records = self.records.clone();
        records.push(self.head.record(name, out.blocks_digest(), factors, nonces));
        Self::with_checked_chain(out.finish(&Header { log_rows, records })?)
    }

    /// Refuses a name that a contribution cannot have.
    pub fn check_name(name: &str) -> Result<()> {
        if is_name(name) { Ok(()) } else { Err(malformed(NAME_RULE).into()) }
    }

    /// Writes the prover's setup. It takes no secret, and anyone who does it gets the same file.
    pub fn finish(&self, path: impl AsRef<Path>, progress: ProgressBars) -> Result<PstSetup> {
        self.check_contributed()?;
        let (path, rows) = (std::path::absolute(path)?, 1 << self.log_rows());
        let done = progress("changing the basis", rows * u64::from(self.log_rows()));
        let basis = LagrangeBasis::new(&self.table, path.parent().unwrap_or(&path), &done)?;
        drop(done);
        let done = progress("writing the setup", rows);
        Ok(PstSetup::write(path, &self.head.tau, false, |range| {
            done(range.end - range.start);
            basis.points(range)
        })?)
    }

    /// Checks that every point of `setup`, on every level, is the one that this chain leads to.
    pub fn verify_setup(&self, setup: &PstSetup, progress: ProgressBars) -> Result<()> {
        self.check_contributed()?;
        let flaw = if setup.tau(setup.log_rows()) == self.head.tau {
            flaw_of(check_setup(setup, &progress("checking the setup", 1 << self.log_rows())))?
        } else {
            Some(Flaw::OtherSecrets)
        };
        flaw.map_or(Ok(()), |flaw| Err(Rejection::Setup(flaw).into()))
    }

    /// Checks that this chain is of `earlier`'s size, and begins with all of its contributions.
    pub fn verify_continues(&self, earlier: &Self) -> Result<()> {
        // Hashes cover the size, but the first file has no contribution and so no hash.
        if self.log_rows() != earlier.log_rows() {
            return Err(Rejection::Resized { from: earlier.log_rows(), to: self.log_rows() }.into());
        }
        let lost = |&(at, was): &(usize, &Contribution)| self.contributions.get(at) != Some(was);
        match earlier.contributions.iter().enumerate().find(lost) {
            Some((at, was)) => {
                Err(Rejection::Dropped { number: at + 1, name: was.name.clone() }.into())
            }
            None => Ok(()),
        }
    }

    /// Checks that the chain has the contribution whose author published `hash`.
    pub fn verify_includes(&self, hash: Digest) -> Result<()> {
        let found = self.contributions.iter().any(|contribution| contribution.hash == hash);
        if found { Ok(()) } else { Err(Rejection::Missing(hash).into()) }
    }

    fn check_contributed(&self) -> Result<()> {
        if self.records.is_empty() { Err(Rejection::NoContribution.into()) } else { Ok(()) }
    }

    /// Its setup serves circuits of up to `2^log_rows` rows.
    pub fn log_rows(&self) -> u8 {
        self.table.log_rows
    }

    /// Oldest first.
    pub fn contributions(&self) -> &[Contribution] {
        &self.contributions
    }
}

/// With no variables there would be no secret, and nothing for a contribution to prove.
fn check_size(log_rows: u8) -> Result<()> {
    if !(1..=MAX_LOG_ROWS).contains(&log_rows) {
        return Err(malformed(format_args!("a ceremony is for 2 to 2^{MAX_LOG_ROWS} gates")).into());
    }
    Ok(())
}
