//! A Beneš network for any number of records. However its switches are set, the same records come out.

use crate::system::{Sum, System};

/// Moves the record at `i` to `targets[i]`. A forger may choose any other order.
pub fn permute<const N: usize>(
    system: &mut System,
    mut records: Vec<[Sum; N]>,
    targets: &[usize],
) -> Vec<[Sum; N]> {
    if records.len() <= 2 {
        switch_pairs(system, &mut records, |first| targets[first] == 1);
        return records;
    }
    let sources = inverse(targets);
    let goes_low = halves(targets, &sources);
    switch_pairs(system, &mut records, |first| goes_low[first]);

    let paired = records.len() / 2 * 2;
    let half_of = |place: usize| usize::from(place % 2 == 1 || place == paired);
    let mut parts = [Vec::new(), Vec::new()];
    records.into_iter().enumerate().for_each(|(place, it)| parts[half_of(place)].push(it));
    let mut parts = [false, true].map(|is_low| {
        let own = targets.iter().zip(&goes_low).filter(|(_, low)| **low == is_low);
        let targets = Vec::from_iter(own.map(|(target, _)| target / 2));
        permute(system, std::mem::take(&mut parts[usize::from(is_low)]), &targets).into_iter()
    });
    let next = |place| parts[half_of(place)].next().expect("a half gives back as many as it took");
    let mut records = Vec::from_iter((0..targets.len()).map(next));
    switch_pairs(system, &mut records, |first| goes_low[sources[first]]);
    records
}

pub fn inverse(permutation: &[usize]) -> Vec<usize> {
    let mut inverse = vec![0; permutation.len()];
    permutation.iter().enumerate().for_each(|(from, &to)| inverse[to] = from);
    inverse
}

fn switch_pairs<const N: usize>(
    system: &mut System,
    records: &mut [[Sum; N]],
    crosses: impl Fn(usize) -> bool,
) {
    for (pair, [first, second]) in records.as_chunks_mut().0.iter_mut().enumerate() {
        let crosses = system.hint_bit(crosses(2 * pair));
        let crosses = system.pack(&[crosses]);
        for (a, b) in first.iter_mut().zip(second) {
            (*a, *b) = (system.select(&crosses, b, a), system.select(&crosses, a, b));
        }
    }
}

/// Whether each record goes through the lower half. Two that share a switch, on either side, take
/// different halves, and one that has no switch takes the lower.
fn halves(targets: &[usize], sources: &[usize]) -> Vec<bool> {
    let mut goes_low = vec![None; targets.len()];
    for mut at in (0..targets.len()).rev() {
        while goes_low[at].is_none() {
            goes_low[at] = Some(true);
            let Some(&neighbour) = sources.get(targets[at] ^ 1) else { break };
            goes_low[neighbour] = Some(false);
            at = neighbour ^ 1;
        }
    }
    goes_low.into_iter().flatten().collect()
}
