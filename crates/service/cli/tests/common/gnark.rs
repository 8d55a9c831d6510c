//! The files of `tests/gnark/`.

use std::fs::{self, File};
use std::path::Path;

/// Writes NAME.ccs and NAME.solved into the folder.
pub fn unpack(name: &str, folder: &Path) {
    for file in ["ccs", "solved"].map(|kind| format!("{name}.{kind}")) {
        let packed =
            fs::read(format!("{}/../../../tests/gnark/{file}.xz", env!("CARGO_MANIFEST_DIR")));
        let mut out = File::create(folder.join(file)).unwrap();
        lzma_rs::xz_decompress(&mut &packed.unwrap()[..], &mut out).unwrap();
    }
}

/// Copies a solved witness, with the last bit of one wire flipped.
pub fn falsify(witness: &Path, wire: usize, copy: &Path) {
    let mut file = fs::read(witness).unwrap();
    file[4 + 32 * wire + 31] ^= 1;
    fs::write(copy, file).unwrap();
}
