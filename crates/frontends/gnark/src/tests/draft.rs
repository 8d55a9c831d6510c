//! Builds a system as gnark's builder does, solves it for any challenge, and writes both files.
//! It shares nothing with the importer, so it also says what a system means.

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, BigInteger, Field, PrimeField};
use ciborium::{Value, cbor, tag::Required};
use indexmap::IndexSet;

use super::forger::{Side, total};
use crate::{System, body::FIRST_TAG};

pub fn number(value: impl Into<Fr>) -> Side {
    vec![(0, value.into())]
}

pub fn scaled(side: &Side, by: impl Into<Fr>) -> Side {
    let by = by.into();
    side.iter().map(|&(wire, k)| (wire, k * by)).collect()
}

pub fn plus(a: &Side, b: &Side) -> Side {
    [&a[..], b].concat()
}

pub fn minus(a: &Side, b: &Side) -> Side {
    plus(a, &scaled(b, -1))
}

#[derive(Clone)]
enum Recipe {
    Product(Side, Side),
    Quotient(Side, Side),
    Count(Fr, Vec<Side>),
    Challenge,
}

#[derive(Clone)]
pub struct Draft {
    pub values: Vec<Fr>,
    pub constraints: Vec<[Side; 3]>,
    public: usize,
    /// The public wires that [`Self::wire`] has yet to give.
    spare: std::ops::Range<usize>,
    challenge: Option<usize>,
    /// The wires that follow from the challenge, and the counts.
    recipes: Vec<(usize, Recipe)>,
    /// Each has the number of the next constraint, an input and an output.
    hints: Vec<(usize, usize, usize)>,
}

impl Draft {
    pub fn new(public: &[Fr]) -> Self {
        let (constraints, recipes, hints) = Default::default();
        let values = [&[Fr::ONE], public].concat();
        Self {
            values,
            constraints,
            public: public.len(),
            spare: 0..0,
            challenge: None,
            recipes,
            hints,
        }
    }

    /// So many of the next wires are public too, but for counts and what follows from the challenge.
    pub fn publish(&mut self, wires: usize) {
        self.spare = self.values.len()..self.values.len() + wires;
        self.values.resize(self.spare.end, Fr::ZERO);
        self.public += wires;
    }

    pub fn wire(&mut self, value: impl Into<Fr>) -> Side {
        let Some(wire) = self.spare.next() else { return self.private_wire(value.into()) };
        self.values[wire] = value.into();
        vec![(wire, Fr::ONE)]
    }

    fn private_wire(&mut self, value: Fr) -> Side {
        self.values.push(value);
        vec![(self.values.len() - 1, Fr::ONE)]
    }

    pub fn of(&self, side: &Side) -> Fr {
        total(side, &self.values)
    }

    fn solved_wire(&mut self, recipe: Recipe, x: Fr) -> Side {
        let wire = self.private_wire(recipe.value(&self.values, x));
        self.recipes.push((wire[0].0, recipe));
        wire
    }

    pub fn require(&mut self, a: &Side, b: &Side, c: &Side) {
        self.constraints.push([a, b, c].map(Side::clone));
    }

    pub fn equal(&mut self, a: &Side, b: &Side) {
        self.require(&number(1), a, b);
    }

    pub fn mul(&mut self, a: &Side, b: &Side) -> Side {
        let product = match self.challenge {
            None => self.wire(self.of(a) * self.of(b)),
            Some(_) => self.solved_wire(Recipe::Product(a.clone(), b.clone()), Fr::ZERO),
        };
        self.require(a, b, &product);
        product
    }

    pub fn div(&mut self, above: &Side, below: &Side) -> Side {
        let quotient = self.solved_wire(Recipe::Quotient(above.clone(), below.clone()), Fr::ZERO);
        match self.constraints.len() % 2 {
            0 => self.require(below, &quotient, above),
            _ => self.require(&quotient, below, above),
        }
        quotient
    }

    pub fn count(&mut self, entry: Fr, reads: &[Side]) -> Side {
        self.solved_wire(Recipe::Count(entry, reads.into()), Fr::ZERO)
    }

    pub fn hint(&mut self, input: &Side) -> Side {
        self.hints.push((self.constraints.len(), input[0].0, self.values.len()));
        self.wire(0)
    }

    pub fn commit(&mut self, x: Fr) -> Side {
        self.challenge = Some(self.values.len());
        self.solved_wire(Recipe::Challenge, x)
    }

    /// The gadget of range checks and of tables of constants, with a count for each entry.
    pub fn look_up(&mut self, x: &Side, table: &[(Fr, Side)], reads: &[Side]) {
        let entries =
            table.iter().map(|(entry, count)| self.div(count, &minus(x, &number(*entry))));
        let entries = entries.flatten().collect();
        let mut sum = Side::new();
        for read in reads {
            sum.extend(self.div(&number(1), &minus(x, read)));
            if sum.len() == 5 {
                sum = self.mul(&sum, &number(1));
            }
        }
        self.equal(&entries, &sum);
    }

    pub fn hold(&self, values: &[Fr]) -> bool {
        let holds = |[a, b, c]: &[Side; 3]| total(a, values) * total(b, values) == total(c, values);
        self.constraints.iter().all(holds)
    }

    /// These values with honest counts, for another challenge.
    pub fn at(&self, values: &[Fr], x: Fr) -> Vec<Fr> {
        let mut values = values[..self.values.len()].to_vec();
        self.recipes.iter().for_each(|(wire, recipe)| values[*wire] = recipe.value(&values, x));
        values
    }

