//! From an input's JSON to circom's signals, by the rules of its own `witness_calculator.js`.
//!
//! Arrays are flattened. An object is a bus, whose fields are the signals `name.field`. A value is
//! taken modulo the prime. Unlike JavaScript, we read a number of any length exactly.

use std::collections::BTreeMap;
use std::hash::Hasher;

use ark_bn254::Fr;
use ark_ff::AdditiveGroup;
use serde_json::{Value, from_str, value::RawValue};
use wasmtime::{Result, ensure, format_err};

const MAX_DEPTH: usize = 32;
/// A bus's name is copied for each of its fields.
const MAX_NAME_BYTES: usize = 500;
/// Up to here, a number that a program wrote as `5.0` or `1e3` has not been rounded.
const MAX_EXACT_FLOAT: f64 = (1u64 << 53) as f64;
/// So many fit 64 bits in any base up to 16.
const DIGITS_A_WORD: usize = 15;

pub(crate) struct Signal<'a> {
    pub name: &'a str,
    values: Vec<&'a str>,
}

impl Signal<'_> {
    pub fn len(&self) -> usize {
        self.values.len()
    }

    /// A calculator knows a signal only by the two halves of this.
    pub fn hash(&self) -> (u32, u32) {
        let mut hasher = fnv::FnvHasher::default();
        hasher.write(self.name.as_bytes());
        ((hasher.finish() >> 32) as u32, hasher.finish() as u32)
    }

    pub fn values(&self) -> impl Iterator<Item = Result<Fr>> {
        self.values.iter().enumerate().map(|(at, json)| {
            let name = self.name;
            scalar(json).ok_or_else(|| {
                format_err!("Value {at} of input signal {name} is not an exact integer: {json:.90}")
            })
        })
    }
}

type Each<'a> = &'a mut dyn FnMut(Signal) -> Result<()>;

/// Calls `each` for every signal of a JSON object, in the order of their names.
pub(crate) fn visit(object: &str, each: Each) -> Result<()> {
    walk("", object, 0, each)
}

/// The same object with each value as a decimal string, which every calculator reads alike.
pub(crate) fn in_decimal(object: &str) -> Result<String> {
    // It bounds the depth, and names a wrong value.
    visit(object, &mut |signal| signal.values().try_for_each(|value| value.map(drop)))?;
    Ok(decimal(object)?.to_string())
}

fn decimal(json: &str) -> Result<Value> {
    if json.starts_with('[') {
        from_str::<Vec<&RawValue>>(json)?.into_iter().map(|item| decimal(item.get())).collect()
    } else if json.starts_with('{') {
        let fields = from_str::<BTreeMap<String, &RawValue>>(json)?.into_iter();
        fields.map(|(name, field)| Ok((name, decimal(field.get())?))).collect()
    } else {
        Ok(scalar(json).ok_or_else(|| format_err!("{json:.90} is no integer"))?.to_string().into())
    }
}

fn walk(name: &str, json: &str, depth: usize, each: Each) -> Result<()> {
    ensure!(name.len() <= MAX_NAME_BYTES, "The name of signal {name:.40}... is too long");
    let mut values = Vec::new();
    flatten(name, json, depth, &mut values)?;
    if !values.first().is_some_and(|first| first.starts_with('{')) {
        return each(Signal { name, values });
    }
    drop(values);
    if json.starts_with('[') {
        let mut buses = from_str::<Vec<&RawValue>>(json)?.into_iter().enumerate();
        return buses
            .try_for_each(|(at, bus)| walk(&format!("{name}[{at}]"), bus.get(), depth + 1, each));
    }
    let dot = if depth == 0 { "" } else { "." };
    let mut fields = from_str::<BTreeMap<String, &RawValue>>(json)?.into_iter();
    fields.try_for_each(|(key, it)| walk(&format!("{name}{dot}{key}"), it.get(), depth + 1, each))
}

fn flatten<'a>(name: &str, json: &'a str, depth: usize, all: &mut Vec<&'a str>) -> Result<()> {
    ensure!(depth <= MAX_DEPTH, "Input signal {name} is nested over {MAX_DEPTH} deep");
    if json.starts_with('[') {
        let mut items = from_str::<Vec<&RawValue>>(json)?.into_iter();
        return items.try_for_each(|item| flatten(name, item.get(), depth + 1, all));
    }
    all.push(json);
    Ok(())
}

fn scalar(json: &str) -> Option<Fr> {
    match json {
        "true" | "false" => Some((json == "true").into()),
        _ if json.starts_with('"') => integer(from_str::<String>(json).ok()?.trim()),
        _ => integer(json).or_else(|| whole_float(json)),
    }
}

/// A JSON number with a point or an exponent. The nearest double may be whole though the number is
/// not, so its digits must be the number's own.
fn whole_float(json: &str) -> Option<Fr> {
    let is_exact = |it: &f64| it.fract() == 0.0 && it.abs() < MAX_EXACT_FLOAT;
    let value = json.parse().ok().filter(is_exact)? as i64;
    let digits = |text: &str| text.replace(['-', '.'], "").trim_matches('0').to_owned();
    (digits(json.split(['e', 'E']).next()?) == digits(&value.to_string())).then(|| value.into())
}

fn integer(text: &str) -> Option<Fr> {
    let (radix, digits) = match text.split_at_checked(2) {
        Some(("0x" | "0X", digits)) => (16, digits),
        Some(("0o" | "0O", digits)) => (8, digits),
        Some(("0b" | "0B", digits)) => (2, digits),
        _ => (10, text.strip_prefix(['-', '+']).unwrap_or(text)),
    };
    let push = |value: Fr, digits: &[u8]| {
        let push = |all, &digit| {
            Some(all * u64::from(radix) + u64::from(char::from(digit).to_digit(radix)?))
        };
        let scale = u64::from(radix).pow(digits.len() as u32);
        Some(value * Fr::from(scale) + Fr::from(digits.iter().try_fold(0, push)?))
    };
    let mut groups = digits.as_bytes().chunks(DIGITS_A_WORD);
    let value = groups.try_fold(Fr::ZERO, push).filter(|_| !digits.is_empty())?;
    Some(if text.starts_with('-') { -value } else { value })
}
