//! Draws circuits that use every operator, on bits, words and whole elements, under branches and in functions.

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const VARIABLES: usize = 6;
const FUNCTIONS: usize = 4;
const PARTS: usize = 24;
const HALF: &str = "10944121435919637611123202872628637544274182200208017171849102093287904247808";

pub struct Draws(pub ChaCha8Rng);

#[derive(Clone, Copy)]
struct Place {
    /// It may call those before this one.
    function: usize,
    depth: u32,
}

impl Draws {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        *all.choose(&mut self.0).unwrap()
    }

    /// Mostly at the edge of a form that circom or the tape has for it.
    fn number(&mut self) -> String {
        let sign = self.pick(&["", "", "", "-"]);
        let size = match self.0.random_range(0..8) {
            0..3 => self.0.random_range(0..9).to_string(),
            3 | 4 => ((1i128 << self.pick(&[8, 31, 32, 62, 63, 64, 121])) + self.pick(&[-1, 0, 1]))
                .to_string(),
            5 => self.pick(&["253", "254", "255", "64", HALF]).into(),
            6 => self.0.random::<u32>().to_string(),
            _ => format!("{}{}", self.0.random::<u128>(), self.0.random::<u128>() >> 3),
        };
        format!("{sign}{size}")
    }

    pub fn input(&mut self) -> String {
        let all = Vec::from_iter((0..VARIABLES).map(|_| self.number()));
        format!(r#"{{"in": {all:?}}}"#)
    }

    fn variable(&mut self) -> String {
        format!("v[{}]", self.0.random_range(0..VARIABLES))
    }

    fn expression(&mut self, depth: u32) -> String {
        if depth == 0 {
            let mask =
                self.pick(&["", "", " & 1", " & 255", " & 0xffffffff", " & 0x7fffffffffffffff"]);
            return format!("({}{mask})", self.variable());
        }
        let (a, depth) = (self.expression(depth - 1), self.0.random_range(0..depth));
        let b = match self.0.random_range(0..3) {
            0 => format!("({})", self.number()),
            _ => self.expression(depth),
        };
        match self.0.random_range(0..12) {
            0..4 => format!("({a} {} {b})", self.pick(&["+", "-", "*"])),
            4 | 5 => format!("({a} {} {b})", self.pick(&["&", "|", "^", "<<", ">>"])),
            6 => format!(
                "({a} {} {})",
                self.pick(&["<<", ">>"]),
                self.pick(&[0, 1, 5, 31, 62, 63, 64, 200, 253, 254])
            ),
            7 | 8 => {
                format!("({a} {} {b})", self.pick(&["==", "!=", "<", ">", "<=", ">=", "&&", "||"]))
            }
            9 => format!("({a} {} ({b} + ({b} == 0)))", self.pick(&["/", "\\", "%"])),
            10 => format!(
                "({a} {})",
                self.pick(&["\\ 8", "% 8", "% 7", "\\ 2 ** 64", "% 2 ** 121", "** 2", "** 3"])
            ),
            _ => format!("({}{a})", self.pick(&["-", "~", "!"])),
        }
    }

    fn block(&mut self, place: Place) -> String {
        (0..self.0.random_range(1..4)).map(|_| self.statement(place)).collect()
    }

    fn statement(&mut self, place: Place) -> String {
        let (to, depth) = (self.variable(), self.0.random_range(0..3));
        let (value, other) = (self.expression(depth), self.expression(1));
        let (inner, nests) = (Place { depth: place.depth + 1, ..place }, place.depth < 2);
        let (is_function, i) = (place.function < FUNCTIONS, format!("i{}", place.depth));
        match self.0.random_range(0..24) {
            0..3 if nests => format!(
                "if ({other}) {{ {} }} else {{ {} }}\n",
                self.block(inner),
                self.block(inner)
            ),
            3 | 4 if nests => format!("if ({value} & 1) {{ {} }}\n", self.block(inner)),
            5 if nests => {
                format!("for (var {i} = 0; {i} < 2; {i}++) {{ {} }}\n", self.block(inner))
            }
            6 => format!("{to} = {other} ? {value} : {to};\n"),
            7 => format!("if ({other} != 0) {{ {to} = {value} % {other}; }}\n"),
            8 => format!("assert(({value} + {to}) % 1009 != 777);\n"),
            9 | 10 if place.function > 0 => {
                format!("v = f{}(v);\n", self.0.random_range(0..place.function))
            }
            11 if is_function => format!("if ({value} & 1) {{ return v; }}\n"),
            12 if is_function => format!("{to} = v[({value} & 3) + 1];\n"),
            13 if is_function && nests => {
                format!("for (var {i} = {value} & 3; {i} > 0; {i}--) {{ {} }}\n", self.block(inner))
            }
            14 => format!("{to} = {value} ** ({other} & 7);\n"),
            _ => format!("{to} = {value};\n"),
        }
    }

    /// Each part starts afresh from the inputs, so that values keep their variety.
    pub fn circuit(&mut self) -> String {
        let mut text = String::new();
        for function in 0..FUNCTIONS {
            let [a, b] = [0; 2].map(|depth| self.block(Place { function, depth }));
            text += &format!("function f{function}(v) {{ {a}{b} return v; }}\n");
        }
        text += &format!(
            "template T() {{ signal input in[{VARIABLES}]; signal output out[{PARTS}][{VARIABLES}]; var v[{VARIABLES}];\n"
        );
        for part in 0..PARTS {
            let [a, b] = [0; 2].map(|depth| self.block(Place { function: FUNCTIONS, depth }));
            text += &format!("v = in; {a}{b} out[{part}] <-- v;\n");
        }
        text + "}\ncomponent main = T();"
    }
}
