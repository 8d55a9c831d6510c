//! Checking a shard's gates over one witness's values.

use shardproof_kernels::{Kernel, Packed, Pass};
use shardproof_verifier::Fr;

use crate::Shard;
use crate::fused::{Fused, VectorMachine};
use crate::rows::{Rows, WitnessRows};
use crate::symbolic::Graph;

/// The rows on which a gate fails, in order. Each is searched for when it is asked for.
pub(crate) fn failures(shard: &Shard, values: &[Fr]) -> impl Iterator<Item = u32> {
    let graph = Graph::default();
    let (row, polynomials) = graph.row(&shard.relation);
    let gates: Vec<_> = shard.relation.gates().iter().map(|g| polynomials[g.polynomial]).collect();
    let (program, all) =
        (Fused::new(&graph.compile(&row, &gates)), Vec::from_iter(0..shard.rows() as u32));
    let mut next = 0;
    std::iter::from_fn(move || {
        let rows = WitnessRows { shard, values, rows: &all[next..] };
        next += Kernel::current().run(FirstFailure(&rows, &program))? + 1;
        Some(all[next - 1])
    })
}

/// The first of the rows on which an output of the program is not zero.
struct FirstFailure<'a>(&'a WitnessRows<'a>, &'a Fused);

impl Pass for FirstFailure<'_> {
    type Output = Option<usize>;

    #[inline(always)]
    fn run<P: Packed>(self) -> Option<usize> {
        let Self(rows, program) = self;
        let (mut machine, mut row) = (VectorMachine::new(program), vec![P::zero(); rows.width()]);
        for first in (0..rows.count()).step_by(P::LANES) {
            rows.load(first, 1, &mut row);
            machine.run(&row);
            let mut holding = u32::MAX;
            for output in 0..program.outputs() {
                holding &= machine.output(output, &row).zeros();
            }
            if (holding.trailing_ones() as usize) < P::LANES {
                return Some(first + holding.trailing_ones() as usize);
            }
        }
        None
    }
}
