//! A URL that reads one range of a blob, in which several inputs may lie.

use std::fmt;
use std::ops::Range;

/// Written as `URL#START-END+SKIP`. The URL is good only with this very range in a `Range` header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RangeLink<'a> {
    /// A signed URL of a blob.
    pub url: &'a str,
    /// The bytes of that blob which it may read.
    pub range: Range<u64>,
    /// The input starts so many bytes into the range.
    pub skip: u64,
}

impl<'a> RangeLink<'a> {
    /// `None` for the URL of a whole blob.
    pub fn parse(link: &'a str) -> Option<Self> {
        let (url, fragment) = link.split_once('#')?;
        let (range, skip) = fragment.split_once('+')?;
        let (start, end) = range.split_once('-')?;
        let range = start.parse().ok()?..end.parse().ok()?;
        (!range.is_empty()).then_some(Self { url, range, skip: skip.parse().ok()? })
    }

    /// The value of the `Range` header.
    pub fn header(&self) -> String {
        format!("bytes={}-{}", self.range.start, self.range.end - 1)
    }
}

impl fmt::Display for RangeLink<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}#{}-{}+{}", self.url, self.range.start, self.range.end, self.skip)
    }
}

/// A source's URL, which may be empty, and its voucher. With both, it is written as `URL#VOUCHER`.
pub fn split_voucher(key: &str) -> (&str, Option<&str>) {
    match key.split_once('#') {
        _ if key.starts_with(super::VOUCHER_PREFIX) => ("", Some(key)),
        Some((url, rest)) if rest.starts_with(super::VOUCHER_PREFIX) => (url, Some(rest)),
        _ => (key, None),
    }
}
