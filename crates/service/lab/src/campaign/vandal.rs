//! Damage to the stores of a campaign: some of every kind of record or blob that a listing shows.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::local::TENANTS;
use crate::damage::{Changes, Harm, Place, RawStores};

/// Most slices in a listing belong to jobs that have ended, so one would seldom be missed.
const PAIRS_OF_A_KIND: usize = 6;

/// Spares every other copy of what it harms. Returns what the harmed places held.
pub async fn harm(
    raw: &RawStores,
    mut places: Vec<Place>,
    rng: &mut ChaCha8Rng,
) -> Result<Changes> {
    places.shuffle(rng);
    let (mut kinds, mut subjects) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
    for place in places.into_iter().filter(|place| subjects.insert(place.subject())) {
        kinds.entry(place.kind(&TENANTS)).or_default().push(place);
    }
    let (mut backup, mut has_lost_an_anchor) = (Changes::new(), false);
    for pair in kinds.values().flat_map(|places| places.chunks(2).take(PAIRS_OF_A_KIND)) {
        let (victim, other) = (&pair[0], &pair[pair.len() - 1]);
        let (Some(bytes), Some(others)) = (raw.get(victim).await?, raw.get(other).await?) else {
            continue;
        };
        let harm = Harm::ALL.choose(rng).expect("there are five");
        // The two anchors are copies of each other. A bucket that lacks both is refused, as emptied.
        let loses_an_anchor = *harm == Harm::Delete && victim.key().starts_with("anchors/");
        if loses_an_anchor && std::mem::replace(&mut has_lost_an_anchor, true) {
            continue;
        }
        let changes = harm.done_to((victim, &bytes), (other, &others));
        let held = [(victim.clone(), Some(bytes)), (other.clone(), Some(others))];
        backup.extend(held.into_iter().filter(|(place, _)| changes.contains_key(place)));
        raw.apply(changes).await?;
    }
    Ok(backup)
}