    pub fn parts(&self) -> Parts {
        let mut coefficients = IndexSet::<_, foldhash::fast::RandomState>::default();
        coefficients.extend([0, 1, 2, -1, -2].map(Fr::from));
        let mut instructions = Vec::new();
        for (at, sides) in self.constraints.iter().enumerate() {
            for &(_, input, output) in self.hints.iter().filter(|hint| hint.0 == at) {
                instructions.push((0, vec![8, 77, 1, 1, 1, input, output, output + 1]));
            }
            let mut words = [&[0][..], &sides.each_ref().map(Vec::len)].concat();
            for &(wire, k) in sides.iter().flatten() {
                words.extend([coefficients.insert_full(k).0, wire]);
            }
            words[0] = words.len();
            instructions.push((1, words));
        }
        let commitment = |wire: usize| cbor!({"CommitmentIndex" => wire, "PrivateCommitted" => Vec::from_iter(self.public + 1..wire)});
        let commitments = Vec::from_iter(self.challenge.map(|wire| commitment(wire).unwrap()));
        let body = cbor!({
            "Logs" => null,
            "Type" => 1,
            "Public" => vec!["name"; self.public + 1],
            "Secret" => null,
            "Blueprints" => [tagged(0), tagged(1)],
            "ScalarField" => "30644e72e131a029b85045b68181585d2833e84879b9709143e1f593f0000001",
            "GnarkVersion" => "0.16.3",
            "NbConstraints" => self.constraints.len(),
            "CommitmentInfo" => Required::<_, { FIRST_TAG + 2 }>(commitments),
            "NbInternalVariables" => self.values.len() - self.public - 1,
        });
        let starts =
            instructions.iter().scan(0, |at, it| Some(std::mem::replace(at, *at + it.1.len())));
        let (starts, body) = (starts.collect(), body.unwrap().into_map().unwrap());
        Parts { minor: 16, instructions, starts, body, coefficients: Vec::from_iter(coefficients) }
    }

    pub fn system(&self) -> System {
        System::from_bytes(self.parts().file()).unwrap()
    }
}

impl Recipe {
    fn value(&self, values: &[Fr], x: Fr) -> Fr {
        match self {
            Self::Product(a, b) => total(a, values) * total(b, values),
            Self::Quotient(above, below) => total(above, values) / total(below, values),
            Self::Count(entry, reads) => {
                Fr::from(reads.iter().filter(|it| total(it, values) == *entry).count() as u64)
            }
            Self::Challenge => x,
        }
    }
}

/// One of gnark's types, by its place among them.
pub fn tagged(place: u64) -> Value {
    Value::Tag(FIRST_TAG + place, Value::Map(Vec::new()).into())
}

pub fn solved(values: &[Fr]) -> Vec<u8> {
    let words = values.iter().flat_map(|value| value.into_bigint().to_bytes_be());
    (values.len() as u32).to_be_bytes().into_iter().chain(words).collect()
}

/// What a system's file is made of.
pub struct Parts {
    pub minor: u64,
    /// Each has its blueprint and its calldata.
    pub instructions: Vec<(usize, Vec<usize>)>,
    pub starts: Vec<usize>,
    pub body: Vec<(Value, Value)>,
    pub coefficients: Vec<Fr>,
}

impl Parts {
    pub fn set(&mut self, field: &str, value: Value) {
        self.body.retain(|it| it.0.as_text() != Some(field));
        self.body.push((field.into(), value));
    }

    pub fn file(&self) -> Vec<u8> {
        let kinds = packed(&Vec::from_iter(self.instructions.iter().map(|it| it.0)), 4);
        let instructions =
            [kinds, packed(&[], 4), packed(&[], 4), packed(&self.starts, 8)].concat();
        let words = Vec::from_iter(self.instructions.iter().flat_map(|it| it.1.clone()));
        let calldata = counted(words.len(), words.into_iter().flat_map(varint));
        let mut body = Vec::new();
        ciborium::into_writer(&Value::Map(self.body.clone()), &mut body).unwrap();
        let coefficients = self.coefficients.iter().flat_map(|it| it.0.to_bytes_le());
        let coefficients = counted(self.coefficients.len(), coefficients);
        let sections = [counted(0, []), instructions, calldata, body, coefficients];
        let [a, b, c, d, e] = sections.each_ref().map(|it| it.len() as u64);
        let header = [32 + a + b + c + d + e, 0, self.minor, 0, a, b, c, d].map(u64::to_le_bytes);
        [header.concat(), sections.concat()].concat()
    }
}

fn counted(count: usize, bytes: impl IntoIterator<Item = u8>) -> Vec<u8> {
    (count as u64).to_le_bytes().into_iter().chain(bytes).collect()
}

fn varint(value: usize) -> Vec<u8> {
    if value < 128 {
        vec![value as u8]
    } else {
        [vec![value as u8 | 128], varint(value >> 7)].concat()
    }
}

/// In short runs only. The stored files have long ones.
fn packed(values: &[usize], word: usize) -> Vec<u8> {
    let mut all = Vec::new();
    for run in values.chunks(100) {
        let step = |(now, last): (&usize, &usize)| now.wrapping_sub(*last) as u32 as usize;
        let steps = run.iter().zip([0].iter().chain(run)).map(step);
        let mut bytes = Vec::from_iter(steps.flat_map(varint));
        bytes.resize(bytes.len().next_multiple_of(word), 128);
        all.extend(
            [run.len(), (8 + bytes.len()) / word].map(|it| (it as u32).to_le_bytes()).concat(),
        );
        all.extend(bytes.chunks(word).flat_map(|it| it.iter().rev()));
    }
    all.extend(vec![0; word]);
    counted(all.len() / word, all)
}
