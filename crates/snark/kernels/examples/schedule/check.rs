//! Runs the committed assembly on symbols, so that what is shown of a graph holds for every input.

use std::collections::HashMap;

use crate::graph::{Address, Base, Graph, Operation, Operation::*};
use crate::registers::{Operand::Memory, SCRATCH};
use crate::{ROUTINES, Routine};

/// A number for each distinct expression.
#[derive(Default)]
struct Expressions(HashMap<(Operation, Vec<usize>), usize>);

impl Expressions {
    fn of(&mut self, operation: Operation, mut operands: Vec<usize>) -> usize {
        if matches!(operation, Add | Fused | FusedMinus) {
            operands[..2].sort();
        }
        let new = self.0.len();
        *self.0.entry((operation, operands)).or_insert(new)
    }

    /// What the graph reads and what it writes, by their addresses in assembly.
    fn of_graph(&mut self, graph: &Graph) -> [HashMap<String, usize>; 2] {
        let (mut values, [mut inputs, mut outputs]) =
            (Vec::new(), [(); 2].map(|()| HashMap::new()));
        for node in &graph.nodes {
            let operands = Vec::from_iter(node.operands.iter().map(|&operand| values[operand]));
            let value = self.of(node.operation, operands.clone());
            match node.operation {
                Input(address) => inputs.insert(Memory(address).to_string(), value),
                Output(address) => outputs.insert(Memory(address).to_string(), operands[0]),
                _ => None,
            };
            values.push(value);
        }
        [inputs, outputs]
    }
}

fn check(routine: &Routine) {
    let mut expressions = Expressions::default();
    let [mut places, outputs] = expressions.of_graph(&routine.graph());
    let scratch =
        Vec::from_iter((0..SCRATCH).map(|i| Memory(Address(Base::Scratch, i)).to_string()));
    for line in std::fs::read_to_string(routine.path()).unwrap().lines().skip(1) {
        let (name, operands) = line.split_once(' ').unwrap();
        let operands = Vec::from_iter(operands.split(", "));
        // Reading any other place, or one that has not been written, panics here.
        let read =
            |order: &str| order.bytes().map(|i| places[operands[(i - b'1') as usize]]).collect();
        let value = match name.strip_suffix("pd").unwrap().split_at(4) {
            ("vmov", "a") => places[operands[1]],
            ("vadd", "") => expressions.of(Add, read("23")),
            ("vsub", "") => expressions.of(Sub, read("23")),
            ("vfma", form) => expressions.of(Fused, read(form.strip_prefix("dd").unwrap())),
            ("vfms", form) => expressions.of(FusedMinus, read(form.strip_prefix("ub").unwrap())),
            _ => panic!("{line}"),
        };
        let target = operands[0].to_string();
        let is_its_own = target.starts_with("ymm") || scratch.contains(&target);
        assert!(is_its_own || outputs.contains_key(&target), "{line}");
        if routine.0 == "product" {
            // Its result may be the first operand's memory.
            places.remove(&target.replace("rdi", "rsi"));
        }
        places.insert(target, value);
    }
    for (place, value) in outputs {
        assert_eq!(places[&place], value, "{place} of {}", routine.0);
    }
}

#[test]
fn each_file_computes_its_routine_and_touches_nothing_else() {
    ROUTINES.iter().for_each(check);
}
