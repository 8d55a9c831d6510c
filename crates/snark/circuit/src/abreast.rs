//! Reading several witnesses *abreast*: one wire of them all is one vector.
//!
//! The wires of files are copied and transposed a page at a time. The latest pages are kept, and
//! take little enough room to stay in the processor's cache.

mod lanes;

use ark_bn254::Fr;
use shardproof_kernels::{MAX_LANES, Packed};

use self::lanes::Lanes;
use crate::Witness;

const PAGE_WIRES: usize = 16;
/// A page has one place among each, by its number.
const INTEGER_PAGES: usize = 1024;
const FIELD_PAGES: usize = 64;
/// Reading a page takes about as long as so many uses of a wire do, one witness at a time.
const USES_A_PAGE: usize = 4;
/// So many pages may be read beyond what their uses pay for.
const SPARE_PAGES: usize = 1 << 13;

/// One wire of every witness, where each value is below 2^32.
#[derive(Clone, Copy, Default)]
pub struct Integers {
    /// By witness.
    pub values: [u32; MAX_LANES],
    /// None of them is larger. Within this module, `u64::MAX` says that some value is too large.
    pub bound: u64,
}

/// Up to one witness for each lane. Spare lanes repeat the last.
///
/// A read gives `None` if a value on its page cannot be read, or if the reads have been too scattered
/// to gain from pages. The caller then takes the witnesses one by one.
pub struct Abreast<'a, P> {
    witnesses: &'a [&'a Witness],
    /// If they can be read in this way, no page is.
    lanes: Option<Lanes<'a, P>>,
    last: u32,
    integers: Pages<Integers, INTEGER_PAGES>,
    held: Pages<P, FIELD_PAGES>,
    /// The page that was read last, witness after witness.
    words: Vec<Fr>,
    /// The uses of wires that no reading of a page has spent.
    credit: usize,
}

struct Pages<T, const COUNT: usize> {
    /// The number of the page that has each place, and where its wires begin.
    places: Box<[(usize, usize); COUNT]>,
    wires: Vec<T>,
}

impl<T: Copy, const COUNT: usize> Pages<T, COUNT> {
    const FREE: usize = usize::MAX;

    fn new() -> Self {
        let wires = Vec::with_capacity(COUNT * PAGE_WIRES);
        Self { places: Box::new([(Self::FREE, 0); COUNT]), wires }
    }

    #[inline(always)]
    fn find(&self, wire: u32) -> Option<usize> {
        let (page, offset) = (wire as usize / PAGE_WIRES, wire as usize % PAGE_WIRES);
        let (holder, start) = self.places[page % COUNT];
        (holder == page).then_some(start + offset)
    }

    /// The room for this page's wires, which are to be overwritten.
    #[inline(always)]
    fn claim(&mut self, page: usize, blank: T) -> &mut [T] {
        let (holder, start) = &mut self.places[page % COUNT];
        if std::mem::replace(holder, page) == Self::FREE {
            *start = self.wires.len();
            self.wires.resize(*start + PAGE_WIRES, blank);
        }
        &mut self.wires[*start..][..PAGE_WIRES]
    }
}

impl<'a, P: Packed> Abreast<'a, P> {
    /// No wire beyond the `last` may be asked for.
    pub fn new(witnesses: &'a [&'a Witness], last: u32) -> Self {
        assert!((1..=P::LANES).contains(&witnesses.len()));
        let (integers, held, credit) = (Pages::new(), Pages::new(), SPARE_PAGES * USES_A_PAGE);
        let lanes = Lanes::of(witnesses);
        Self { witnesses, lanes, last, integers, held, words: Vec::new(), credit }
    }

    /// The inner result is `None` if a value may be 2^32 or more.
    #[inline(always)]
    pub fn integers(&mut self, wire: u32) -> Option<Option<&Integers>> {
        if self.lanes.is_some() {
            return self.lanes.as_mut()?.integers(wire);
        }
        self.credit += 1;
        if self.integers.find(wire).is_none() {
            self.read(wire, false)?;
        }
        let own = &self.integers.wires[self.integers.find(wire)?];
        Some((own.bound != u64::MAX).then_some(own))
    }

    /// Whether [`Self::scaled`] gives values as they are [held](crate::held_as), and not as they are.
    #[inline(always)]
    pub fn are_held(&self) -> bool {
        self.lanes.is_none()
    }

    /// The values, at the [scale](Self::are_held) that takes no product.
    #[inline(always)]
    pub fn scaled(&mut self, wire: u32) -> Option<&P> {
        if self.lanes.is_some() {
            return self.lanes.as_mut()?.values(wire);
        }
        self.credit += 1;
        if self.held.find(wire).is_none() {
            self.read(wire, true)?;
        }
        Some(&self.held.wires[self.held.find(wire)?])
    }

    #[inline(always)]
    fn read(&mut self, wire: u32, is_for_field: bool) -> Option<()> {
        P::out_of_line(
            #[inline(always)]
            || self.read_page(wire as usize / PAGE_WIRES, is_for_field),
        )
    }

    #[inline(always)]
    fn read_page(&mut self, page: usize, mut is_for_field: bool) -> Option<()> {
        self.credit = self.credit.checked_sub(USES_A_PAGE)?;
        let first = (page * PAGE_WIRES) as u32;
        let last = self.last.min(first + (PAGE_WIRES as u32 - 1));
        let (count, words) = (last.checked_sub(first)? as usize + 1, &mut self.words);
        words.clear();
        let wires = |page: usize| page * PAGE_WIRES..(page + 1) * PAGE_WIRES;
        self.witnesses.iter().for_each(|it| it.prefetch(wires(page)));
        for witness in self.witnesses {
            witness.prefetch(wires(page + 1));
            witness.append_held(first..=last, words).ok()?;
        }
        for _ in self.witnesses.len()..P::LANES {
            words.extend_from_within(words.len() - count..);
        }
        for (at, own) in
            self.integers.claim(page, Integers::default())[..count].iter_mut().enumerate()
        {
            let (mut lows, mut highs) = (0, 0);
            for lane in 0..P::LANES {
                let [low, x, y, z] = words[lane * count + at].0.0;
                (own.values[lane], lows, highs) = (low as u32, lows | low, highs | x | y | z);
            }
            own.bound = if lows >> 32 | highs == 0 { lows } else { u64::MAX };
            is_for_field |= own.bound == u64::MAX;
        }
        if is_for_field {
            for (at, own) in self.held.claim(page, P::zero())[..count].iter_mut().enumerate() {
                *own = P::gather(|lane| &words[lane * count + at]);
            }
        }
        Some(())
    }
}
