//! Keeping a calculator's machine code on disk, since compiling takes longer than a witness does.

use std::fs::{DirBuilder, File};
use std::io::{Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use rustix::fs::{Mode, OFlags, openat};
use shardproof_circuit::Digest;
use tempfile::NamedTempFile;
use wasmtime::{Module, Result, ensure, format_err};

use crate::{Calculator, Error, module::ENGINE};

impl Calculator {
    /// Like [`Self::compile`], but only once for each `folder`. It does without one that it cannot use.
    pub fn compile_once(wasm: &[u8], folder: &Path) -> Result<Self, Error> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
        let Ok(own) = made.and_then(|()| NamedTempFile::new_in(folder)) else {
            return Self::compile(wasm);
        };
        let source = Digest::of(wasm);
        let name = format!("{source}.compiled");
        if let Ok(module) = load(folder, &name, source, own.as_file()) {
            return Self::of(&module);
        }
        let calculator = Self::compile(wasm)?;
        let _ = keep(calculator.module.module(), &folder.join(name), source, own);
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
fn load(folder: &Path, name: &str, source: Digest, own: &File) -> Result<Module> {
    let (folder, mut bytes) = (File::open(folder)?, Vec::new());
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let mut file = File::from(openat(&folder, name, flags, Mode::empty())?);
    // Whoever can write the folder can give this name to another of the user's files, such as a download.
    for found in [folder.metadata()?, file.metadata()?] {
        ensure!(
            found.uid() == own.metadata()?.uid() && found.mode() & 0o022 == 0,
            "others can write it"
        );
    }
    file.read_to_end(&mut bytes)?;
    let sound = bytes.split_last_chunk().filter(|(code, found)| seal(source, code) == **found);
    let (code, _) = sound.ok_or_else(|| format_err!("it is damaged"))?;
    // SAFETY: only this user can have written and named the file, and its seal shows that it is still
    // what `serialize` gave. wasmtime itself refuses code for another version, setting or processor.
    unsafe { Module::deserialize(&ENGINE, code) }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn no_code_is_loaded_from_a_folder_that_others_can_write() {
        let (folder, source) = (tempfile::tempdir().unwrap(), Digest::default());
        let own = || NamedTempFile::new_in(&folder).unwrap();
        let module = Module::new(&ENGINE, wat::parse_str("(module)").unwrap()).unwrap();
        keep(&module, &folder.path().join("code"), source, own()).unwrap();
        for (mode, is_loaded) in [(0o755, true), (0o775, false), (0o1777, false)] {
            std::fs::set_permissions(&folder, PermissionsExt::from_mode(mode)).unwrap();
            assert_eq!(load(folder.path(), "code", source, own().as_file()).is_ok(), is_loaded);
        }
    }
}
