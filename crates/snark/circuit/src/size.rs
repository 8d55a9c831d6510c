//! Sizes on the command line: `2^20` or `1048576`.

/// Refuses zero, and a size that `T` cannot hold.
pub fn parse<T: TryFrom<u64>>(text: &str) -> Result<T, String> {
    let size = match text.strip_prefix("2^") {
        Some(exponent) => exponent.parse().ok().and_then(|exponent| 2u64.checked_pow(exponent)),
        None => text.parse().ok(),
    };
    let size = size.filter(|&size| size > 0).ok_or("write a positive size, as 2^20 or 1048576")?;
    T::try_from(size).map_err(|_| format!("{size} is too large"))
}

#[cfg(test)]
mod tests {
    use super::parse;

    #[test]
    fn both_spellings_are_read_and_nothing_else() {
        assert_eq!(parse("2^20"), Ok(1u64 << 20));
        assert_eq!(parse("1048576"), Ok(1u64 << 20));
        for bad in ["", "0", "-1", "2^", "2^-1", "2^64", "3^2", "1e6", "2^32"] {
            assert!(parse::<u32>(bad).is_err(), "{bad}");
        }
    }
}
