//! Runs Noir's own solver: on inputs to find the witnesses, or on nargo's witnesses to check them.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::panic::{AssertUnwindSafe, catch_unwind};

use acvm::FieldElement;
use acvm::acir::brillig::ForeignCallResult;
use acvm::acir::circuit::{Opcode, OpcodeLocation};
use acvm::acir::native_types::{Expression, Witness, WitnessMap, WitnessStack};
use acvm::pwg::{ACVM, ACVMStatus, OpcodeResolutionError as Failure, ResolvedAssertionPayload};
use bn254_blackbox_solver::Bn254BlackBoxSolver;

use crate::error::{ensure, malformed};
use crate::packing::bounded;
use crate::{Error, Program, Result};

/// The witnesses of one call.
pub type Values = WitnessMap<FieldElement>;

const OTHER_PROGRAM: &str = "it is not a witness of this program: run `nargo execute` again";

struct Execution<'a> {
    program: &'a Program,
    /// For each function, the values that nargo found in each call, the earliest last.
    given: Option<HashMap<usize, Vec<Values>>>,
    /// In the order in which they began.
    calls: Vec<Values>,
}

impl Program {
    /// The values of each call, where `main` starts with these.
    pub(crate) fn run(&self, parameters: Vec<FieldElement>) -> Result<Vec<Values>> {
        let mut execution = Execution { program: self, given: None, calls: Vec::new() };
        execution.call(0, BTreeMap::from_iter((0..).map(Witness).zip(parameters)).into())?;
        Ok(execution.calls)
    }

    /// The same from the file of `nargo execute`. Its hints are taken as they are.
    pub(crate) fn check(&self, file: &[u8]) -> Result<Vec<Values>> {
        let mut stack = WitnessStack::deserialize(bounded(file)?).map_err(|_| {
            malformed!("it is not a witness that `nargo execute` of Noir 1.0 wrote, or is cut off")
        })?;
        let mut given = HashMap::<_, Vec<_>>::new();
        while let Some(call) = stack.pop() {
            given.entry(call.index as usize).or_default().push(call.witness);
        }
        let mut execution = Execution { program: self, given: Some(given), calls: Vec::new() };
        execution.call(0, Values::new())?;
        ensure!(execution.given.iter().flatten().all(|it| it.1.is_empty()), "{OTHER_PROGRAM}");
        Ok(execution.calls)
    }

    pub(crate) fn results(&self, function: usize, values: &Values) -> Result<Vec<FieldElement>> {
        let results = self.acir.functions[function].return_values.0.iter();
        let results = results.map(|it| values.get(it).copied()).collect::<Option<_>>();
        results.ok_or_else(|| malformed!("a function returns a value that it does not have"))
    }

    /// Noir's message, and the lines inside an unconstrained function if that is where it failed.
    fn explain(&self, function: usize, failure: &Failure<FieldElement>) -> String {
        let payload = match failure {
            Failure::UnsatisfiedConstrain { payload, .. }
            | Failure::IndexOutOfBounds { payload, .. }
            | Failure::BrilligFunctionFailed { payload, .. } => payload.as_ref(),
            _ => None,
        };
        let message = payload.and_then(|payload| match payload {
            ResolvedAssertionPayload::String(message) => Some(message.clone()),
            ResolvedAssertionPayload::Raw(it) => self.abi.message(it.selector.as_u64(), &it.data),
        });
        let message = message.map_or(failure.to_string(), |it| format!("Assertion failed: {it}"));
        let Failure::BrilligFunctionFailed { function_id, call_stack, .. } = failure else {
            return message;
        };
        let stack = Vec::from_iter(call_stack.iter().rev().filter_map(|place| match place {
            OpcodeLocation::Brillig { brillig_index, .. } => Some(*brillig_index),
            OpcodeLocation::Acir(_) => None,
        }));
        message + &self.sources.of_unconstrained(function, function_id.as_usize(), &stack)
    }
}

impl Execution<'_> {
    fn call(&mut self, number: usize, mut values: Values) -> Result<Vec<FieldElement>> {
        let Self { program, .. } = *self;
        let function = &program.acir.functions[number];
        let mut opcodes = Cow::from(&function.opcodes);
        if let Some(given) = &mut self.given {
            let own = given.get_mut(&number).and_then(Vec::pop).filter(|own| {
                function.circuit_arguments().iter().all(|it| own.contains_key(it))
                    && values.into_iter().all(|(it, value)| own.get(&it) == Some(&value))
            });
            values = own.ok_or_else(|| malformed!("{OTHER_PROGRAM}"))?;
            for opcode in opcodes.to_mut() {
                if matches!(opcode, Opcode::BrilligCall { .. }) {
                    *opcode = Opcode::AssertZero(Expression::zero());
                }
            }
        }
        let place = self.calls.len();
        self.calls.push(Values::new());
        let (hints, messages) = (&program.acir.unconstrained_functions, &function.assert_messages);
        let mut solver = ACVM::new(&Bn254BlackBoxSolver, &opcodes, values, hints, messages);
        let reason = loop {
            // It panics on some values, such as a word for SHA-256 that has over 32 bits.
            match catch_unwind(AssertUnwindSafe(|| solver.solve())) {
                Err(_) => break "Noir's solver cannot take these values".into(),
                Ok(ACVMStatus::Failure(failure)) => break program.explain(number, &failure),
                Ok(ACVMStatus::InProgress) => {}
                Ok(ACVMStatus::Solved) => {
                    self.calls[place] = solver.finalize();
                    return program.results(number, &self.calls[place]);
                }
                Ok(ACVMStatus::RequiresForeignCall(call)) if call.function == "print" => {
                    solver.resolve_pending_foreign_call(ForeignCallResult::default());
                }
                Ok(ACVMStatus::RequiresForeignCall(call)) => {
                    return Err(malformed!(
                        "the program asks the oracle `{}`: run `nargo execute`, and give its witness",
                        call.function
                    ));
                }
                Ok(ACVMStatus::RequiresAcirCall(call)) => {
                    match self.call(call.id.as_usize(), call.initial_witness) {
                        Err(Error::Failed(reason)) => break reason,
                        results => solver.resolve_pending_acir_call(results?),
                    }
                }
            }
        };
        Err(Error::Failed(
            reason + &program.sources.of_opcode(number, solver.instruction_pointer()),
        ))
    }
}
