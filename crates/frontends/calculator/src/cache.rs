//! Keeping a calculator's machine code on disk, since compiling takes longer than a witness does.

use std::fs::{DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use rustix::fs::{Mode, OFlags, openat};
use shardproof_digest::Digest;
use tempfile::NamedTempFile;
use wasmtime::{Module, Result, format_err};

use crate::{Calculator, Error, module::ENGINE};

impl Calculator {
    /// Like [`Self::compile`], but only once for each `folder`. It does without one that it cannot use.
    pub fn compile_once(wasm: &[u8], folder: &Path) -> Result<Self, Error> {
        let _ = DirBuilder::new().recursive(true).mode(0o700).create(folder);
        let source = Digest::of(wasm);
        let name = format!("{source}.compiled");
        if let Ok(module) = load(folder, &name, source) {
            return Self::of(&module);
        }
        let calculator = Self::compile(wasm)?;
        let _ = keep(calculator.module.module(), folder, &name, source);
        Ok(calculator)
    }
}

fn seal(source: Digest, content: &[u8]) -> [u8; 32] {
    Digest::of(&[source.0, Digest::of(content).0].concat()).0
}

/// Writes `content`, and then a seal which shows that it is whole and was made of `source`.
pub(crate) fn write_sealed(source: Digest, content: &[u8], to: &mut impl Write) -> io::Result<()> {
    to.write_all(content)?;
    to.write_all(&seal(source, content))?;
    to.flush()
}

pub(crate) fn unsealed(source: Digest, mut bytes: Vec<u8>) -> Option<Vec<u8>> {
    let (content, found) = bytes.split_last_chunk()?;
    let len = (seal(source, content) == *found).then_some(content.len())?;
    bytes.truncate(len);
    Some(bytes)
}

pub(crate) fn read_sealed(source: Digest, mut file: File) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).ok()?;
    unsealed(source, bytes)
}

/// Opens a file that only this user can have written and named.
pub(crate) fn open_private(folder: &Path, name: &str, flags: OFlags) -> io::Result<File> {
    // A file system may give this user's files another owner.
    let (user, folder) = (tempfile::tempfile_in(folder)?.metadata()?.uid(), File::open(folder)?);
    let private = |file: File| match file.metadata()? {
        found if found.uid() == user && found.mode() & 0o022 == 0 => Ok(file),
        _ => Err(io::Error::other("others can write it")),
    };
    let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    // Whoever can write the folder can give this name to another of the user's files, such as a download.
    private(openat(private(folder)?, name, flags, Mode::RUSR | Mode::WUSR)?.into())
}

fn keep(module: &Module, folder: &Path, name: &str, source: Digest) -> Result<()> {
    let mut file = NamedTempFile::new_in(folder)?;
    write_sealed(source, &module.serialize()?, &mut file)?;
    Ok(file.persist(folder.join(name)).map(drop)?)
}

#[expect(unsafe_code, reason = "wasmtime cannot check machine code")]
fn load(folder: &Path, name: &str, source: Digest) -> Result<Module> {
    let code = read_sealed(source, open_private(folder, name, OFlags::RDONLY)?);
    let code = code.ok_or_else(|| format_err!("it is damaged"))?;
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
        let module = Module::new(&ENGINE, wat::parse_str("(module)").unwrap()).unwrap();
        keep(&module, folder.path(), "code", source).unwrap();
        for (mode, is_loaded) in [(0o755, true), (0o775, false), (0o1777, false)] {
            std::fs::set_permissions(&folder, PermissionsExt::from_mode(mode)).unwrap();
            assert_eq!(load(folder.path(), "code", source).is_ok(), is_loaded);
        }
    }
}
