//! `--config FILE`: any command's options, from a TOML file.

use std::ffi::OsString;

use anyhow::{Context, Result, anyhow, bail};
use clap::Command;
use shardproof_store::parse_secret_toml;
use toml::Value;

use crate::precedence::settled_options;

/// Appends the file's options, except those that the command line has or rules out.
pub fn expand(command: &Command, mut args: Vec<OsString>) -> Result<Vec<OsString>> {
    let words: Vec<_> = args.iter().map(|arg| arg.to_string_lossy().into_owned()).collect();
    let joined = words.iter().find_map(|word| word.strip_prefix("--config="));
    let apart = words.iter().skip_while(|word| *word != "--config").nth(1).map(String::as_str);
    let Some(path) = joined.or(apart) else { return Ok(args) };
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {path}"))?;
    let text = encoding_rs::UTF_8.decode(&bytes).0;
    let table: toml::Table =
        parse_secret_toml(&text).map_err(|why| anyhow!("{path} is not TOML: {why}"))?;
    let settled = settled_options(command, &args);
    for (name, value) in table {
        let flag = format!("--{}", name.replace('_', "-"));
        if settled.contains(&flag) {
            continue;
        }
        match value {
            Value::Boolean(on) => args.extend(on.then(|| flag.into())),
            value => {
                // A list stands for the option repeated.
                for value in if let Value::Array(items) = value { items } else { vec![value] } {
                    let value = text_of(value).with_context(|| format!("{name} in {path}"))?;
                    args.push(format!("{flag}={value}").into());
                }
            }
        }
    }
    Ok(args)
}

fn text_of(value: Value) -> Result<String> {
    Ok(match value {
        Value::String(text) => text,
        Value::Integer(_) | Value::Float(_) => value.to_string(),
        _ => bail!("it must be a string, a number, a boolean or a list of strings or numbers"),
    })
}
