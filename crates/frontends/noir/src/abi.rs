//! A program's types: reading its inputs, and showing the values in its messages.
//! Noir does not publish its own crate for this.

use std::collections::HashMap;

use acvm::{AcirField, FieldElement};
use ark_bn254::Fr;
use ark_ff::{BigInteger, PrimeField};
use num_bigint::{BigInt, Sign::Plus};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::Result;
use crate::error::{ensure, malformed};

/// The key under which a file of inputs may say what the program must return.
const RETURN: &str = "return";

#[derive(Default, Deserialize)]
pub struct Abi {
    parameters: Vec<Named>,
    return_type: Option<Returned>,
    #[serde(default)]
    error_types: HashMap<u64, Message>,
}

#[derive(Deserialize)]
struct Named {
    name: String,
    r#type: Type,
}

#[derive(Deserialize)]
struct Returned {
    abi_type: Type,
}

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
enum Type {
    Field,
    Boolean,
    Integer { sign: Sign, width: std::num::NonZeroU8 },
    String { length: usize },
    Array { length: usize, r#type: Box<Type> },
    Tuple { fields: Vec<Type> },
    Struct { path: String, fields: Vec<Named> },
}

#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
enum Sign {
    Signed,
    Unsigned,
}

#[derive(Deserialize)]
#[serde(tag = "error_kind", rename_all = "lowercase")]
enum Message {
    String { string: String },
    FmtString { length: usize, item_types: Vec<Type> },
    Custom(Type),
}

type Elements = Vec<FieldElement>;

impl Abi {
    /// The parameters in a Prover.toml, or in the same as JSON, and the result that it expects, if any.
    pub fn encode(&self, text: &str) -> Result<(Elements, Option<Elements>)> {
        let mut table: Map<String, Value> = if text.trim_start().starts_with('{') {
            serde_json::from_str(text).map_err(|error| malformed!("it is not JSON: {error}"))?
        } else {
            toml::from_str(text).map_err(|error| {
                let is_long =
                    ["out of range", "overflow"].iter().any(|it| error.message().contains(it));
                let advice = if is_long { ": put a long number in quotes" } else { "" };
                malformed!("{}{advice}", error.to_string().trim_end())
            })?
        };
        let (mut parameters, mut result) = (Vec::new(), None);
        if let Some(Returned { abi_type }) = &self.return_type
            && let Some(value) = table.remove(RETURN)
        {
            abi_type.encode(&value, RETURN, result.insert(Vec::new()))?;
        }
        encode_fields(&self.parameters, &table, "", &mut parameters)?;
        Ok((parameters, result))
    }

