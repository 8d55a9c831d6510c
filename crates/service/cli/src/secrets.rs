//! The secrets that this process was given, which no error and no line of its log repeats.
//!
//! Libraries quote URLs, paths and values in their errors, and nodes quote keys in their answers. So
//! the text is checked where it leaves, and not in each place that makes it.

use std::cmp::Reverse;
use std::ffi::OsString;
use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use clap::{Arg, Command};
use percent_encoding::percent_decode_str;

const HIDDEN: &str = "(hidden)";
/// No key or token is shorter, and a message may have any shorter word.
const SHORTEST: usize = 16;
/// The same for the path and the query of a node's URL.
const SHORTEST_PATH: usize = 6;

/// The longest first.
#[derive(Clone, Default)]
pub struct Secrets(Vec<String>);

impl Secrets {
    /// From the words of a command line and the environment, which need not be valid. An option is
    /// secret if it has `hide_env_values`.
    pub fn of(command: &Command, args: &[OsString]) -> Self {
        let words = Vec::from_iter(args.iter().map(|it| it.to_string_lossy().into_owned()));
        let (mut all, mut commands) = (Self::default(), vec![command]);
        words.iter().for_each(|word| all.add_evident(word));
        while let Some(command) = commands.pop() {
            commands.extend(command.get_subcommands());
            for option in command.get_arguments() {
                for value in values(option, &words) {
                    all.add(option, &value);
                    if let Some(delimiter) = option.get_value_delimiter() {
                        value.split(delimiter).for_each(|item| all.add(option, item));
                    }
                }
            }
        }
        all.sorted()
    }

    /// With every word that could be a key or a token. A mistake may put one anywhere in a command line.
    pub fn with_stray(mut self, args: &[OsString]) -> Self {
        for word in args.iter().skip(1).map(|it| it.to_string_lossy()) {
            let value = match word.strip_prefix("--") {
                Some(option) => option.split_once('=').map_or("", |it| it.1),
                None => &word,
            };
            let is_plain =
                value.contains("://") || value.parse::<u128>().is_ok() || Path::new(value).exists();
            self.0.extend((value.len() >= SHORTEST && !is_plain).then(|| value.into()));
            let digits = word.split(|it: char| !it.is_ascii_hexdigit());
            self.0.extend(digits.filter(|it| it.len() >= 2 * SHORTEST).map(String::from));
        }
        self.sorted()
    }

    pub fn hide(&self, text: &str) -> String {
        self.0.iter().fold(text.into(), |text, secret| text.replace(secret, HIDDEN))
    }

    fn add(&mut self, option: &Arg, value: &str) {
        self.add_evident(value);
        let (value, name) = (value.trim(), option.get_long().unwrap_or_default());
        // A key may be given in place of its file.
        if option.is_hide_env_values_set() || name.contains("key") {
            self.0.extend(key_digits(value).map(String::from));
        }
        if option.is_hide_env_values_set() {
            let address = value.split_once("://").map_or(value, |it| it.1);
            let path = address.find(['/', '?']).map(|at| &address[at..]);
            self.0.extend(path.filter(|it| it.len() >= SHORTEST_PATH).map(String::from));
            let pieces = value.split(|it: char| !it.is_ascii_alphanumeric() && !"-_".contains(it));
            self.0.extend(pieces.filter(|it| it.len() >= SHORTEST).map(String::from));
            if address == value && value.len() >= SHORTEST {
                self.0.push(value.into());
            }
        }
    }

    /// Whichever option has it: the user and password of a URL, and a private key in PEM.
    fn add_evident(&mut self, value: &str) {
        let users = value.split("://").skip(1).filter_map(|it| Some(&it[..=it.rfind('@')?]));
        for user in users.filter(|it| it.len() > 1) {
            // A node may repeat the header in which they are sent.
            let mut pair = Vec::from_iter(percent_decode_str(&user[..user.len() - 1]));
            pair.extend((!user.contains(':')).then_some(b':'));
            self.0.extend([user.into(), BASE64_STANDARD.encode(pair)]);
        }
        if value.contains("PRIVATE KEY-----") {
            let lines = value.split_whitespace().filter(|it| !it.contains("-----"));
            self.0.extend(lines.filter(|it| it.len() >= SHORTEST).map(String::from));
        }
    }

    fn sorted(mut self) -> Self {
        self.0.sort_by_cached_key(|it| (Reverse(it.len()), it.clone()));
        self.0.dedup();
        self
    }
}

/// Those of a word that could be a private key.
pub fn key_digits(word: &str) -> Option<&str> {
    let digits = word.trim_start_matches("0x");
    (digits.len() == 64 && digits.bytes().all(|it| it.is_ascii_hexdigit())).then_some(digits)
}

/// Those that the option has in its variable, and among the `words`.
fn values(option: &Arg, words: &[String]) -> impl Iterator<Item = String> {
    let flag = option.get_long().map(|name| format!("--{name}"));
    let given = words.iter().enumerate().filter_map(move |(at, word)| {
        match word.strip_prefix(flag.as_ref()?)? {
            "" => words.get(at + 1).filter(|next| !next.starts_with("--")).cloned(),
            joined => joined.strip_prefix('=').map(String::from),
        }
    });
    let variable = option.get_env().and_then(std::env::var_os);
    given.chain(variable.map(|it| it.to_string_lossy().into_owned()))
}
