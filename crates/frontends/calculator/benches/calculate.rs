//! Times a calculator and its tape, in the CPU time of one thread, and compares their witnesses:
//! `cargo bench -p shardproof-calculator --bench calculate -- CIRCUIT.wasm INPUTS...`

use std::{env, error::Error, fs, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use shardproof_calculator::{Calculator, Input, Interest, Tape};
use shardproof_circuit::Witness;
use shardproof_kernels::Kernel;

/// With its milliseconds.
fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let cpu =
        || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("it is positive");
    let (start, result) = (cpu(), work());
    (result, (cpu() - start).as_secs_f64() * 1e3)
}

fn main() -> Result<(), Box<dyn Error>> {
    let args = Vec::from_iter(env::args().skip(1).filter(|arg| !arg.starts_with("--")));
    let [wasm, paths @ ..] = &args[..] else { return Ok(()) };
    // As the commands do.
    shardproof_kernels::keep_heaps(1);
    let inputs = Vec::from_iter(Input::read(paths)?.into_iter().map(|(_, input)| input));
    let (wasm, interest, count) = (fs::read(wasm)?, Interest::default(), inputs.len() as f64);
    let ((calculator, compiling), wanted) =
        (timed(|| Calculator::compile(&wasm)), &interest.wanted());
    let calculator = calculator?;
    let one = |input| calculator.calculate(input, 1, wanted, || ()).ok()?.pop();
    let (theirs, time) = timed(|| Vec::from_iter(inputs.chunks(1).map(one)));
    println!("WebAssembly: {:.2} ms a witness, compiled in {compiling:.0} ms", time / count);

    let first = theirs.iter().position(Option::is_some).ok_or("no input has a witness")?;
    let sample = calculator.sample(&inputs[first], wanted)?;
    let (tape, tracing) = timed(|| Tape::trace(&wasm, &sample, 4 << 30));
    let tape = tape.map_err(|why| format!("no tape after {tracing:.0} ms: {why}"))?;
    for kernel in Kernel::available() {
        let (mut times, mut left) = ([0.0; 5], 0);
        for own in &mut times {
            let ours;
            (ours, *own) = timed(|| tape.run(kernel, &inputs, wanted));
            left = ours.iter().zip(&theirs).filter(|it| it.0.is_none() && it.1.is_some()).count();
            for (ours, theirs) in ours.iter().zip(&theirs).filter(|it| it.0.is_some()) {
                let [ours, theirs] = [ours, theirs].map(|it| it.as_ref().map(Witness::words));
                assert!(ours == theirs, "a witness differs");
            }
        }
        times.sort_by(f64::total_cmp);
        let [least, _, median, _, most] = times.map(|it| it / count);
        let gain = time / count / median;
        println!(
            "{kernel}: {median:.2} ms ({least:.2} to {most:.2}), {gain:.1} times as fast, {left} left"
        );
    }
    println!("traced in {tracing:.0} ms, to {} bytes", tape.into_bytes().len());
    Ok(())
}
