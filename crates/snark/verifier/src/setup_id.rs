//! Which setup a key was made from, and which public ceremony that is.

use std::fmt;

use ark_bn254::Fq2;
use ark_ff::MontFp;
use sha3::{Digest, Keccak256};

use crate::G2Affine;
use crate::encoding::write_g2;
use crate::opening::OpeningKey;

/// `τ·H` of each ceremony that is known by name. `docs/setup.md` says where each point is from.
const CEREMONIES: [(&str, G2Affine); 1] = [(
    "Hermez",
    G2Affine::new_unchecked(
        Fq2::new(
            MontFp!("0x30441fd1b5d3370482c42152a8899027716989a6996c2535bc9f7fee8aaef79e"),
            MontFp!("0x26186a2d65ee4d2f9c9a5b91f86597d35f192cd120caf7e935d8443d1938e23d"),
        ),
        Fq2::new(
            MontFp!("0x054793348f12c0cf5622c340573cb277586319de359ab9389778f689786b1e48"),
            MontFp!("0x1970ea81dd6992adfbc571effb03503adbbb6a857f578403c6c40e22d65b3c02"),
        ),
    ),
)];

/// Names a setup by its secret, as `τ·H`. So it is the same for every size of file and of circuit.
/// It is shown as 32 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetupId {
    /// With the last of its secrets, which every circuit of two rows or more uses.
    Pst(G2Affine),
    /// Powers of tau.
    Powers(G2Affine),
}

impl SetupId {
    /// The name of the public ceremony that made this secret, if it is a known one. Anybody can copy
    /// the point, so this names a setup or a key only once all its other points are checked.
    pub fn ceremony(self) -> Option<&'static str> {
        CEREMONIES.into_iter().find(|&(_, tau)| self == Self::Powers(tau)).map(|(name, _)| name)
    }
}

impl fmt::Display for SetupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self::Pst(tau) | Self::Powers(tau)) = self;
        f.write_str(&digits(matches!(self, Self::Powers(_)), std::slice::from_ref(tau)))
    }
}

fn digits(is_powers: bool, secrets: &[G2Affine]) -> String {
    let mut bytes = vec![u8::from(is_powers)];
    secrets.iter().for_each(|tau| write_g2(&mut bytes, tau));
    Keccak256::digest(bytes).iter().take(16).map(|byte| format!("{byte:02x}")).collect()
}

impl OpeningKey {
    /// What a user compares, to know whose secrets it has. Whoever knows any one of PST's can forge,
    /// so it covers them all, and depends on the circuit's size.
    pub fn fingerprint(&self) -> String {
        match self {
            Self::Pst(tau) => digits(false, tau),
            Self::Powers(_) => self.setup().to_string(),
        }
    }

    /// The setup that its points are from.
    pub fn setup(&self) -> SetupId {
        match self {
            Self::Pst(tau) => SetupId::Pst(tau.last().copied().unwrap_or_default()),
            Self::Powers(key) => SetupId::Powers(key.tau),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_known_point_is_in_the_group() {
        for (name, tau) in CEREMONIES {
            assert!(tau.is_on_curve() && tau.is_in_correct_subgroup_assuming_on_curve(), "{name}");
        }
    }

    #[test]
    fn only_a_known_ceremony_has_a_name_and_each_setup_is_shown_differently() {
        let [(_, tau)] = CEREMONIES;
        let setups =
            [SetupId::Powers(tau), SetupId::Pst(tau), SetupId::Powers(G2Affine::identity())];
        assert_eq!(setups.map(SetupId::ceremony), [Some("Hermez"), None, None]);
        let [known, pst, other] = setups.map(|setup| setup.to_string());
        assert!(known.len() == 32 && known != pst && known != other);
    }
}
