//! Times a calculator on one thread:
//! `cargo bench -p shardproof-calculator --bench calculate -- CIRCUIT.wasm INPUTS...`

use std::{env, error::Error, fs, time::Instant};

use shardproof_calculator::{Calculator, Input, Interest};
use shardproof_circuit::Digest;

fn main() -> Result<(), Box<dyn Error>> {
    let args = Vec::from_iter(env::args().skip(1).filter(|arg| !arg.starts_with("--")));
    let [wasm, paths @ ..] = &args[..] else { return Ok(()) };
    let inputs = Vec::from_iter(Input::read(paths)?.into_iter().map(|(_, input)| input));
    let start = Instant::now();
    let calculator = Calculator::compile(&fs::read(wasm)?)?;
    println!("compiled in {:.2?}", start.elapsed());
    let (start, interest) = (Instant::now(), Interest::default());
    let witnesses = calculator.calculate(&inputs, 1, &interest.wanted(), || ())?;
    println!("{:.3} s a witness", start.elapsed().as_secs_f64() / inputs.len() as f64);
    let all = Vec::from_iter(witnesses.iter().flat_map(|it| Digest::of(&it.to_bytes()).0));
    println!("they have the digest {}", Digest::of(&all));
    Ok(())
}
