//! Makes the small vectors afresh, and the challenges of all. See `tests/vectors/README.md`.

use shardproof_conformance::{circuits, vectors};

fn main() {
    circuits::valid().iter().chain(&circuits::padded()).for_each(vectors::write);
    circuits::stacked().iter().for_each(|stacked| vectors::write(&stacked.prove()));
    vectors::all().iter().for_each(vectors::write);
}
