//! The combiner's side of an opening.

use shardproof_verifier::opening::{Opening, OpeningKey};
use shardproof_verifier::{Fr, G1Affine, Transcript};

use super::powers::{Dividing, Folding};
use super::{CombiningKey, Share, Stage, pst};

/// An opening in the making, waiting at a barrier. It is a value: keep a copy to rewind to.
#[derive(Clone)]
pub struct Opener(State);

#[derive(Clone)]
enum State {
    /// With the quotients of the variables that number the chunks.
    Pst(Vec<G1Affine>),
    Folding(Box<Folding>),
    Dividing(Box<Dividing>),
}

/// What follows a barrier of an opening.
pub enum Opened {
    /// There is another barrier.
    Next(Opener),
    /// That was the last.
    Done(Opening),
}

impl Opener {
    /// Starts to open a column at `point`. `values` has, for each chunk that will be asked, its
    /// column at its own coordinates of the point.
    pub fn new(key: &CombiningKey, transcript: Transcript, point: &[Fr], values: Vec<Fr>) -> Self {
        Self(match key.opening {
            OpeningKey::Pst(_) => {
                State::Pst(pst::far_quotients(&key.points, values, &point[key.log_chunk.into()..]))
            }
            OpeningKey::Powers(_) => State::Folding(
                Folding { key: key.clone(), transcript, point: point.to_vec() }.into(),
            ),
        })
    }

    /// What every chunk is asked.
    pub fn stage(&self) -> Stage {
        match &self.0 {
            State::Pst(_) => Stage::Quotients,
            State::Folding(_) => Stage::Fold,
            State::Dividing(dividing) => Stage::Divide { xi: dividing.xi },
        }
    }

    /// The column's value at the point, if the shares so far give that.
    pub fn value(&self) -> Option<Fr> {
        if let State::Dividing(dividing) = &self.0 { Some(dividing.value()) } else { None }
    }

    /// Takes each chunk's share, in order, and in the shape that the stage asks for.
    pub fn absorb(&self, shares: &[&Share]) -> Opened {
        match &self.0 {
            State::Pst(far) => {
                Opened::Done(Opening::Pst([&Share::add_points(shares), &far[..]].concat()))
            }
            State::Folding(folding) => {
                Opened::Next(Self(State::Dividing(folding.absorb(shares).into())))
            }
            State::Dividing(dividing) => {
                Opened::Done(Opening::Powers(dividing.absorb(shares).into()))
            }
        }
    }
}
