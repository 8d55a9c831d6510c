//! A list of points that an MSM reads at random.
//!
//! On pages of 4 KiB, most reads of a long list miss the TLB, and in a virtual machine that costs a
//! tenth to a quarter of an MSM's time. So a long list has a mapping of its own, on huge pages.
#![allow(unsafe_code)]

use std::ops::{Deref, DerefMut, Range};

use memmap2::MmapMut;

use super::point::Point;

const HUGE_PAGE: usize = 2 << 20;

pub(super) enum List {
    Short(Vec<Point>),
    /// The rest of the mapping is never touched, and takes no memory.
    Long(MmapMut, Range<usize>),
}

impl List {
    /// The identity is all zeros, as a new mapping is.
    pub fn identities(len: usize) -> Self {
        let bytes = len.checked_mul(size_of::<Point>()).expect("the points fit in memory");
        if bytes < HUGE_PAGE {
            return Self::Short(vec![Point::IDENTITY; len]);
        }
        let mapping = MmapMut::map_anon(bytes + HUGE_PAGE).expect("the points fit in memory");
        let start = mapping.as_ptr().addr().wrapping_neg() % HUGE_PAGE;
        // It is only advice, which a system without huge pages refuses.
        #[cfg(target_os = "linux")]
        let _ = mapping.advise_range(memmap2::Advice::HugePage, start, bytes - bytes % HUGE_PAGE);
        Self::Long(mapping, start..start + bytes)
    }
}

impl Deref for List {
    type Target = [Point];

    fn deref(&self) -> &[Point] {
        match self {
            Self::Short(points) => points,
            // SAFETY: a point is 64 bytes of plain integers, for which every bit pattern is valid.
            Self::Long(mapping, used) => unsafe { mapping[used.clone()].align_to().1 },
        }
    }
}

impl DerefMut for List {
    fn deref_mut(&mut self) -> &mut [Point] {
        match self {
            Self::Short(points) => points,
            // SAFETY: as in `deref`.
            Self::Long(mapping, used) => unsafe { mapping[used.clone()].align_to_mut().1 },
        }
    }
}

impl Clone for List {
    fn clone(&self) -> Self {
        let mut copy = Self::identities(self.len());
        copy.copy_from_slice(self);
        copy
    }
}
