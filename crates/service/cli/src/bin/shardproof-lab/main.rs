//! The binary that puts the service under strain. One file a command.

mod bench;
mod bench_blame;
mod bench_sum;
mod campaign;
mod demo;
mod demo_market;
mod folder;
mod fused_coordinator;
mod hive;
mod pact;
mod rogue;
mod sibling;
mod simulate;
mod simulate_autoscale;
mod simulate_fleet;
mod simulate_lending;
mod taped;
mod underpayer;

use std::process::ExitCode;

use shardproof_local::binaries::LAB;

#[derive(clap::Subcommand)]
enum Command {
    Demo(demo::Args),
    DemoMarket(demo_market::Args),
    Bench(bench::Args),
    BenchBlame(bench_blame::Args),
    BenchSum(bench_sum::Args),
    Taped(taped::Args),
    Rogue(Box<rogue::Args>),
    Hive(Box<hive::Args>),
    Pact(pact::Args),
    Simulate(simulate::Args),
    SimulateFleet(simulate_fleet::Args),
    SimulateAutoscale(simulate_autoscale::Args),
    SimulateLending(simulate_lending::Args),
    Campaign(campaign::Args),
    #[command(hide = true)]
    FusedCoordinator(fused_coordinator::Args),
    #[command(hide = true)]
    Underpayer(underpayer::Args),
}

fn main() -> ExitCode {
    let about = "Shardproof under strain: the demo, the benchmark, rogue workers and fault tests";
    shardproof::main(LAB, about, |command, output| match command {
        Command::Demo(args) => demo::run(args, output),
        Command::DemoMarket(args) => demo_market::run(args, output),
        Command::Bench(args) => bench::run(args, output),
        Command::BenchBlame(args) => bench_blame::run(args, output),
        Command::BenchSum(args) => bench_sum::run(args, output),
        Command::Taped(args) => taped::run(args, output),
        Command::Rogue(args) => rogue::run(*args, output),
        Command::Hive(args) => hive::run(*args),
        Command::Pact(args) => pact::run(args),
        Command::Simulate(args) => simulate::run(args, output),
        Command::SimulateFleet(args) => simulate_fleet::run(args, output),
        Command::SimulateAutoscale(args) => simulate_autoscale::run(args, output),
        Command::SimulateLending(args) => simulate_lending::run(args, output),
        Command::Campaign(args) => campaign::run(args, output),
        Command::FusedCoordinator(args) => fused_coordinator::run(args, output),
        Command::Underpayer(args) => underpayer::run(args, output),
    })
}
