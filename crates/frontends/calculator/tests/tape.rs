//! A tape gives the WebAssembly's bytes, or nothing. These need circom: `scripts/install/npm`.

mod circom;
mod drawn;
mod mutants;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use drawn::Draws;
use mutants::{Original, compare};
use rand::RngExt;
use shardproof_calculator::{Calculator, Input, Interest, OwnCalculator, Sample, Tape};
use shardproof_kernels::Kernel;

const ROOM: u64 = 16 << 20;

fn compile(source: &str) -> Vec<u8> {
    circom::compile(tempfile::tempdir().unwrap().path(), "circuit", source)
}

fn inputs(json: &str) -> Vec<Input> {
    Input::parse(json.as_bytes()).unwrap()
}

/// `TAPE_DRAWS=FIRST..END` draws others.
fn seeds(usual: u64) -> std::ops::Range<u64> {
    let Ok(range) = std::env::var("TAPE_DRAWS") else { return 0..usual };
    let (first, end) = range.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

/// The first input that has a witness is the sample.
fn trace(wasm: &[u8], inputs: &[Input]) -> (Calculator, Result<Tape, String>) {
    let (calculator, interest) = (Calculator::compile(wasm).unwrap(), Interest::default());
    let sample = inputs.iter().find_map(|it| calculator.sample(it, &interest.wanted()).ok());
    let tape =
        sample.ok_or("no input has a witness".into()).and_then(|it| Tape::trace(wasm, &it, ROOM));
    (calculator, tape)
}

/// A circuit whose output is `f(a)`, with enough beside it to be worth a tape.
fn calling(functions: &str) -> Vec<u8> {
    compile(&format!(
        "{functions} template T() {{ signal input a; signal output b; signal s[100]; b <-- f(a);
         s[0] <== a; for (var i = 1; i < 100; i++) {{ s[i] <== s[i - 1] * a; }} }} component main = T();"
    ))
}

/// A sample that claims to have taken so long that any tape is worth keeping.
fn slow_sample(calculator: &Calculator, input: &Input) -> Option<Sample> {
    let sample = calculator.sample(input, &Interest::default().wanted()).ok()?;
    let mut sample = serde_json::to_value(sample).unwrap();
    sample["fuel"] = (1u64 << 35).into();
    Some(serde_json::from_value(sample).unwrap())
}

/// More branches than a function may have if it is traced in its place.
fn branches(value: &str, changed: &str) -> String {
    format!("for (var j = 0; j < 65; j++) {{ if ({value} == j) {{ {changed} += j; }} }}")
}

fn served(tape: &Tape, inputs: &[Input]) -> Vec<bool> {
    let made = tape.run(Kernel::current(), inputs, &Interest::default().wanted());
    made.iter().map(Option::is_some).collect()
}

#[test]
fn drawn_circuits_and_inputs_give_wasmtimes_bytes() {
    let (mut served, mut all) = (0, 0);
    for seed in seeds(16) {
        let mut draws = Draws::new(seed);
        let wasm = compile(&draws.circuit());
        let inputs =
            inputs(&format!("[{}]", Vec::from_iter((0..150).map(|_| draws.input())).join(",")));
        println!("seed {seed}");
        match trace(&wasm, &inputs) {
            (calculator, Ok(tape)) => served += compare(&calculator, &tape, &inputs),
            (_, Err(why)) => {
                println!("{why}");
                assert!(why.contains("leaves the sample") || why.contains("slower"));
            }
        }
        all += inputs.len();
    }
    println!("tapes gave {served} of {all}");
    assert!(served > all / 2);
}

#[test]
fn so_they_do_if_their_functions_become_routines() {
    let (mut served, mut all, mut uninterpreted) = (0, 0, 0);
    for seed in seeds(16) {
        let mut draws = Draws::new(seed);
        let longer = format!("(v) {{ {}", branches("v[0]", "v[1]"));
        let mut source = draws.circuit().replace("(v) {", &longer);
        if seed % 2 == 0 {
            // No loop or index then depends on the inputs.
            source = source.replace(" & 3; i", " * 0 + 2; i").replace(" & 3) + 1]", " * 0) + 1]");
        }
        let wasm = compile(&source);
        let inputs =
            inputs(&format!("[{}]", Vec::from_iter((0..60).map(|_| draws.input())).join(",")));
        println!("seed {seed}");
        let calculator = Calculator::compile(&wasm).unwrap();
        let sample = inputs.iter().find_map(|it| slow_sample(&calculator, it));
        if let Some(Ok(tape)) = sample.map(|it| Tape::trace(&wasm, &it, 16 * ROOM)) {
            served += compare(&calculator, &tape, &inputs);
            uninterpreted += usize::from(!holds_module(tape, &wasm));
        }
        all += inputs.len();
    }
    println!("tapes gave {served} of {all}, and {uninterpreted} had only routines");
    assert!(served > all / 2 && uninterpreted > 0);
}

