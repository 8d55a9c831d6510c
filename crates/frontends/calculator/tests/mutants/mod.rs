//! Calculators that circom never wrote: a real one with some bytes changed. The fuzzer uses this too.

use shardproof_calculator::{Calculator, Input, Interest, Sample, Tape};
use shardproof_circuit::Witness;
use shardproof_kernels::Kernel;
use wasmtime::wasmparser::{Parser, Payload};

/// It has a hint, arms, an early return, a component, arrays, a log and assertions.
pub const SOURCE: &str = r#"
    function count(a, b) { var r[2]; while (a > 0) { a = a \ 4; r[0] += 1; } r[b & 1] += b; return r; }
    function early(a, b) { if (a > b) { return a - b; } var t = b; if (a == 2) { t = t * t; } return t + 1; }
    template Square() { signal input x; signal output y; y <== x * x; }
    template T() {
        signal input a, b[2]; signal output o[2], p, q[2], r; signal s[60];
        var v[2] = count(a & 255, b[0]); o <-- v;
        if (b[1] & 1) { log(a); v[0] = a % (b[0] + 1); } else { v[1] = 1 / a; }
        p <-- early(v[0], v[1]); q <== b; q === b; assert(a != 5);
        s[0] <== a; for (var i = 1; i < 60; i++) { s[i] <== Square()(s[i - 1]); }
        r <-- early(a, b[0]);
    }
    component main = T();"#;
const INPUTS: &str = r#"[{"a": 9, "b": [1, 2]}, {"a": 2, "b": [7, 3]}, {"a": 0, "b": [0, 0]}, {"a": 5, "b": [1, 1]},
    {"a": -3, "b": [-1, 1]}, {"a": "0x1234567890123456789", "b": [4, -2]}, {"a": 200, "b": [-7, 5]}]"#;
/// Of its witness.
const VALUES: u32 = 67;
/// circom's field has so many functions. Any change in those is refused at once.
const FIELD_FUNCTIONS: usize = 81;

pub struct Original {
    wasm: Vec<u8>,
    /// Of the bytes of the other functions, and of the data, but for its long runs of zeros.
    places: Vec<usize>,
    inputs: Vec<Input>,
    sample: Sample,
}

/// The number of witnesses that the tape gives. Each must be the WebAssembly's, on every kernel.
pub fn compare(calculator: &Calculator, tape: &Tape, inputs: &[Input]) -> usize {
    let interest = Interest::default();
    let run = |kernel| tape.run(kernel, inputs, &interest.wanted());
    let all = Vec::from_iter(Kernel::available().into_iter().map(run));
    for (at, input) in inputs.chunks(1).enumerate() {
        // Where the tape gives none, the WebAssembly may never end.
        let theirs =
            all[0][at].as_ref().map(|_| calculator.calculate(input, 1, &interest.wanted(), || ()));
        let theirs =
            theirs.map(|it| it.unwrap_or_else(|error| panic!("{error}: {}", input[0].json())));
        let theirs = theirs.as_ref().map(|it| it[0].words());
        let is_same = |ours: &Vec<Option<Witness>>| ours[at].as_ref().map(Witness::words) == theirs;
        assert!(all.iter().all(is_same), "{}", input[0].json());
    }
    all[0].iter().flatten().count()
}

impl Original {
    pub fn new(wasm: Vec<u8>) -> Self {
        let sections =
            Parser::new(0).parse_all(&wasm).filter_map(|payload| match payload.unwrap() {
                Payload::CodeSectionEntry(body) => Some(body.range()),
                Payload::DataSection(section) => Some(section.range()),
                _ => None,
            });
        let matters = |&at: &usize| wasm[at - 4..at + 1] != [0; 5];
        let places = sections.skip(FIELD_FUNCTIONS).flatten().filter(matters).collect();
        let (inputs, interest) = (Input::parse(INPUTS.as_bytes()).unwrap(), Interest::default());
        let sample =
            Calculator::compile(&wasm).unwrap().sample(&inputs[0], &interest.wanted()).unwrap();
        Self { wasm, places, inputs, sample }
    }

    /// Each three bytes of `edits` are a place, and what is added to its byte. Returns whether the
    /// mutant got a tape, which has then been compared with its WebAssembly.
    pub fn try_mutant(&self, edits: &[u8]) -> bool {
        let mut wasm = self.wasm.clone();
        for &[low, high, change] in edits.as_chunks().0 {
            let place =
                self.places[usize::from(u16::from_le_bytes([low, high])) % self.places.len()];
            wasm[place] = wasm[place].wrapping_add(change);
        }
        // Compiling takes far longer than tracing. So the sample is the original's, and the mutants
        // that go on are those that a sample would not expose.
        let Ok(tape) = Tape::trace(&wasm, &self.sample, 64 << 20) else { return false };
        // A true sample has the module's own number of values.
        let calculator = Calculator::compile(&wasm).ok().filter(|it| it.check_len(VALUES).is_ok());
        calculator.map(|it| compare(&it, &tape, &self.inputs)).is_some()
    }
}
