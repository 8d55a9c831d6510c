//! Commitments to columns, and their opening. The rest of the prover commits to a column by an MSM
//! over a chunk's [`Basis`], mixes its columns into one, and leaves the opening of that one to here.
//!
//! ```text
//! Setup ──> an OpeningKey for the verifier, a Basis for each chunk, a CombiningKey
//! Stage + a chunk's mixed column ──> Share ──> Opener ──> the next Stage, or the Opening
//! each chunk's Claim ── false_claims ──> the chunks whose shares are false
//! ```

mod basis;
mod claims;
mod combining_key;
mod opener;
mod powers;
mod pst;
mod ratio;
mod scheme;
mod setup;
mod stage;

pub use basis::Basis;
pub use claims::{Claim, false_claims};
pub use combining_key::CombiningKey;
pub use opener::{Opened, Opener};
pub(crate) use powers::combiner_powers;
pub use powers::{PowersSetup, PowersWriter, stride};
pub use pst::PstSetup;
pub use ratio::{Forgery, all_scaled};
pub use scheme::Scheme;
pub use setup::Setup;
pub use stage::{Share, Stage};
