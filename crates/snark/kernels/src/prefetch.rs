//! Asking for memory before it is needed.
#![allow(unsafe_code)]

/// Starts loading the cache line of `items[index]`. An index out of range does no harm.
#[inline(always)]
pub fn prefetch<T>(items: &[T], index: usize) {
    let _address = items.as_ptr().wrapping_add(index);
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 processor has SSE. A prefetch accesses nothing and never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(_address.cast()) }
    }
}
