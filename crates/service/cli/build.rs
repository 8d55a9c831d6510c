//! Names the sources that `shardproof` is built from, so that the lab can tell a stale one.

use std::path::Path;
use std::{fs, io};

const LEFT_OUT: [&str; 7] =
    ["lab", "laws", "conformance", "shardproof-lab", "tests", "benches", "examples"];

fn main() -> io::Result<()> {
    let mut hasher = blake3::Hasher::new();
    absorb(Path::new("../../../Cargo.lock"), &mut hasher)?;
    absorb(Path::new("../.."), &mut hasher)?;
    println!("cargo::rustc-env=SHARDPROOF_SOURCES={}", &hasher.finalize().to_hex()[..12]);
    Ok(())
}

fn absorb(path: &Path, hasher: &mut blake3::Hasher) -> io::Result<()> {
    if path.is_file() {
        println!("cargo::rerun-if-changed={}", path.display());
        hasher.update(blake3::hash(&fs::read(path)?).as_bytes());
    } else if path.is_dir() && !LEFT_OUT.iter().any(|name| path.ends_with(name)) {
        let entries = fs::read_dir(path)?.map(|entry| Ok(entry?.path()));
        let mut paths = entries.collect::<io::Result<Vec<_>>>()?;
        paths.sort();
        paths.iter().try_for_each(|path| absorb(path, hasher))?;
    }
    Ok(())
}
