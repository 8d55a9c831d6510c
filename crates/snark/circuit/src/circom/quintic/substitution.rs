//! Eliminating a variable by putting what one equation says of it into the others.

use ark_bn254::Fr;

use super::polynomial::{
    ONE, Polynomial, Size, degree, is_product, linear, scaled, slope, tidy, times, variables,
};
use super::system::System;

/// A variable is left alone if more equations have it, or a longer one. That bounds the work on it.
const MAX_USES: usize = 12;
const MAX_TERMS: usize = 24;
/// Under `--O2`, an S-box's output may be a sum with a term for each round.
const MAX_TERMS_BY_A_POWER: usize = 256;
/// No longer sum is multiplied out.
const MAX_FACTOR_TERMS: usize = 4;

/// `variable = value`, of which an equation is `slope` times the difference.
struct Solved {
    variable: u32,
    value: Polynomial,
    minus_inverse_slope: Fr,
}

/// An equation with the value put in, and the multiple of the solved equation that this adds to it.
struct Rewritten {
    equation: Polynomial,
    factor: Polynomial,
}

impl Solved {
    fn of(system: &mut System, equation: &Polynomial, variable: u32) -> Option<Self> {
        let minus_inverse_slope = -system.inverses.of(slope(equation, variable)?);
        let others = scaled(equation, minus_inverse_slope).filter(|it| it.0 != linear(variable));
        Some(Self { variable, value: others.collect(), minus_inverse_slope })
    }

    fn put_into(&self, equation: &Polynomial) -> Option<Rewritten> {
        let (mut done, mut todo, mut factor) = (Vec::new(), equation.clone(), Vec::new());
        while let Some((mut rest, k)) = todo.pop() {
            let Some(at) = rest.iter().position(|&it| it == self.variable) else {
                done.push((rest, k));
                continue;
            };
            let room = [usize::MAX, MAX_FACTOR_TERMS, MAX_FACTOR_TERMS, 1, 1][degree(&rest) - 1];
            (self.value.len() <= room).then_some(())?;
            rest[at] = 0;
            rest[at..].rotate_left(1);
            factor.push((rest, k * self.minus_inverse_slope));
            for (monomial, k) in scaled(&self.value, k) {
                todo.push((times(&rest, &monomial)?, k));
            }
        }
        Some(Rewritten { equation: tidy(done), factor })
    }
}

impl Rewritten {
    fn apply(self, system: &mut System, target: usize, solved: usize) {
        system.check.add(target, &self.factor, solved);
        system.equations[target] = self.equation;
    }
}

/// Puts in the value of each variable that is a constant. Under `--O1`, circom leaves whole tables of
/// a fixed point's multiples to be worked out by constraints.
pub fn fold_constants(system: &mut System) {
    let (mut uses, mut todo) = (system.uses(), Vec::from_iter((0..system.equations.len()).rev()));
    while let Some(at) = todo.pop() {
        let (&[([variable, 0, ..], _)] | &[(ONE, _), ([variable, 0, ..], _)]) =
            &system.equations[at][..]
        else {
            continue;
        };
        if variable == 0 || (variable >= system.wires && system.defines[at].is_none()) {
            continue;
        }
        let equation = system.equations[at].clone();
        let solved = Solved::of(system, &equation, variable).expect("it is linear");
        let mut own = std::mem::take(&mut uses[variable as usize]);
        let mut may_go = system.may_go(variable) && !own.is_empty();
        own.retain(|&other| other != at && !system.equations[other].is_empty());
        for other in own {
            let short = Some(&system.equations[other]).filter(|it| it.len() <= MAX_TERMS);
            match short.and_then(|equation| solved.put_into(equation)) {
                Some(rewritten) => rewritten.apply(system, other, at),
                None => may_go = false,
            }
            todo.push(other);
        }
        if may_go {
            system.eliminate(variable, at);
        }
    }
}

