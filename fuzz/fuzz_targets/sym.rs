//! .sym files, with the text of a failure whose wires they are to name.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardproof_circuit::Symbols;
use shardproof_fuzz::split;

thread_local!(static FILE: tempfile::NamedTempFile = tempfile::NamedTempFile::new().unwrap());

fuzz_target!(|bytes: &[u8]| {
    let ([file, text], path) = (split(bytes), FILE.with(|it| it.path().to_owned()));
    std::fs::write(&path, file).unwrap();
    let text = String::from_utf8_lossy(text);
    if let Ok(named) = Symbols::open(path).unwrap().name_wires(&text) {
        assert!(named == text || !file.is_empty() && text.contains("wire "));
    }
});
