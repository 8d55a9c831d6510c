//! An allocator for a coordinator, whose threads hand each other many small blocks.
//!
//! On glibc's few heaps those threads wait for each other's locks. mimalloc
//! takes none, but it raises the peaks if it has the large buffers too. See `journal/allocator.md`.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use mimalloc::MiMalloc;

const SMALL_BYTES: usize = 1 << 10;

static IS_SPLIT: AtomicBool = AtomicBool::new(false);

/// The system's allocator, until [`Self::split`].
pub struct TwoHeaps;

impl TwoHeaps {
    /// From now on, small blocks come from mimalloc.
    pub fn split() {
        // Huge pages would make all that any thread has reserved resident.
        mimalloc::option_set_enabled(mimalloc::sys::mi_option_allow_thp, false);
        IS_SPLIT.store(true, Relaxed);
    }
}

fn is_small(bytes: usize) -> bool {
    bytes <= SMALL_BYTES && IS_SPLIT.load(Relaxed)
}

/// A small block from before the split is the system's.
fn is_mimallocs(block: *mut u8, layout: Layout) -> bool {
    // SAFETY: it takes any address, and reads only mimalloc's own map of pages.
    is_small(layout.size()) && unsafe { mimalloc::sys::mi_any_heap_contains(block.cast()) }
}

// SAFETY: each call passes its caller's promises on, and a block goes back to the allocator that made
// it. mimalloc has only small blocks, and whoever holds one of them has seen the split.
unsafe impl GlobalAlloc for TwoHeaps {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match is_small(layout.size()) {
            true => unsafe { MiMalloc.alloc(layout) },
            false => unsafe { System.alloc(layout) },
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match is_small(layout.size()) {
            true => unsafe { MiMalloc.alloc_zeroed(layout) },
            false => unsafe { System.alloc_zeroed(layout) },
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match is_mimallocs(block, layout) {
            true => unsafe { MiMalloc.dealloc(block, layout) },
            false => unsafe { System.dealloc(block, layout) },
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        match (is_mimallocs(block, layout), is_small(bytes)) {
            (false, _) => unsafe { System.realloc(block, layout, bytes) },
            (true, true) => unsafe { MiMalloc.realloc(block, layout, bytes) },
            (true, false) => unsafe {
                let larger = System.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
                if !larger.is_null() {
                    larger.copy_from_nonoverlapping(block, layout.size());
                    MiMalloc.dealloc(block, layout);
                }
                larger
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static HEAPS: TwoHeaps = TwoHeaps;

    fn in_mimalloc(block: &mut Vec<u8>) -> bool {
        is_mimallocs(block.as_mut_ptr(), Layout::array::<u8>(block.capacity()).unwrap())
    }

    #[test]
    fn a_block_keeps_its_bytes_through_the_split_and_across_the_limit() {
        let early = vec![1; 100];
        TwoHeaps::split();
        for (mut block, is_late) in [(early, false), (vec![1; 100], true)] {
            for bytes in [200, SMALL_BYTES, SMALL_BYTES + 1] {
                block.reserve_exact(bytes - block.len());
                block.resize(bytes, 1);
                assert_eq!(in_mimalloc(&mut block), is_late && bytes <= SMALL_BYTES);
                assert!(block.iter().all(|&byte| byte == 1));
            }
            block.truncate(3);
            block.shrink_to_fit();
            assert!(!in_mimalloc(&mut block) && block == [1; 3]);
        }
    }
}