/// Eliminates `x²` and `x⁴` where they serve only `x⁵`.
pub fn find_fifth_powers(system: &mut System) {
    let uses = system.uses();
    // If the equation makes a variable such a power: that variable, and its other equation.
    let raise = |system: &mut System, at: usize, equation: &Polynomial, power: usize| {
        let [one, other] = equation[..] else { return None };
        let (low, high) = if degree(&one.0) == 1 { (one.0, other.0) } else { (other.0, one.0) };
        let (variable, &[i, j]) = (low[0], &uses[low[0] as usize][..]) else { return None };
        let is_power = degree(&high) == power && high[power - 1] == high[0];
        let is_plain =
            [i, j].contains(&at) && [i, j].iter().all(|&it| system.defines[it].is_none());
        (is_power && is_plain && system.may_go(variable)).then_some(())?;
        let (solved, next) = (Solved::of(system, equation, variable)?, i + j - at);
        let short = Some(&system.equations[next]).filter(|it| it.len() <= MAX_TERMS_BY_A_POWER);
        let rewritten = solved.put_into(short?)?;
        // Otherwise an earlier elimination has moved it on.
        (!rewritten.factor.is_empty()).then_some((variable, next, rewritten))
    };
    for first in 0..system.equations.len() {
        if system.equations[first].len() == 2
            && let equation = system.equations[first].clone()
            && let Some((square, second, fourth)) = raise(system, first, &equation, 2)
            && let Some((fourth_power, third, fifth)) = raise(system, second, &fourth.equation, 4)
            && third != first
            && !fifth.equation.iter().any(|term| is_product(&term.0))
        {
            fourth.apply(system, second, first);
            system.eliminate(square, first);
            fifth.apply(system, third, second);
            system.eliminate(fourth_power, second);
        }
    }
}

/// Eliminates any variable with which that saves a row, or else cells.
pub fn inline(system: &mut System) {
    let mut uses = system.uses();
    let mut is_fresh = vec![true; uses.len()];
    for variable in (0..3).flat_map(|_| 1..system.variables.len() as u32).collect::<Vec<_>>() {
        if !std::mem::take(&mut is_fresh[variable as usize]) || !system.may_go(variable) {
            continue;
        }
        shardproof_kernels::checkpoint();
        let own = &mut uses[variable as usize];
        if own.iter().any(|&at| system.equations[at].len() > MAX_TERMS) {
            continue;
        }
        own.sort_unstable();
        own.dedup();
        own.retain(|&at| system.equations[at].iter().any(|term| term.0.contains(&variable)));
        let Some((solved, others)) = best_elimination(system, variable, own) else { continue };
        let brought = variables(&system.equations[solved]);
        for (at, rewritten) in others {
            brought.iter().for_each(|&other| uses[other as usize].push(at));
            variables(&system.equations[at]).iter().for_each(|&it| is_fresh[it as usize] = true);
            rewritten.apply(system, at, solved);
        }
        brought.iter().for_each(|&other| is_fresh[other as usize] = true);
        system.eliminate(variable, solved);
    }
}

/// Which of the equations that have the variable to solve for it, and what becomes of the others.
fn best_elimination(
    system: &mut System,
    variable: u32,
    own: &[usize],
) -> Option<(usize, Vec<(usize, Rewritten)>)> {
    (own.len() <= MAX_USES).then_some(())?;
    let (mut least, mut best) = (Size::of_all(own.iter().map(|&at| &system.equations[at])), None);
    let is_in_a_definition = own.iter().any(|&at| system.defines[at].is_some());
    for &pivot in own {
        let equation = system.equations[pivot].clone();
        let keeps_definitions = match variable < system.wires {
            true => !is_in_a_definition || equation.iter().all(|term| term.0[0] < system.wires),
            false => system.defines[pivot] == Some(variable),
        };
        let solved = keeps_definitions.then(|| Solved::of(system, &equation, variable));
        let (Some(Some(solved)), mut size) = (solved, Size::default()) else { continue };
        let rewrite = |&at: &usize| {
            let rewritten = solved.put_into(&system.equations[at])?;
            size = size.and(Size::if_compact(&rewritten.equation)?);
            (size < least).then_some((at, rewritten))
        };
        if let Some(others) = own.iter().filter(|&&at| at != pivot).map(rewrite).collect() {
            (least, best) = (size, Some((pivot, others)));
        }
    }
    best
}
