//! Small blocks come from jemalloc, and large ones from the C library. See journal/allocator.md.
//!
//! A coordinator's threads hand each other small blocks all the time, and on glibc's few heaps they
//! wait for each other's locks. jemalloc keeps such blocks in a cache for each thread. Large buffers
//! stay on the heaps that each role has tuned, so a proving step reuses the last one's pages.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr::null_mut;

use tikv_jemallocator::Jemalloc;

/// The largest block that jemalloc caches.
const SMALL_BYTES: usize = 32 << 10;

#[global_allocator]
static BY_SIZE: BySize = BySize;

struct BySize;

fn is_small(bytes: usize) -> bool {
    bytes <= SMALL_BYTES
}

/// Returns jemalloc's free pages to the kernel, and says whether it did. By itself it does so only in
/// arenas that are still in use.
pub fn purge() -> bool {
    // Number 4096 stands for all arenas.
    let all = c"arena.4096.purge".as_ptr();
    // SAFETY: the name ends with a zero, and this command reads and writes no value.
    unsafe { tikv_jemalloc_sys::mallctl(all, null_mut(), null_mut(), null_mut(), 0) == 0 }
}

// SAFETY: each call passes its caller's promises on. A block is freed with the size that it has, so it
// goes back to the allocator that made it.
unsafe impl GlobalAlloc for BySize {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match is_small(layout.size()) {
            true => unsafe { Jemalloc.alloc(layout) },
            false => unsafe { System.alloc(layout) },
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match is_small(layout.size()) {
            true => unsafe { Jemalloc.alloc_zeroed(layout) },
            false => unsafe { System.alloc_zeroed(layout) },
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match is_small(layout.size()) {
            true => unsafe { Jemalloc.dealloc(block, layout) },
            false => unsafe { System.dealloc(block, layout) },
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        match (is_small(layout.size()), is_small(bytes)) {
            (true, true) => unsafe { Jemalloc.realloc(block, layout, bytes) },
            (false, false) => unsafe { System.realloc(block, layout, bytes) },
            _ => unsafe {
                let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, layout.size().min(bytes));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_keeps_its_bytes_across_the_limit_and_back() {
        let mut block = vec![1u8; 3];
        for bytes in
            [SMALL_BYTES, SMALL_BYTES + 1, 4 * SMALL_BYTES, SMALL_BYTES + 1, SMALL_BYTES, 3]
        {
            let kept = block.len().min(bytes);
            block.reserve_exact(bytes - kept);
            block.truncate(kept);
            assert!(block.iter().zip(0..).all(|(&byte, at)| at < 3 || byte == (at % 251) as u8));
            block.extend((kept..bytes).map(|at| (at % 251) as u8));
            block.shrink_to_fit();
            assert!(purge());
            assert_eq!((block.capacity(), &block[..3]), (bytes, &[1; 3][..]));
        }
    }
}
