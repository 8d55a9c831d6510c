//! Writes the AVX2 kernel's products, as the assembly in `src/field/avx2/scheduled`.
//!
//! `routines.rs` and `column.rs` say what is computed, and why it is exact. The rest only
//! chooses the order of instructions and their registers, and the test in `check.rs` shows that the
//! files compute just that. After a change to a routine, run
//!
//! ```sh
//! cargo run --release -p shardproof-kernels --example schedule   # about seven core-minutes
//! ```

#[cfg(test)]
mod check;
mod column;
mod graph;
mod registers;
mod routines;
mod search;
mod timing;

use std::{fs, io, path::PathBuf};

use rayon::prelude::*;

use graph::Graph;

const SEEDS: u64 = 4;

struct Routine(&'static str, fn(&mut Graph));

const ROUTINES: [Routine; 4] = [
    Routine("product", routines::product),
    Routine("add_product", routines::add_product),
    Routine("reduce_columns", routines::reduce_columns),
    Routine("small_multiples", routines::small_multiples),
];

impl Routine {
    fn graph(&self) -> Graph {
        let mut graph = Graph::default();
        self.1(&mut graph);
        graph
    }

    fn path(&self) -> PathBuf {
        format!("{}/src/field/avx2/scheduled/{}.s", env!("CARGO_MANIFEST_DIR"), self.0).into()
    }

    fn write(&self) -> io::Result<()> {
        let found = (0..SEEDS).into_par_iter().map(|seed| search::search(&self.graph(), seed));
        let (code, _) = found.min_by(|a, b| a.1.total_cmp(&b.1)).expect("there is a seed");
        let [whole, half] = [timing::WHOLE, timing::HALF].map(|it| timing::cycles(&code, it));
        let (name, count) = (self.0, code.len());
        println!("{name}: {count} instructions, {whole:.0} cycles, or {half:.0} on a shared core");
        let lines = String::from_iter(code.iter().map(|instruction| format!("{instruction}\n")));
        fs::write(self.path(), format!("# Written by examples/schedule. Do not edit.\n{lines}"))
    }
}

fn main() -> io::Result<()> {
    ROUTINES.par_iter().try_for_each(Routine::write)
}
