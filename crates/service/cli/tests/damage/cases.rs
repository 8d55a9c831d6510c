//! Which harm is done to what. The kinds come from a listing, so a new one needs no change here.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::mem::discriminant;

use shardproof_client::Error;
use shardproof_lab::damage::{Changes, Harm, Place};
use shardproof_protocol::api::ErrorCode;

use crate::batches::Shape;
use crate::original::Original;
use crate::site::Backend;
use crate::{TENANTS, until};

pub struct Case {
    pub kind: String,
    harm: Option<Harm>,
    pub changes: Changes,
    /// What it deletes is there after all, and gives an error to whoever reads it.
    pub gives_errors: bool,
}

impl Case {
    pub fn harms_both_copies_of(&self, key: &str) -> bool {
        self.changes.keys().filter(|place| place.subject() == key).count() == 2
    }

    /// Repeats a call that is refused as `unavailable`, as the API asks, unless that is for damage.
    pub async fn insist<T, F>(&self, call: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let is_passing = |error: &Error| {
            let is_named = self.changes.keys().any(|place| place.is_named_in(&error.to_string()));
            error.code() == Some(ErrorCode::Unavailable) && !is_named
        };
        let mut last = None;
        let is_answered = async || !last.insert(call().await).as_ref().is_err_and(is_passing);
        let waited = until("an answer", is_answered).await;
        last.unwrap_or_else(|| Err(Error::Unreachable(format!("{waited:?}"))))
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(harm) = self.harm else { return f.write_str("no harm") };
        let harm = if self.gives_errors { "Unreadable".into() } else { format!("{harm:?}") };
        write!(f, "{harm} {}", self.kind)?;
        self.changes.keys().try_for_each(|place| write!(f, " {place}"))
    }
}

type Stored<'a> = (&'a Place, &'a [u8]);

/// Each kind gets each harm: to one copy, and to all copies if there are several. On the embedded
/// stores so does each sort of thing within a kind.
pub fn all(original: &Original) -> Vec<Case> {
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    for (place, bytes) in everything(original) {
        let role = key_role(original, place).map(|(_, role)| format!(" ({role})"));
        let kind = place.kind(&TENANTS) + &role.unwrap_or_default();
        kinds.entry(kind).or_default().push((place, bytes));
    }
    let mut cases = vec![Case {
        kind: String::new(),
        harm: None,
        changes: Changes::new(),
        gives_errors: false,
    }];
    for (kind, members) in &kinds {
        let of_alice = members.iter().filter(|(place, _)| !is_bobs(place));
        let mut sorts = BTreeMap::new();
        sorts.extend(of_alice.map(|&victim| (sort(original, victim.0, members[0].0), victim)));
        let is_first_copy = members[0].0.key() == members[0].0.subject();
        let is_thorough = is_first_copy && original.backend == Backend::Embedded;
        let victims = sorts.into_values().rev().take(if is_thorough { usize::MAX } else { 1 });
        for (index, victim) in victims.enumerate() {
            let other = likest(original, victim, members);
            let pairs: Vec<_> = copies(original, victim).zip(copies(original, other)).collect();
            let mut add = |kind: String, pairs: &[(Stored, Stored)], harms: &[Harm]| {
                cases.extend(harms.iter().map(|&harm| {
                    let changes = pairs.iter().flat_map(|pair| harm.done_to(pair.0, pair.1));
                    Case {
                        kind: kind.clone(),
                        harm: Some(harm),
                        changes: changes.collect(),
                        gives_errors: false,
                    }
                }));
            };
            let harms = &Harm::ALL[usize::from(index > 0)..];
            if pairs.len() < 2 || index == 0 {
                add(kind.clone(), &[(victim, other)], harms);
            }
            if pairs.len() > 1 && is_first_copy {
                add(format!("{kind} (all copies)"), &pairs, &Harm::ALL[1..]);
            }
        }
    }
    cases
}

/// One for each kind of blob, and one more if it has several copies.
pub fn with_errors(original: &Original) -> Vec<Case> {
    let (mut cases, mut kinds) = (all(original), BTreeSet::new());
    cases.retain(|case| {
        let is_of_blobs = case.changes.keys().all(|place| matches!(place, Place::Blob(_)));
        is_of_blobs && case.harm == Some(Harm::Delete) && kinds.insert(case.kind.clone())
    });
    cases.into_iter().map(|case| Case { gives_errors: true, ..case }).collect()
}

/// But for the keys of Bob's circuit, so that he is a bystander unless a key names him.
fn everything(original: &Original) -> impl Iterator<Item = Stored<'_>> {
    let all = original.contents.iter().map(|(place, bytes)| (place, &bytes[..]));
    all.filter(|(place, _)| key_role(original, place).is_none_or(|of| of.0 != Shape::Tiny))
}

pub fn is_bobs(place: &Place) -> bool {
    place.key().contains("/bob")
}

/// The first is the one that was given.
fn copies<'a>(original: &'a Original, of: Stored<'a>) -> impl Iterator<Item = Stored<'a>> {
    let is_twin = move |other: &Stored| other.0 != of.0 && other.0.subject() == of.0.subject();
    [of].into_iter().chain(everything(original).filter(is_twin))
}

/// It is the likeliest to pass for the victim. One that is alone in its kind gets another kind.
fn likest<'a>(original: &'a Original, victim: Stored, kind: &[Stored]) -> Stored<'a> {
    let differs = |other: &Stored| other.1 != victim.1 && other.0.subject() != victim.0.subject();
    let unlikeness = |other: &Stored| {
        let is_elsewhere = discriminant(other.0) != discriminant(victim.0);
        let lengths = other.1.len().abs_diff(victim.1.len());
        (!kind.contains(other), is_elsewhere, is_bobs(other.0), lengths)
    };
    everything(original).filter(differs).min_by_key(unlikeness).expect("the stores hold much")
}

fn key_role(original: &Original, place: &Place) -> Option<(Shape, &'static str)> {
    original.role_of(place.subject().rsplit('/').next()?.parse().ok()?)
}

/// What sets a place apart within its kind: its batch, upload or circuit, or else being the first.
fn sort(original: &Original, place: &Place, first: &Place) -> String {
    match (&place.key().split('/').collect::<Vec<_>>()[..], key_role(original, place)) {
        ([.., "job", _, batch], _) => (*batch).into(),
        (["_uploads", upload, ..], _) => (*upload).into(),
        (_, Some((shape, _))) => format!("{shape:?}"),
        _ => (place != first).to_string(),
    }
}
