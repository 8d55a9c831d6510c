//! The C library's heaps. This lives here because setting them up takes `unsafe`.

/// Call it before starting threads, in a process where many threads take turns at large buffers.
///
/// glibc gives each thread a heap, up to eight for each core, and what one heap has freed no other
/// can use. `journal/witness-path.md` has what that did to a coordinator's memory.
#[allow(unsafe_code)]
pub fn share_heaps() {
    // SAFETY: it takes two integers, and only changes a setting of the allocator.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 4);
    }
}

/// Call it before starting threads, in a process that proves chunk after chunk on `threads` of them.
///
/// Each step frees tens of megabytes that the next one needs. Left alone, glibc returns them to the
/// kernel, which clears every page again, and the thread that fetches inputs has a heap to itself.
#[allow(unsafe_code)]
pub fn keep_heaps(threads: u32) {
    // SAFETY: as in `share_heaps`.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, threads as i32);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 128 << 20);
    }
    let _ = threads;
}

/// Returns free pages to the kernel. By itself glibc does so only at the end of a heap, so one small
/// block that lasts keeps all that a burst once needed below it.
#[allow(unsafe_code)]
pub fn trim_heaps() {
    // SAFETY: it takes an integer, and touches only memory that is free.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::malloc_trim(0);
    }
}
