//! Which of the coordinator's modules may import which.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

const MACHINES: [&str; 3] = ["ledger", "scheduler", "proving"];

/// A module's code, without its tests and comments.
fn code(path: &Path) -> String {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().map(|entry| code(&entry.unwrap().path())).collect();
    }
    let text = fs::read_to_string(path).unwrap_or_default();
    let lines = text.lines().take_while(|line| *line != "#[cfg(test)]");
    let lines = lines.filter(|line| !line.trim().starts_with("//") && !path.ends_with("tests.rs"));
    lines.collect::<Vec<_>>().join("\n")
}

fn module(name: &str) -> String {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("src").join(name);
    code(&path) + &code(&path.with_extension("rs"))
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|word| !word.is_empty())
}

/// The first name of each path that follows `crate::`.
fn roots(code: &str) -> BTreeSet<&str> {
    let mut roots = BTreeSet::new();
    for rest in code.split("crate::").skip(1) {
        roots.extend(words(rest).next());
        let mut depth = 0;
        for (at, c) in rest.char_indices() {
            depth += i32::from(c == '{') - i32::from(c == '}');
            match (depth, c) {
                (0, _) => break,
                (1, ',') if !rest[at + 1..].trim_start().starts_with('}') => {
                    roots.extend(words(&rest[at..]).next())
                }
                _ => {}
            }
        }
    }
    roots
}

fn imports() -> BTreeMap<String, BTreeSet<String>> {
    let lib = module("lib");
    let names = lib.lines().filter_map(|line| line.split_once("mod ")?.1.strip_suffix(';'));
    // A name that the crate exports stands for the module that it is from.
    let mut homes: BTreeMap<_, _> = names.clone().map(|name| (name, name)).collect();
    for line in lib.split_once("pub use self::{").unwrap().1.lines() {
        homes.extend(words(line).filter_map(|name| Some((name, words(line).next()?))));
    }
    let of = |name: &str| {
        let code = module(name);
        let imported = roots(&code).into_iter().map(|root| homes[root]);
        imported.filter(|other| *other != name).map(String::from).collect()
    };
    names.map(|name| (name.into(), of(name))).collect()
}

#[test]
fn there_is_no_import_cycle() {
    let mut left = imports();
    while let Some(leaf) =
        left.keys().find(|name| left[*name].iter().all(|i| !left.contains_key(i)))
    {
        left.remove(&leaf.clone());
    }
    assert!(left.is_empty(), "there is a cycle among {left:#?}");
}

#[test]
fn only_the_core_knows_all_three_state_machines_and_none_knows_another() {
    for (name, imported) in imports() {
        let known = MACHINES.iter().filter(|machine| imported.contains(**machine)).count();
        match name.as_str() {
            "core" => assert_eq!(known, 3),
            name if MACHINES.contains(&name) => assert_eq!(known, 0, "{name} has {imported:?}"),
            name => assert!(known < 3, "{name} has {imported:?}"),
        }
    }
}

#[test]
fn the_scheduler_uses_no_type_of_the_prover() {
    for name in ["scheduler", "work"] {
        assert!(!module(name).contains("shardproof_prover"), "{name}");
    }
}