    /// What a failed assertion says.
    pub fn message(&self, selector: u64, data: &[FieldElement]) -> Option<String> {
        let data = &mut data.iter().copied();
        match self.error_types.get(&selector)? {
            Message::String { string } => Some(string.clone()),
            Message::Custom(kind) => kind.show(data),
            Message::FmtString { length, item_types } => {
                let template = Type::String { length: *length }.show(data)?;
                let _count = data.next()?;
                fill(&template, item_types.iter().map_while(|kind| kind.show(data)))
            }
        }
    }
}

/// Puts a value in place of each `{name}`. A doubled brace stands for itself.
fn fill(mut template: &str, mut values: impl Iterator<Item = String>) -> Option<String> {
    let mut text = String::new();
    while let Some(at) = template.find(['{', '}']) {
        let (before, rest) = template.split_at(at);
        text += before;
        template = if rest.starts_with("{{") || rest.starts_with("}}") {
            text += &rest[..1];
            &rest[2..]
        } else {
            text += &values.next()?;
            rest.split_once('}')?.1
        };
    }
    Some(text + template)
}

/// Like nargo, it passes over keys that the program does not have.
fn encode_fields(
    fields: &[Named],
    table: &Map<String, Value>,
    prefix: &str,
    out: &mut Elements,
) -> Result<()> {
    fields.iter().try_for_each(|Named { name, r#type }| {
        let value = table.get(name).ok_or_else(|| malformed!("`{prefix}{name}` is missing"))?;
        r#type.encode(value, &format!("{prefix}{name}"), out)
    })
}

impl Type {
    fn encode(&self, value: &Value, name: &str, out: &mut Elements) -> Result<()> {
        let list = |length: usize| {
            let items = value.as_array().filter(|items| items.len() == length);
            let items = items.ok_or_else(|| malformed!("`{name}` must be a list of {length}"))?;
            Result::Ok(items.iter().enumerate().map(|(at, item)| (item, format!("{name}[{at}]"))))
        };
        let (count, is_signed) = match self {
            Self::Field => (BigInt::from_bytes_le(Plus, &Fr::MODULUS.to_bytes_le()), false),
            Self::Boolean => (2.into(), false),
            Self::Integer { sign, width } => {
                (BigInt::from(1) << width.get(), *sign == Sign::Signed)
            }
            Self::String { length } => {
                let text = value.as_str().filter(|text| text.len() == *length);
                let text =
                    text.ok_or_else(|| malformed!("`{name}` must be a string of {length} bytes"))?;
                out.extend(text.bytes().map(|byte| FieldElement::from(u32::from(byte))));
                return Ok(());
            }
            Self::Array { length, r#type } => {
                return list(*length)?.try_for_each(|(item, name)| r#type.encode(item, &name, out));
            }
            Self::Tuple { fields } => {
                let mut items = list(fields.len())?.zip(fields);
                return items.try_for_each(|((item, name), kind)| kind.encode(item, &name, out));
            }
            Self::Struct { fields, .. } => {
                let table =
                    value.as_object().ok_or_else(|| malformed!("`{name}` must be a table"))?;
                return encode_fields(fields, table, &format!("{name}."), out);
            }
        };
        let number = number(value).ok_or_else(|| {
            malformed!("`{name}` must be a whole number, and in quotes if it is large")
        })?;
        let most: BigInt = if is_signed { &count / 2 - 1 } else { &count - 1 };
        let least: BigInt = match self {
            Self::Field => -&most,
            _ => &most + 1 - &count,
        };
        ensure!(least <= number && number <= most, "`{name}` must be from {least} to {most}");
        out.push(FieldElement::from_be_bytes_reduce(&((number + &count) % count).to_bytes_be().1));
        Ok(())
    }

    fn show(&self, data: &mut dyn Iterator<Item = FieldElement>) -> Option<String> {
        let join = |parts: Option<Vec<String>>| Some(parts?.join(", "));
        Some(match self {
            Self::Field => data.next()?.to_short_hex(),
            Self::Boolean => data.next()?.is_one().to_string(),
            Self::Integer { sign, width } => {
                let number = BigInt::from_bytes_be(Plus, &data.next()?.to_be_bytes());
                let is_negative = *sign == Sign::Signed && number.bit(u64::from(width.get()) - 1);
                (number - (BigInt::from(is_negative) << width.get())).to_string()
            }
            Self::String { length } => {
                let bytes = (0..*length).map(|_| data.next()?.to_be_bytes().pop());
                String::from_utf8_lossy(&bytes.collect::<Option<Vec<_>>>()?).into()
            }
            Self::Array { length, r#type } => {
                format!("[{}]", join((0..*length).map(|_| r#type.show(data)).collect())?)
            }
            Self::Tuple { fields } => {
                format!("({})", join(fields.iter().map(|it| it.show(data)).collect())?)
            }
            Self::Struct { path, fields } => {
                let field = |it: &Named| Some(format!("{}: {}", it.name, it.r#type.show(data)?));
                let name = path.rsplit("::").next()?;
                format!("{name} {{ {} }}", join(fields.iter().map(field).collect())?)
            }
        })
    }
}

fn number(value: &Value) -> Option<BigInt> {
    match value {
        Value::Bool(bit) => Some((*bit).into()),
        Value::Number(number) => number.as_i128().map(Into::into),
        Value::String(text) => {
            let (sign, text) = text.strip_prefix('-').map_or((1, &text[..]), |rest| (-1, rest));
            let (radix, digits) = text.strip_prefix("0x").map_or((10, text), |rest| (16, rest));
            Some(BigInt::from(num_bigint::BigUint::parse_bytes(digits.as_bytes(), radix)?) * sign)
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_number_without_quotes_is_told_to_take_them() {
        let abi: Abi = serde_json::from_str(r#"{"parameters": [], "error_types": {}}"#).unwrap();
        for digits in [30, 70] {
            let error = abi.encode(&format!("x = {}", "7".repeat(digits))).unwrap_err();
            assert!(error.to_string().contains("in quotes"), "{error}");
        }
    }
}
