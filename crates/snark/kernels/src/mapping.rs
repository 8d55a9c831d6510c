//! Files read as memory. This lives here because mapping a file takes `unsafe`.

use std::{fs::File, io};

/// The bytes that `file` has now. Its pages are file cache, which the kernel may drop at any time,
/// so random access to a file of any size costs no memory of the process's own.
///
/// The file may be filled while it is mapped, but must not be cut short, and no byte may be read
/// before it has its final value.
#[allow(unsafe_code)]
pub fn map_file(file: &File) -> io::Result<impl AsRef<[u8]> + Send + Sync + use<>> {
    // SAFETY: the mapping is read-only and this program never changes a byte it has read.
    // No program can stop another from cutting a file short; that ends this one with SIGBUS.
    unsafe { memmap2::Mmap::map(file) }
}
