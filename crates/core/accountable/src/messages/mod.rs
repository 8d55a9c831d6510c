//! What is asked of a worker, what it signs in reply, and the keys with which it signs.

pub(crate) mod fields;
mod identity;
mod lot;
mod names;
mod reply;
mod request;
mod signature;
mod tenants;
mod testimony;

pub use self::{
    identity::{Domain, Identity},
    lot::Lot,
    names::{Address, Id},
    reply::Reply,
    request::{JobName, Request},
    signature::Signature,
    tenants::{owner_of, spans_of},
    testimony::{Said, Testimony},
};
