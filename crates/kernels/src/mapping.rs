//! Files read as memory. This lives here because mapping a file takes `unsafe`.

use std::{fs::File, io};

/// The bytes that `file` has now. Its pages are file cache, which the kernel may drop at any time,
/// so random access to a file of any size costs no memory of the process's own.
///
/// The file may grow while it is mapped, but must not be cut short or rewritten.
#[allow(unsafe_code)]
pub fn map_file(file: &File) -> io::Result<impl AsRef<[u8]> + Send + Sync + use<>> {
    // SAFETY: the mapping is read-only and this program only ever appends to the files it maps.
    // No program can stop another from cutting a file short; that ends this one with SIGBUS.
    unsafe { memmap2::Mmap::map(file) }
}
