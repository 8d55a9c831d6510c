//! Why a circuit or an assignment cannot be carried over.

use halo2_axiom::plonk;

const UNCONSTRAINED: &str = "so a false statement would have a proof: import a halo2-base builder \
    in its Keygen or Mock stage, or use `Imported::allowing_unconstrained` if this is meant";

/// Nothing is ever left out silently: what cannot be carried over is one of these.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum Error {
    #[error("the circuit draws a challenge, and a Shardproof witness is made before any is known")]
    Challenge,
    #[error("advice column {column} is in a later phase, and a Shardproof witness has only one")]
    LaterPhase { column: usize },
    #[error("the table of lookup `{name}` has an advice or instance column: it must be fixed")]
    TableNotFixed { name: String },
    #[error("`{name}` is enabled on row {row}, from where it reads a row that halo2 blinds")]
    ReadsBlinding { name: String, row: usize },
    #[error("`{name}` fails on row {row} whatever the witness: it reads only constants there")]
    NeverHolds { name: String, row: usize },
    #[error("copy constraints tie the constants {0} and {1} together, so no witness fits")]
    UnequalConstants(String, String),
    #[error("{cell} is not equal to {tied_to}, which the circuit ties it to")]
    BrokenCopy { cell: String, tied_to: String },
    #[error(
        "`{name}` fails on row {row}{}, where {}",
        region.as_ref().map(|region| format!(", in region `{region}`")).unwrap_or_default(),
        cells.join(", ")
    )]
    Unsatisfied { name: String, region: Option<String>, row: usize, cells: Vec<String> },
    #[error("the circuit assigns advice and enables no gate, {UNCONSTRAINED}")]
    NoGate,
    #[error(
        "the circuit assigns advice column {0}, and its constraints are missing, {UNCONSTRAINED}"
    )]
    LooseColumn(usize),
    #[error("no constraint reaches public input {0}, {UNCONSTRAINED}")]
    FreeInput(usize),
    #[error("the columns or the instances' lengths are not those of the circuit")]
    Shape,
    #[error("the circuit has 2^32 cells or more")]
    TooLarge,
    #[error("halo2: {0}")]
    Halo2(#[from] plonk::Error),
    /// Such as a gate of too high a degree.
    #[error(transparent)]
    Circuit(#[from] shardproof_circuit::Error),
}
