//! Reading a TOML file that may hold keys or tokens.

use serde::de::DeserializeOwned;

/// An error names its line and column, but quotes neither the line nor a value.
pub fn parse_secret_toml<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    toml::from_str(text).map_err(|error| {
        let before = error.span().and_then(|span| text.get(..span.start));
        let place = before.map(|it| {
            let column = it.chars().rev().take_while(|&it| it != '\n').count();
            format!("line {}, column {}: ", 1 + it.matches('\n').count(), 1 + column)
        });
        place.unwrap_or_default() + &without_value(error.message())
    })
}

/// A parser's message without what it has found, which may be a secret. Serde says
/// `invalid type: string "VALUE", expected a sequence`.
pub fn without_value(message: &str) -> String {
    let Some(value) = message.find(['"', '`']).filter(|_| message.starts_with("invalid ")) else {
        return message.into();
    };
    let expected = message.rfind(", expected ").filter(|&it| it > value);
    match expected {
        Some(expected) => [message[..value].trim_end(), &message[expected..]].concat(),
        None => message.into(),
    }
}
