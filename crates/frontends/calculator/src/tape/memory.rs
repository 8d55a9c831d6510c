//! A calculator's memory, in which each word of 32 bits says what is known of it.
//!
//! circom's functions change an element's form in place, so its bytes depend on the inputs even where
//! its value does not. An element is therefore held as a value, and no integer can be read out of it.

use std::ops::Range;

use ark_bn254::Fr;
use ark_ff::{BigInt, PrimeField};

use super::graph::Value;
use super::module::Module;
use super::operators::number;
use super::runtime::PRIVATE;
use super::{Traced, ensure};
use crate::module::GROWTH_BYTES;

pub const ELEMENT: usize = 40;
const WORD: usize = 4;
const WORDS: usize = ELEMENT / WORD;
const PAGE: usize = 1 << 16;
const MAX_UNDONE: usize = 1 << 18;

/// The trace has not set it, or it differs from lane to lane in a way that no value describes.
const UNSET: u8 = 0;
/// Its bytes are the WebAssembly's.
const PLAIN: u8 = 1;
/// The first word of an element.
const HEAD: u8 = 2;
/// The same, if the element is sure to be long and not in Montgomery's form.
const NORMAL: u8 = 3;
const BODY: u8 = 4;

// circom's flags.
const LONG: u32 = 1 << 31;
const MONTGOMERY: u32 = 1 << 30;

const fn element_tags(head: u8) -> [u8; WORDS] {
    let mut tags = [BODY; WORDS];
    tags[0] = head;
    tags
}

/// Of two elements, by their addresses.
#[inline(always)]
pub fn are_apart(a: usize, b: usize) -> bool {
    a.abs_diff(b) >= ELEMENT
}

/// A copy of one word, or of an element's.
#[derive(Clone, Copy, PartialEq)]
pub struct Cell {
    pub at: usize,
    pub len: usize,
    tags: [u8; WORDS],
    bytes: [u8; ELEMENT],
}

/// Where a function of circom may write: its results, its frame and those above, and the top of the stack.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct Fence {
    pub results: Range<usize>,
    pub frame: usize,
}

impl Fence {
    #[inline(always)]
    fn admits(&self, at: usize, end: usize) -> bool {
        at >= self.frame || at == 0 || (at >= self.results.start && end <= self.results.end)
    }
}

pub struct Memory {
    bytes: Vec<u8>,
    tags: Vec<u8>,
    /// The WebAssembly has at least so many bytes, in every lane.
    pub size: usize,
    most: usize,
    constants: Range<usize>,
    /// Where the stack starts.
    bottom: usize,
    /// From here on nothing is set.
    high: usize,
    /// Where the last write ended, which before a call is the end of its arguments.
    pub written: usize,
    /// Writes below this address note in `undo` what they replace.
    pub noted_below: usize,
    pub undo: Vec<Cell>,
    /// That of the hint which this memory is for. No write may leave it.
    pub floor: Fence,
    /// That of the function which is being tried.
    pub fence: Option<Fence>,
    pub has_left_fence: bool,
}

impl Cell {
    pub fn value(&self) -> Option<Value> {
        decode(&self.tags, &self.bytes)
    }

    pub fn unset(self) -> Self {
        Self { tags: [UNSET; WORDS], ..self }
    }
}

#[inline(always)]
fn decode(tags: &[u8; WORDS], bytes: &[u8; ELEMENT]) -> Option<Value> {
    let word = |at: usize| u64::from_le_bytes(bytes.as_chunks().0[at]);
    if *tags != element_tags(HEAD) && *tags != element_tags(NORMAL) {
        return decode_plain(tags, [0, 1, 2, 3, 4].map(word));
    }
    Some(match word(0) {
        0 => Value::Small(word(1) as i64),
        1 => Value::Node(word(1) as u32),
        _ => Value::Large(BigInt([word(1), word(2), word(3), word(4)])),
    })
}

/// Only a form that circom's functions could have made has a value.
#[cold]
fn decode_plain(tags: &[u8; WORDS], [first, long @ ..]: [u64; 5]) -> Option<Value> {
    let (short, long) = (i64::from(first as i32), BigInt(long));
    let unfolded = || Fr::new_unchecked(long).into_bigint();
    match (first >> 32) as u32 {
        _ if *tags != [PLAIN; WORDS] => None,
        0 => Some(Value::Small(short)),
        _ if long >= Fr::MODULUS => None,
        MONTGOMERY => (unfolded() == number(short)).then_some(Value::Small(short)),
        LONG => Some(Value::of(long)),
        flags => (flags == LONG | MONTGOMERY).then(|| Value::of(unfolded())),
    }
}

impl Memory {
    /// What it takes, with a stack as large as circom's circuits need.
    pub fn most_bytes(module: &Module) -> u64 {
        (module.bytes + module.bytes / WORD) as u64
    }

    /// As an instance begins.
    pub fn whole(module: &Module) -> Traced<Self> {
        let mut it = Self::with(module, &module.data)?;
        it.tags[0] = PLAIN;
        it.bottom = it.top()?;
        let below_stack = it.tags.get_mut(PRIVATE.end / WORD..it.bottom / WORD);
        below_stack.ok_or("its stack is misplaced")?.fill(PLAIN);
        ensure(it.constants.end <= it.bottom, "its stack is misplaced")?;
        it.high = it.bottom;
        it.read_constants()
    }