/// Only a tape that interprets a hint does.
fn holds_module(tape: Tape, wasm: &[u8]) -> bool {
    tape.into_bytes().windows(64).any(|it| *it == wasm[..64])
}

#[test]
fn a_routine_is_traced_once_and_fails_only_the_lanes_that_call_it() {
    let wasm = calling(&format!(
        "function g(a) {{ assert(a != 3 && a != 4); var t = a; {} return t * t; }}
         function f(a) {{ var x = a; for (var i = 0; i < 100; i++) {{ if (x & 1) {{ x = g(x); }} }} return x; }}",
        branches("a", "t")
    ));
    let inputs = inputs(r#"[{"a": 67}, {"a": 3}, {"a": 4}, {"a": 5}, {"a": -2}, {"a": 0}]"#);
    let calculator = Calculator::compile(&wasm).unwrap();
    let tape = Tape::trace(&wasm, &slow_sample(&calculator, &inputs[0]).unwrap(), ROOM).unwrap();
    assert_eq!(served(&tape, &inputs), [true, false, true, true, true, true]);
    compare(&calculator, &tape, &inputs);
    // A copy for each call would take over 65 * 100 * 5 instructions of 14 bytes.
    assert!(tape.into_bytes().len() < wasm.len());
}

#[test]
fn a_function_whose_arms_are_too_dear_for_a_routine_is_interpreted() {
    let wasm = calling(
        "function g(a) { var x = a; for (var i = 0; i < 200; i++) { if (a == i) { x = 1 / (x + i); } } return x; }
         function f(a) { var x = g(a); return g(x); }",
    );
    let inputs = inputs(r#"[{"a": 500}, {"a": 3}, {"a": 0}, {"a": -1}]"#);
    let (calculator, tape) = trace(&wasm, &inputs);
    let tape = tape.unwrap();
    assert_eq!(compare(&calculator, &tape, &inputs), 4);
    assert!(holds_module(tape, &wasm));
}

#[test]
fn a_module_that_gives_out_values_as_circom_2_0_does_gets_a_tape() {
    let mut wasm = compile(&circom::squares(0));
    // The end of `getWitness`: it copies the element and converts the copy, or converts it in
    // its place and copies the long part.
    let now = [0x21, 1, 0x41, 0xc0, 0x0f, 0x20, 1, 0x10, 37, 0x41, 0xc0, 0x0f, 0x10, 43];
    let then = [0x22, 1, 0x10, 43, 0x20, 1, 0x41, 8, 0x6a, 0x41, 0xc8, 0x0f, 0x10, 4];
    let at = wasm.windows(now.len()).position(|it| it == now).unwrap();
    wasm[at..][..then.len()].copy_from_slice(&then);
    let inputs = inputs(r#"[{"x": 3}, {"x": -1}, {"x": 0}, {"x": 13}, {"x": 5}]"#);
    let (calculator, tape) = trace(&wasm, &inputs);
    assert_eq!(compare(&calculator, &tape.unwrap(), &inputs), 4);
}

#[test]
fn a_changed_module_gets_no_tape_or_a_true_one() {
    try_mutants(mutants::SOURCE);
}

#[test]
fn nor_does_one_with_a_routine_get_a_false_one() {
    try_mutants(
        &mutants::SOURCE.replace("var t = b;", &format!("var t = b; {}", branches("a", "t"))),
    );
}

fn try_mutants(source: &str) {
    let original = Original::new(compile(source));
    assert!(original.try_mutant(&[]));
    let has_tape = |&seed: &u64| {
        let Draws(mut draws) = Draws::new(seed);
        let change = [1, 255, 4, 252, 40, 216, draws.random()][draws.random_range(0..7)];
        println!("seed {seed}");
        original.try_mutant(&[draws.random(), draws.random(), change])
    };
    assert!(seeds(400).filter(has_tape).count() > 20);
}

#[test]
fn circoms_field_is_known_by_its_code() {
    let wasm = compile(&circom::squares(0));
    let find = |part: &[u8]| wasm.windows(part.len()).position(|it| it == part).unwrap();
    // The mask of 254 bits, the 254 that shifts are compared with, and the name that gets a shortcut.
    let mask = find(&[0x42, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x3f]) + 1;
    let edits = [
        (mask, &[0xfe][..]),
        (find(&[8, 0xfe, 0, 0, 0, 0, 0, 0, 0]) + 1, &[7]),
        (find(b"Fr_bor") + 3, b"sub"),
    ];
    assert!(trace(&wasm, &inputs(r#"{"x": 3}"#)).1.is_ok());
    for (at, bytes) in edits {
        let mut changed = wasm.clone();
        changed[at..][..bytes.len()].copy_from_slice(bytes);
        let why = trace(&changed, &inputs(r#"{"x": 3}"#)).1.err().unwrap();
        assert!(why.ends_with("is not circom's"), "{why}");
    }
}

#[test]
fn a_lane_that_reads_beyond_its_array_or_never_ends_is_left_to_the_webassembly() {
    let wasm = calling(
        "function f(a) { var all[2] = [5, 6]; while (a == 7) { all[0]++; } return all[a]; }",
    );
    let inputs =
        inputs(r#"[{"a": 0}, {"a": 50}, {"a": 7}, {"a": -4}, {"a": 1}, {"a": [1, 1]}, {"b": 1}]"#);
    let (calculator, tape) = trace(&wasm, &inputs);
    let tape = tape.unwrap();
    assert_eq!(served(&tape, &inputs), [true, false, false, false, true, false, false]);
    assert!(calculator.calculate(&inputs[1..2], 1, &Interest::default().wanted(), || ()).is_ok());
    compare(&calculator, &tape, &inputs);
}

#[test]
fn a_hint_ends_when_nobody_waits_for_it() {
    let wasm = calling("function f(a) { var n = 0; while (n != a) { n++; } return n; }");
    let (calculator, interest) = (Calculator::compile(&wasm).unwrap(), Interest::default());
    let (wanted, short) = (interest.wanted(), inputs(r#"{"a": 1}"#));
    // Hints may take twice as long as the sample did.
    let tape = Tape::trace(&wasm, &slow_sample(&calculator, &short[0]).unwrap(), ROOM).unwrap();
    let long = inputs(&format!("[{}]", [r#"{"a": 5000000}"#; 16].join(",")));
    assert_eq!(served(&tape, &long[..1]), [true]);
    let mut made = std::thread::scope(|scope| {
        scope.spawn(move || {
            std::thread::sleep(Duration::from_millis(100));
            drop(interest);
        });
        tape.run(Kernel::current(), &long, &wanted)
    });
    // The last lane's turn would have come after many seconds.
    assert!(made.pop().unwrap().is_none());
}

#[test]
fn a_trace_that_loops_or_explodes_is_ended_by_its_counts() {
    for (body, expected) in [
        ("var i = 0; while (a == a) { i++; }", "it runs too long"),
        ("var x = a; while (a == a) { x = x * x + a; }", "it has too many operations"),
    ] {
        let wasm = calling(&format!("function f(a) {{ if (a == 7) {{ {body} }} return a; }}"));
        assert_eq!(trace(&wasm, &inputs(r#"{"a": 1}"#)).1.err().unwrap(), expected);
    }
}

#[test]
fn a_function_with_too_many_ways_through_it_becomes_a_hint() {
    let wasm = calling(
        "function g(a, n) { if (n == 0) { return a; } if (a & 1) { return g(a >> 1, n - 1) + 1; } return 3 * g(a >> 1, n - 1); }
         function f(a) { return g(a, 40); }",
    );
    let inputs = inputs(r#"[{"a": 1}, {"a": -1}, {"a": 123456789012345}, {"a": 0}]"#);
    let (calculator, tape) = trace(&wasm, &inputs);
    assert_eq!(compare(&calculator, &tape.unwrap(), &inputs), 4);
}

#[test]
fn a_tape_is_kept_unless_it_is_damaged_or_others_can_write_it_and_a_wrong_one_is_dropped() {
    let (cache, interest, inputs) =
        (tempfile::tempdir().unwrap(), Interest::default(), inputs(r#"{"x": 1}"#));
    let [wasm, other] = [0, 5].map(|error| compile(&circom::squares(error)));
    let open = |wasm| OwnCalculator::compile(wasm, 202, Some(cache.path())).unwrap();
    let witness =
        |it: &OwnCalculator| it.calculate(&inputs, 2, &interest.wanted(), || ()).unwrap().remove(0);
    let output = |wasm| witness(&open(wasm)).get(1).unwrap();
    assert_eq!([output(&wasm), output(&other)], [1, 6].map(Into::into));
    circom::swap_tape(cache.path(), &wasm, &other);
    let calculator = open(&wasm);
    let wrong = witness(&calculator);
    assert_eq!(wrong.get(1).unwrap(), 6.into());
    assert_eq!(calculator.confirms(&inputs[0], &wrong, &interest.wanted()), Ok(false));
    assert_eq!(
        calculator.confirms(&inputs[0], &witness(&calculator), &interest.wanted()),
        Ok(true)
    );

    let path = circom::traced(cache.path(), &wasm);
    let forged = fs::read(&path).unwrap();
    fs::set_permissions(&path, PermissionsExt::from_mode(0o666)).unwrap();
    assert_eq!(output(&wasm), 1.into());
    fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
    // One that is cut off, and one with another module's seal, are traced again.
    for bytes in
        [&forged[..forged.len() - 1], &fs::read(circom::traced(cache.path(), &other)).unwrap()]
    {
        fs::write(&path, bytes).unwrap();
        assert_eq!(output(&wasm), 1.into());
        assert!(fs::read(circom::traced(cache.path(), &wasm)).unwrap() != bytes);
        assert_eq!(output(&wasm), 1.into());
    }
}

#[test]
fn a_tape_that_comes_during_a_batch_gives_the_rest_of_it() {
    let (cache, interest) = (tempfile::tempdir().unwrap(), Interest::default());
    let [wasm, other] = [0, 5].map(|error| compile(&circom::squares(error)));
    let inputs = inputs(r#"[{"x": 1}, {"x": 0}, {"x": 1}, {"x": 0}]"#);
    let outputs = |wasm, progress: &(dyn Fn() + Sync)| {
        let calculator = OwnCalculator::compile(wasm, 202, Some(cache.path())).unwrap();
        let all = calculator.calculate(&inputs, 1, &interest.wanted(), progress).unwrap();
        Vec::from_iter(all.iter().map(|it| it.get(1).unwrap()))
    };
    outputs(&other, &|| ());
    let swap = || circom::swap_tape(cache.path(), &wasm, &other);
    assert_eq!(outputs(&wasm, &swap), [1, 5, 6, 5].map(Into::into));
}

#[test]
fn a_slow_tape_rests_while_it_leaves_its_inputs_and_is_then_tried_again() {
    let (cache, interest) = (tempfile::tempdir().unwrap(), Interest::default());
    let function =
        |more| format!("function f(a) {{ var all[2] = [5, 6]; return all[a] + {more}; }}");
    let [wasm, other] = [0, 10].map(|more| calling(&function(more)));
    // Each is another command. The tape's output is 15, and the WebAssembly's is 5.
    let output = |wasm, json: &str, count| {
        let calculator = OwnCalculator::compile(wasm, 102, Some(cache.path())).unwrap();
        let inputs = inputs(&format!("[{}]", vec![json; count].join(",")));
        calculator.calculate(&inputs, 2, &interest.wanted(), || ()).unwrap()[0].get(1).unwrap()
    };
    let (served, left) = (r#"{"a": 0}"#, r#"{"a": 50}"#);
    assert_eq!([&wasm, &other].map(|it| output(it, served, 1)), [5, 15].map(Into::into));
    circom::swap_tape(cache.path(), &wasm, &other);
    output(&wasm, left, 16);
    assert_eq!(output(&wasm, served, 1), 15.into());
    output(&wasm, left, 1000);
    assert_eq!(output(&wasm, served, 1), 5.into());
    output(&wasm, served, 15_000);
    assert_eq!(output(&wasm, served, 1), 15.into());
}
