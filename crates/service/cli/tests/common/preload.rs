//! Faults that a process meets in its calls to the C library.

use std::process::Command;

use crate::common::Folder;

/// Compiles a library for `LD_PRELOAD`, and returns its path.
pub fn library(folder: &Folder, source: &str) -> String {
    let [file, library] = ["preload.c", "preload.so"].map(|name| folder.path(name));
    std::fs::write(&file, source).unwrap();
    let built =
        Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &file]).status();
    assert!(built.unwrap().success());
    library.display().to_string()
}
