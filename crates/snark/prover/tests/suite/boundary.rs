//! Outside the prover, only the lab's liars know a step by name. Everything else reads the plan, so
//! that a new barrier changes none of it.

use std::fs;
use std::path::{Path, PathBuf};

use shardproof_prover::{Grouping, Plan};

use crate::sample::Sample;

/// The prover, the liars, which of them lies where, their command's help, and the model of each step's time.
const MAY_KNOW: [&str; 7] = [
    "prover",
    "accountable/examples/one_liar.rs",
    "lab/src/rogue",
    "lab/src/faults.rs",
    "lab/src/simulator/timed.rs",
    "lab/src/simulator/model.rs",
    "cli/src/bin/shardproof-lab/rogue.rs",
];
/// Names of steps that are also everyday words of a web page.
const EVERYDAY: [&str; 2] = ["table", "open"];

fn sources(path: &Path) -> Vec<PathBuf> {
    let is_test = path.file_stem().is_some_and(|stem| stem == "tests");
    if is_test || MAY_KNOW.iter().any(|known| path.ends_with(known)) {
        return Vec::new();
    }
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| sources(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

#[test]
fn only_the_prover_and_the_liars_name_a_step() {
    let plan = Plan::new(&Sample::new(100, 4).cut(4).key, 1, Grouping::One);
    let names = plan.barriers().iter().map(|barrier| barrier.name);
    let in_pages: Vec<_> =
        names.clone().filter(|name| !EVERYDAY.contains(name)).map(String::from).collect();
    let in_rust = names.flat_map(|name| {
        let variant = name[..1].to_uppercase() + &name[1..];
        ["Step", "Query", "Answer"]
            .map(|kind| format!("{kind}::{variant}"))
            .into_iter()
            .chain([format!("{name:?}")])
    });
    let in_rust: Vec<_> =
        in_rust.chain(["Step::", "Query::{", "Answer::Grid"].map(String::from)).collect();

    let (mut read, mut found) = (0, Vec::new());
    for file in sources(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")) {
        let words = match file.extension().and_then(|extension| extension.to_str()) {
            Some("rs") => &in_rust,
            Some("js" | "css" | "html") => &in_pages,
            _ => continue,
        };
        let text = fs::read_to_string(&file).unwrap();
        let shipped = text.split("#[cfg(test)]\nmod tests {").next().unwrap();
        let named = words.iter().filter(|word| shipped.contains(*word));
        found.extend(named.map(|word| format!("{} has {word}", file.display())));
        read += 1;
    }
    assert!(read > 100, "only {read} files were read");
    assert!(found.is_empty(), "take these from the prover's plan: {found:#?}");
}
