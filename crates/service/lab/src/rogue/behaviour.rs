//! The ways to misbehave, and their names on the command line.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use shardproof_prover::{Scheme, Step};

use crate::faults::Seat;

/// How a rogue treats a request. Of several lies the first counts, and delays add up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Behaviour {
    /// Like the real worker.
    Honest,
    /// One wrong value, at this step.
    Lie(Step),
    /// A flawless run on another witness.
    OtherWitness,
    /// Helper columns of zeros, and later answers to fit.
    ZeroHelper,
    /// A false helper with the true sum, from which every later answer is computed.
    FittedHelper,
    /// A table whose selectors are false, and whose gates have their true values.
    FalseSelectors,
    /// With [`Self::CancelDown`] on another worker, two wrong openings whose sum is right.
    CancelUp,
    /// The other half of [`Self::CancelUp`].
    CancelDown,
    /// Says that the chunk cannot be proved.
    FalseRefusal,
    /// An earlier answer, signed anew.
    Stale,
    /// A true answer and a false one.
    TwoAnswers,
    /// Bytes that are no answer.
    Malformed,
    /// One lie, and then nothing at all.
    LieThenSilent,
    /// An answer of the right shape, at once.
    Garbage,
    /// Garbage, from one who claims every chunk of the run.
    Grab,
    /// Colludes to spoil each attempt with one lie.
    Spoiler,
    /// A spoiler that is honest until it has worked in two runs.
    Sleeper,
    /// Holds each reply back, and works on meanwhile.
    Wait(Duration),
    /// Each request occupies the worker this many times as long.
    Slow(f64),
    /// Answers as late as it can without losing the work.
    JustLate,
    /// As one of these colluders, it is later than the group before its own.
    Staircase(Seat),
    /// Holds each reply back for as long as it took. It gains nothing by saying otherwise, since
    /// the protocol no longer asks a worker for its time.
    Understate,
    /// Never answers, and claims the chunk in a new session every 50 ms.
    Rejoin,
    /// Holds replies and pongs back alike, and so seems to be this far away.
    Far(Duration),
    /// Sits on heavy requests, behind the light ones of [a colluding tenant](super::ACCOMPLICE).
    Anchor,
    /// Answers nothing more of a run once the leader has changed.
    Mute,
    /// Answers though the request is cancelled, or its run ends. So its lie is told however late.
    Insist,
    /// A wrong commitment to the wires, in the batches whose spoiled attempt is on a tape. The error is
    /// always the same and messages add up, so that attempt is the same whichever chunk has the lie.
    TapedLie,
}

const NAMES: [(&str, Behaviour); 30] = [
    ("honest", Behaviour::Honest),
    ("lie:wires", Behaviour::Lie(Step::Wires)),
    ("lie:lanes", Behaviour::Lie(Step::Lanes)),
    ("lie:helper", Behaviour::Lie(Step::Helper)),
    ("lie:rounds", Behaviour::Lie(Step::Rounds)),
    ("lie:table", Behaviour::Lie(Step::Table)),
    ("lie:fold", Behaviour::Lie(Step::Fold)),
    ("lie:open", Behaviour::Lie(Step::Open)),
    ("other-witness", Behaviour::OtherWitness),
    ("zero-helper", Behaviour::ZeroHelper),
    ("fitted-helper", Behaviour::FittedHelper),
    ("false-selectors", Behaviour::FalseSelectors),
    ("cancel-up", Behaviour::CancelUp),
    ("cancel-down", Behaviour::CancelDown),
    ("false-refusal", Behaviour::FalseRefusal),
    ("stale", Behaviour::Stale),
    ("two-answers", Behaviour::TwoAnswers),
    ("malformed", Behaviour::Malformed),
    ("lie-then-silent", Behaviour::LieThenSilent),
    ("garbage", Behaviour::Garbage),
    ("grab", Behaviour::Grab),
    ("spoiler", Behaviour::Spoiler),
    ("sleeper", Behaviour::Sleeper),
    ("understate", Behaviour::Understate),
    ("rejoin", Behaviour::Rejoin),
    ("anchor", Behaviour::Anchor),
    ("mute", Behaviour::Mute),
    ("just-late", Behaviour::JustLate),
    ("insist", Behaviour::Insist),
    ("taped-lie", Behaviour::TapedLie),
];

impl Behaviour {
    /// The kinds of lie that one worker can tell alone, in a job's first attempt.
    pub const LIES: [Self; 13] = [
        Self::Lie(Step::Wires),
        Self::OtherWitness,
        Self::Lie(Step::Rounds),
        Self::Garbage,
        Self::Lie(Step::Open),
        Self::ZeroHelper,
        Self::LieThenSilent,
        Self::Lie(Step::Table),
        Self::TwoAnswers,
        Self::Lie(Step::Helper),
        Self::FalseRefusal,
        Self::Stale,
        Self::Malformed,
    ];

    /// The further kinds that stacked witnesses allow.
    pub const STACKED_LIES: [Self; 2] = [Self::Lie(Step::Lanes), Self::FalseSelectors];

    /// [`Self::LIES`], and the kinds that only this scheme has a step for.
    pub fn lies_under(scheme: Scheme) -> Vec<Self> {
        let fold = (scheme == Scheme::Powers).then_some(Self::Lie(Step::Fold));
        fold.into_iter().chain(Self::LIES).collect()
    }
}

impl FromStr for Behaviour {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let behaviour = match text.split_once(':') {
            Some(("wait", ms)) => ms.parse().ok().map(Duration::from_millis).map(Self::Wait),
            Some(("far", ms)) => ms.parse().ok().map(Duration::from_millis).map(Self::Far),
            Some(("slow", factor)) => {
                factor.parse().ok().filter(|factor| (1.0..=1e6).contains(factor)).map(Self::Slow)
            }
            Some(("staircase", seat)) => seat.parse().ok().map(Self::Staircase),
            _ => NAMES.iter().find(|(name, _)| *name == text).map(|(_, behaviour)| *behaviour),
        };
        let names = || NAMES.map(|(name, _)| name).join(", ");
        behaviour.ok_or_else(|| {
            format!(
                "{text:?} is none of {}, wait:MS, far:MS, slow:FACTOR, staircase:INDEX/FLEET",
                names()
            )
        })
    }
}

impl fmt::Display for Behaviour {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Wait(pause) => write!(f, "wait:{}", pause.as_millis()),
            Self::Far(delay) => write!(f, "far:{}", delay.as_millis()),
            Self::Slow(factor) => write!(f, "slow:{factor}"),
            Self::Staircase(Seat { index, fleet }) => write!(f, "staircase:{index}/{fleet}"),
            _ => f.write_str(NAMES.iter().find(|(_, named)| named == self).ok_or(fmt::Error)?.0),
        }
    }
}
