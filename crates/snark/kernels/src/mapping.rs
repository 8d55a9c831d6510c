//! Files read as memory. This lives here because mapping a file takes `unsafe`.
//!
//! Reading a page that the file no longer has, or that the disk cannot read, raises SIGBUS. That ends
//! the process, unless it has called [`survive_mapping_faults`].

use std::os::unix::fs::FileTypeExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::{fs::File, io, iter, mem, ptr};

use libc::{SIGBUS, c_int, c_void, siginfo_t};

/// The addresses of one mapping, or zeros. These form a list that only grows, so that a signal
/// handler can read it with no lock.
struct Extent {
    start: AtomicUsize,
    end: AtomicUsize,
    next: OnceLock<Box<Extent>>,
}

static EXTENTS: Extent = Extent::free();
static FAULTS: AtomicU64 = AtomicU64::new(0);

impl Extent {
    const fn free() -> Self {
        Self { start: AtomicUsize::new(0), end: AtomicUsize::new(0), next: OnceLock::new() }
    }

    fn of(bytes: &[u8]) -> &'static Self {
        let (start, mut extent) = (bytes.as_ptr() as usize, &EXTENTS);
        while extent.start.compare_exchange(0, start, SeqCst, SeqCst).is_err() {
            extent = extent.next.get_or_init(|| Box::new(Self::free()));
        }
        extent.end.store(start + bytes.len(), SeqCst);
        extent
    }
}

struct Mapping(memmap2::Mmap, &'static Extent);

impl AsRef<[u8]> for Mapping {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        self.1.end.store(0, SeqCst);
        self.1.start.store(0, SeqCst);
    }
}

/// The bytes that `file` has now. Its pages are file cache, which the kernel may drop at any time,
/// so random access to a file of any size costs no memory of the process's own.
///
/// The file may be filled while it is mapped, but must not be cut short, and no byte may be read
/// before it has its final value.
#[allow(unsafe_code)]
pub fn map_file(file: &File) -> io::Result<impl AsRef<[u8]> + Send + Sync + use<>> {
    match file.metadata()?.file_type() {
        kind if kind.is_dir() => return Err(io::Error::other("it is a folder")),
        kind if kind.is_fifo() => return Err(io::Error::other("it is a pipe: save it as a file")),
        _ => {}
    }
    // SAFETY: the mapping is read-only and this program never changes a byte it has read.
    // No program can stop another from changing a file, so readers trust no byte to stay as it was.
    let map = unsafe { memmap2::Mmap::map(file) }?;
    let extent = Extent::of(&map);
    Ok(Mapping(map, extent))
}

/// From now on a mapping that cannot be read turns into zeros. Whoever calls this must act on nothing
/// that it has read from one, unless [`mapping_faults`] is what it was before the file was mapped.
#[allow(unsafe_code)]
pub fn survive_mapping_faults() {
    let handler: extern "C" fn(c_int, *mut siginfo_t, *mut c_void) = on_fault;
    // SAFETY: zeros are a valid `sigaction`, and the handler has the type that `SA_SIGINFO` asks for.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = handler as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(SIGBUS, &action, ptr::null_mut());
    }
}

/// How often a mapping has turned into zeros.
pub fn mapping_faults() -> u64 {
    FAULTS.load(SeqCst)
}

#[allow(unsafe_code)]
extern "C" fn on_fault(_: c_int, info: *mut siginfo_t, _: *mut c_void) {
    // SAFETY: the system passes a valid record, which has an address for this signal.
    let address = unsafe { (*info).si_addr() } as usize;
    let all = iter::successors(Some(&EXTENTS), |extent| extent.next.get().map(Box::as_ref));
    // Another thread's extent may change hands while it is read. That of this mapping cannot.
    let read = |extent: &Extent| extent.start.load(SeqCst)..extent.end.load(SeqCst);
    let mut ranges = all.filter_map(|extent| Some(read(extent)).filter(|it| *it == read(extent)));
    let zeros = ranges.find(|range| range.contains(&address)).map(|range| {
        FAULTS.fetch_add(1, SeqCst);
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
        // SAFETY: the range is one whole mapping, which the faulting thread has borrowed. It stays
        // readable, and is unmapped as before.
        unsafe {
            libc::mmap(range.start as *mut c_void, range.len(), libc::PROT_READ, flags, -1, 0)
        }
    });
    if zeros.is_none_or(|zeros| zeros == libc::MAP_FAILED) {
        // SAFETY: both calls are allowed in a handler. The signal then ends the process as usual.
        unsafe {
            libc::signal(SIGBUS, libc::SIG_DFL);
            libc::raise(SIGBUS);
        }
    }
}
