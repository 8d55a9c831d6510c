//! Keeping a calculator's machine code on disk, since compiling takes longer than a witness does.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use shardproof_circuit::Digest;
use tempfile::NamedTempFile;
use wasmtime::{Module, Result, ensure, format_err};

use crate::{Calculator, Error, module::ENGINE};

impl Calculator {
    /// Like [`Self::compile`], but only once for each `folder`. It does without one that it cannot use.
    pub fn compile_once(wasm: &[u8], folder: &Path) -> Result<Self, Error> {
        let Ok(own) = fs::create_dir_all(folder).and_then(|()| NamedTempFile::new_in(folder))
        else {
            return Self::compile(wasm);
        };
        let source = Digest::of(wasm);
        let path = folder.join(format!("{source}.compiled"));
        if let Ok(module) = load(&path, source, own.as_file()) {
            return Self::of(&module);
        }
        let calculator = Self::compile(wasm)?;
        let _ = keep(calculator.module.module(), &path, source, own);
        Ok(calculator)
    }
}

fn seal(source: Digest, code: &[u8]) -> [u8; 32] {
    Digest::of(&[source.0, Digest::of(code).0].concat()).0
}

fn keep(module: &Module, path: &Path, source: Digest, mut file: NamedTempFile) -> Result<()> {
    let code = module.serialize()?;
    file.write_all(&code)?;
    file.write_all(&seal(source, &code))?;
    Ok(file.persist(path).map(drop)?)
}

/// `own` is a file that this user has just made.
#[expect(unsafe_code, reason = "wasmtime cannot check machine code")]
fn load(path: &Path, source: Digest, own: &File) -> Result<Module> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    let (found, own) = (file.metadata()?, own.metadata()?);
    ensure!(found.uid() == own.uid() && found.mode() & 0o022 == 0, "others can write it");
    file.read_to_end(&mut bytes)?;
    let sound = bytes.split_last_chunk().filter(|(code, found)| seal(source, code) == **found);
    let (code, _) = sound.ok_or_else(|| format_err!("it is damaged"))?;
    // SAFETY: only this user can have written the file, and its seal shows that it is still what
    // `serialize` gave. wasmtime itself refuses code for another version, setting or processor.
    unsafe { Module::deserialize(&ENGINE, code) }
}
