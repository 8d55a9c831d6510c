//! The axioms of a field, and the curve against arkworks, on new values in each run.

mod common;

use ark_bn254::{Fq, Fr, G1Affine, G1Projective};
use ark_ec::{AffineRepr, CurveGroup, VariableBaseMSM};
use common::every_kernel;
use shardproof_kernels::{Bases, Field, FixedBase, MAX_LANES, Packed, Pass, invert_all};
use shardproof_laws::proptest::{array::uniform, collection::vec};
use shardproof_laws::values::{element, point, scalar};
use shardproof_laws::{Codec, for_all};

struct Axioms<F>([[F; MAX_LANES]; 3]);

impl<F: Field> Pass<F> for Axioms<F> {
    type Output = ();

    fn run<P: Packed<F>>(self) {
        let [a, b, c] = self.0.map(|values| P::load(&values));
        let arkworks = |operation: fn(F, F) -> F| {
            P::load(&std::array::from_fn::<_, MAX_LANES, _>(|i| {
                operation(self.0[0][i], self.0[1][i])
            }))
        };
        let mut inverse = [a];
        let is_invertible = invert_all(&mut inverse);
        assert_eq!(is_invertible, !self.0[0][..P::LANES].contains(&F::ZERO));
        for (law, left, right) in [
            ("sums are arkworks'", a + b, arkworks(|a, b| a + b)),
            ("products are arkworks'", a * b, arkworks(|a, b| a * b)),
            ("sums commute", a + b, b + a),
            ("products commute", a * b, b * a),
            ("sums associate", (a + b) + c, a + (b + c)),
            ("products associate", (a * b) * c, a * (b * c)),
            ("products distribute", a * (b + c), a * b + a * c),
            ("zero adds nothing", a + P::zero(), a),
            ("one changes nothing", a * P::one(), a),
            ("opposites cancel", a + -a, P::zero()),
            ("a difference adds the opposite", a - b, a + -b),
            ("a square is a product", (a + b).square(), (a + b) * (a + b)),
            ("inverses cancel", a * inverse[0], if is_invertible { P::one() } else { a * a }),
        ] {
            let [left, right] = [left, right].map(|side| {
                let mut lanes = vec![F::ZERO; P::LANES];
                side.store(&mut lanes);
                lanes
            });
            assert_eq!(left, right, "{law}");
        }
    }
}

#[test]
fn both_fields_obey_the_axioms() {
    for kernel in every_kernel() {
        for_all(uniform(uniform(element::<Fr>())), |values| kernel.run(Axioms(values)));
        for_all(uniform(uniform(element::<Fq>())), |values| kernel.run(Axioms(values)));
    }
}

#[test]
fn msm_is_that_of_arkworks() {
    for kernel in every_kernel() {
        for_all(vec((point::<G1Affine>(), scalar()), 0..200), |terms| {
            let (points, scalars): (Vec<_>, Vec<_>) = terms.into_iter().unzip();
            let sum = Bases::new(&points).on(kernel).msm(&scalars);
            assert_eq!(sum, G1Projective::msm_unchecked(&points, &scalars), "{kernel}");
        });
    }
}

#[test]
fn multiples_of_one_point_are_those_of_arkworks() {
    for kernel in every_kernel() {
        for_all((point::<G1Affine>(), vec(scalar(), 0..20)), |(point, scalars)| {
            let multiples = FixedBase::new(kernel, point, scalars.len()).multiples(&scalars);
            let expected: Vec<_> =
                scalars.iter().map(|scalar| point.into_group() * scalar).collect();
            assert_eq!(multiples.to_affine(), G1Projective::normalize_batch(&expected), "{kernel}");
        });
    }
}

#[test]
fn points_have_one_encoding() {
    for kernel in every_kernel() {
        let encode = |points: &Vec<G1Affine>| Bases::new(points).on(kernel).to_bytes();
        let decode = |bytes: &[u8]| {
            let points = Bases::from_bytes(kernel, bytes)?.to_affine();
            assert!(points.iter().all(G1Affine::is_on_curve), "{kernel}");
            Some(points)
        };
        Codec::new(encode, decode).is_canonical(vec(point(), 0..2 * MAX_LANES + 2));
    }
}
