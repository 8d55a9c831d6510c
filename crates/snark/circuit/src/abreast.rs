//! Reading several witnesses *abreast*: one wire of them all is one vector.
//!
//! Wires are copied and transposed a page at a time. The latest pages are kept, and take little
//! enough room to stay in the processor's cache.

use ark_bn254::Fr;
use shardproof_kernels::{MAX_LANES, Packed};

use crate::Witness;
use crate::interleaved::{Interleaved, Wire};

const PAGE_WIRES: usize = 16;
/// A page has one place among each, by its number.
const INTEGER_PAGES: usize = 1024;
const FIELD_PAGES: usize = 64;
/// Reading a page takes about as long as so many uses of a wire do, one witness at a time.
const USES_A_PAGE: usize = 4;
/// So many pages may be read beyond what their uses pay for.
const SPARE_PAGES: usize = 1 << 13;

const IN_ORDER: [usize; MAX_LANES] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];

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
    /// If they are all lanes of that, and each one's number there.
    interleaved: Option<(&'a Interleaved, [usize; MAX_LANES])>,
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
        let interleaved = interleaved(witnesses);
        Self { witnesses, interleaved, last, integers, held, words: Vec::new(), credit }
    }

    /// The inner result is `None` if a value is 2^32 or more.
    #[inline(always)]
    pub fn integers(&mut self, wire: u32) -> Option<Option<&Integers>> {
        self.credit += 1;
        if self.integers.find(wire).is_none() {
            self.read(wire, false)?;
        }
        let own = &self.integers.wires[self.integers.find(wire)?];
        Some((own.bound != u64::MAX).then_some(own))
    }

    /// The values as they are [held](crate::held_as).
    #[inline(always)]
    pub fn held(&mut self, wire: u32) -> Option<&P> {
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
        if let Some((all, lanes)) = &self.interleaved {
            (last + 1..).take(PAGE_WIRES).for_each(|wire| all.prefetch(wire));
            let integers = &mut self.integers.claim(page, Integers::default())[..count];
            for (wire, own) in (first..).zip(integers.iter_mut()) {
                own.bound = u64::MAX;
                if let Wire::Short(values) = all.wire(wire)? {
                    own.values = lanes.map(|lane| values[lane]);
                    own.bound = own.values.iter().fold(0, |all, it| all | it).into();
                }
                is_for_field |= own.bound == u64::MAX;
            }
            if is_for_field {
                let held = self.held.claim(page, P::zero()).iter_mut().zip(integers);
                for (wire, (own, short)) in (first..).zip(held) {
                    let long;
                    let (values, lanes) = match all.wire(wire)? {
                        Wire::Long(values) => (values, lanes),
                        Wire::Short(_) => {
                            long = short.values.map(|it| Fr::new_unchecked(it.into()));
                            (&long[..], &IN_ORDER)
                        }
                    };
                    *own = P::gather(|lane| &values[lanes[lane]]);
                }
            }
            return Some(());
        }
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

fn interleaved<'a>(witnesses: &[&'a Witness]) -> Option<(&'a Interleaved, [usize; MAX_LANES])> {
    let (all, mut numbers) = (&*witnesses[0].lane()?.all, [0; MAX_LANES]);
    for (at, number) in numbers.iter_mut().enumerate() {
        let lane = witnesses[at.min(witnesses.len() - 1)].lane()?;
        *number = std::ptr::eq(&*lane.all, all).then_some(lane.number)?;
    }
    Some((all, numbers))
}