    /// For hints, which may read nothing else that they are not given.
    pub fn of_constants(module: &Module) -> Traced<Self> {
        Self::with(module, &module.data[module.data.len().saturating_sub(1)..])?.read_constants()
    }

    fn with(module: &Module, data: &[(usize, Vec<u8>)]) -> Traced<Self> {
        let (size, constants) = (module.bytes, module.constants.clone());
        let is_placed = constants.start >= PRIVATE.end && constants.start.is_multiple_of(WORD);
        ensure(is_placed && size > 0, "its constants are misplaced")?;
        let mut bytes = vec![0; size];
        for (at, data) in data {
            bytes.get_mut(*at..at + data.len()).ok_or("it traps")?.copy_from_slice(data);
        }
        Ok(Self {
            bytes,
            tags: vec![UNSET; size / WORD],
            size,
            most: size + GROWTH_BYTES as usize / 4,
            bottom: constants.end,
            high: constants.end,
            constants,
            written: 0,
            noted_below: 0,
            undo: Vec::new(),
            floor: Fence::default(),
            fence: None,
            has_left_fence: false,
        })
    }

    fn read_constants(mut self) -> Traced<Self> {
        let all = std::mem::take(&mut self.constants);
        ensure(all.len().is_multiple_of(ELEMENT), "its constants are misplaced")?;
        self.tags[all.start / WORD..all.end / WORD].fill(PLAIN);
        for at in all.clone().step_by(ELEMENT) {
            self.set(at, self.peek(at)?.ok_or("a constant is malformed")?)?;
        }
        Ok(Self { constants: all, ..self })
    }

    /// Of the stack.
    pub fn top(&self) -> Traced<usize> {
        Ok(self.load(0, WORD)? as usize)
    }

    /// Makes room up to this address, as circom does for a frame.
    pub fn grow(&mut self, end: usize) -> Traced<()> {
        ensure(end <= self.most, "its stack is too large")?;
        self.size = self.size.max(end.next_multiple_of(PAGE));
        if self.size > self.bytes.len() {
            self.bytes.resize(self.size, 0);
            self.tags.resize(self.size / WORD, UNSET);
        }
        Ok(())
    }

    /// Unsets the stack from here on. Returns about how much work that was.
    pub fn forget(&mut self, from: usize) -> Traced<u64> {
        ensure(from >= self.bottom, "its stack is misplaced")?;
        let end = self.high.div_ceil(WORD);
        let all = &mut self.tags[(from / WORD).min(end)..end];
        all.fill(UNSET);
        self.high = self.high.min(from);
        Ok(all.len() as u64 / 8)
    }

    #[inline(always)]
    pub fn load(&self, at: usize, len: usize) -> Traced<u64> {
        ensure(at + len <= self.size, "it traps")?;
        let is_plain =
            self.tags[at / WORD..(at + len).div_ceil(WORD)].iter().all(|&it| it == PLAIN);
        ensure(is_plain, "it reads an integer that the trace has not set")?;
        Ok(self.bytes[at..at + len].iter().rev().fold(0, |all, &byte| all << 8 | u64::from(byte)))
    }

    /// Of a word, or of one byte.
    pub fn store(&mut self, at: usize, len: usize, value: u32) -> Traced<()> {
        let word = if len == WORD { at } else { at - at % WORD };
        self.prepare(word, WORD)?;
        self.bytes[at..at + len].copy_from_slice(&value.to_le_bytes()[..len]);
        let tag = &mut self.tags[word / WORD];
        *tag = if len == WORD || *tag == PLAIN { PLAIN } else { UNSET };
        Ok(())
    }

    /// Comes before every write.
    #[inline(always)]
    fn prepare(&mut self, at: usize, len: usize) -> Traced<()> {
        let end = at + len;
        let avoids = |range: &Range<usize>| at >= range.end || end <= range.start;
        let is_free = avoids(&self.constants) && avoids(&PRIVATE) && self.floor.admits(at, end);
        ensure(is_free && end <= self.size && at.is_multiple_of(WORD), "it writes out of place")?;
        self.has_left_fence |= self.fence.as_ref().is_some_and(|it| !it.admits(at, end));
        if at < self.noted_below {
            ensure(self.undo.len() < MAX_UNDONE, "an arm writes too much")?;
            self.undo.push(self.cell(at, len));
        }
        (self.written, self.high) = (end, self.high.max(end));
        Ok(())
    }

    pub fn cell(&self, at: usize, len: usize) -> Cell {
        let mut cell = Cell { at, len, tags: [UNSET; WORDS], bytes: [0; ELEMENT] };
        cell.tags[..len / WORD].copy_from_slice(&self.tags[at / WORD..][..len / WORD]);
        cell.bytes[..len].copy_from_slice(&self.bytes[at..][..len]);
        cell
    }

