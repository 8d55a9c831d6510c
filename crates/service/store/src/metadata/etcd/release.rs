//! The releases of etcd that we can use. See journal/bugs/etcd-is-not-as-we-assumed.md.

use crate::Error;

/// Every read of ours is a transaction. Earlier releases refuse one while they are full, so nobody
/// could make room, and some panic when one is cancelled, as all repeated requests are.
const OLDEST: [[u32; 3]; 2] = [[3, 4, 23], [3, 5, 7]];

/// Fails if a member that names this version is too old.
pub(super) fn check(version: &str) -> Result<(), Error> {
    let numbers = Vec::from_iter(version.split(['.', '-']).map_while(|it| it.parse::<u32>().ok()));
    let of_its_series = OLDEST.iter().find(|oldest| numbers.starts_with(&oldest[..2]));
    if numbers[..] >= of_its_series.unwrap_or(&OLDEST[0])[..] {
        return Ok(());
    }
    let [first, second] = OLDEST.map(|[major, minor, patch]| format!("{major}.{minor}.{patch}"));
    Err(Error::Invalid(format!(
        "etcd {version} is too old: it can panic under our requests, or stay full for good; upgrade \
         it to at least {first}, or in 3.5 to at least {second}"
    )))
}

#[cfg(test)]
#[test]
fn each_series_has_its_own_oldest_release() {
    for version in ["3.4.23", "3.4.37", "3.5.7", "3.5.16", "3.6.0-rc.1", "3.10.0", "4.0.0"] {
        assert_eq!(check(version), Ok(()), "{version}");
    }
    for version in ["3.3.27", "3.4.16", "3.4.22", "3.5.0", "3.5.6"] {
        assert!(check(version).unwrap_err().to_string().contains(version));
    }
}