    /// Puts back a cell, and takes no note of it.
    pub fn restore(&mut self, Cell { at, len, tags, bytes }: &Cell) {
        self.tags[at / WORD..][..len / WORD].copy_from_slice(&tags[..len / WORD]);
        self.bytes[*at..][..*len].copy_from_slice(&bytes[..*len]);
        self.high = self.high.max(at + len);
    }

    pub fn write(&mut self, cell: &Cell) -> Traced<()> {
        self.prepare(cell.at, cell.len).map(|()| self.restore(cell))
    }

    #[inline(always)]
    fn parts(&self, at: usize) -> Traced<(&[u8; WORDS], &[u8; ELEMENT])> {
        ensure(at + ELEMENT <= self.size && at.is_multiple_of(WORD), "it reads out of place")?;
        self.tags[at / WORD..].first_chunk().zip(self.bytes[at..].first_chunk()).ok_or("it traps")
    }

    /// An element's value, if it has one, for a function that leaves its form as it is.
    #[inline(always)]
    pub fn peek(&self, at: usize) -> Traced<Option<Value>> {
        self.parts(at).map(|(tags, bytes)| decode(tags, bytes))
    }

    /// An element's value, for a function that may change its form.
    #[inline(always)]
    pub fn get(&mut self, at: usize) -> Traced<Value> {
        let (tags, bytes) = self.parts(at)?;
        let value = decode(tags, bytes).ok_or("it reads an element that the trace has not set")?;
        if tags[0] != HEAD {
            self.put(at, Some(value), HEAD)?;
        }
        Ok(value)
    }

    #[inline(always)]
    pub fn set(&mut self, at: usize, value: Value) -> Traced<()> {
        self.put(at, Some(value), HEAD)
    }

    /// What is unset may be copied, as circom does with the unused ends of arrays.
    #[inline(always)]
    pub fn set_or_unset(&mut self, at: usize, value: Option<Value>) -> Traced<()> {
        self.put(at, value, HEAD)
    }

    #[inline(always)]
    pub fn copy(&mut self, to: usize, from: usize) -> Traced<()> {
        ensure(to == from || are_apart(to, from), "elements overlap")?;
        self.set_or_unset(to, self.peek(from)?)
    }

    /// One after another, upwards.
    pub fn copy_many(&mut self, to: usize, from: usize, count: usize) -> Traced<()> {
        let (len, words) = (count * ELEMENT, from / WORD..(from + count * ELEMENT) / WORD);
        // A part of an element must not join a part of another.
        let is_whole = [words.start, words.end, (to + len) / WORD]
            .iter()
            .all(|&at| self.tags.get(at) != Some(&BODY));
        let is_readable = from + len <= self.size && from.is_multiple_of(WORD);
        if count < 2
            || to < self.noted_below
            || to.abs_diff(from) < len
            || !is_whole
            || !is_readable
        {
            return (0..len).step_by(ELEMENT).try_for_each(|at| self.copy(to + at, from + at));
        }
        self.prepare(to, len)?;
        self.tags.copy_within(words, to / WORD);
        self.bytes.copy_within(from..from + len, to);
        Ok(())
    }

    #[inline(always)]
    pub fn fill(&mut self, to: usize, from: usize, count: usize) -> Traced<()> {
        let (len, value) = (count * ELEMENT, self.peek(from)?);
        if count < 2 || to < self.noted_below || (from + ELEMENT > to && from < to + len) {
            return (to..to + len).step_by(ELEMENT).try_for_each(|at| self.copy(at, from));
        }
        self.set_or_unset(to, value)?;
        self.prepare(to, len)?;
        let (&tags, &bytes) = self.parts(to)?;
        self.tags[to / WORD..][..len / WORD].as_chunks_mut().0.fill(tags);
        self.bytes[to..][..len].as_chunks_mut().0.fill(bytes);
        Ok(())
    }

    pub fn set_normal(&mut self, at: usize, value: Value) -> Traced<()> {
        self.put(at, Some(value), NORMAL)
    }

    /// Whether the element's last 32 bytes are its value, so that the host can read or replace them.
    pub fn is_normal(&self, at: usize) -> Traced<bool> {
        let has_flags = || self.load(at + WORD, WORD) == Ok(LONG.into());
        Ok(*self.parts(at)?.0 == element_tags(NORMAL) || has_flags())
    }

    #[inline(always)]
    fn put(&mut self, at: usize, value: Option<Value>, head: u8) -> Traced<()> {
        self.prepare(at, ELEMENT)?;
        let tags = if value.is_some() { element_tags(head) } else { [UNSET; WORDS] };
        self.tags[at / WORD..][..WORDS].copy_from_slice(&tags);
        let words: &mut [[u8; 8]] = self.bytes[at..][..ELEMENT].as_chunks_mut().0;
        let mut fill =
            |all: &[u64]| words.iter_mut().zip(all).for_each(|(to, it)| *to = it.to_le_bytes());
        match value {
            Some(Value::Small(x)) => fill(&[0, x as u64]),
            Some(Value::Node(id)) => fill(&[1, id.into()]),
            Some(Value::Large(BigInt([a, b, c, d]))) => fill(&[2, a, b, c, d]),
            None => {}
        }
        Ok(())
    }
}
