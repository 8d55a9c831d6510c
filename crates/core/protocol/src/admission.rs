//! Who may join. A login shows that a worker holds its key, and a ticket that a market vouches
//! for that key.

use serde::{Deserialize, Serialize};

use shardproof_accountable::Domain;

use crate::{Address, Identity, Signature};

/// A secret that the two ends of one TLS connection share, and that no other connection has.
#[derive(Clone, Copy)]
pub struct Binding(pub [u8; 32]);

/// A market's word that a worker may join until a certain time. It is useless without the
/// worker's key, so it need not be kept secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// Who issued it.
    pub market: Address,
    /// Whom it admits.
    pub worker: Address,
    /// Seconds since the Unix epoch.
    pub expires: u64,
    /// The market's, over the rest.
    pub signature: Signature,
}

impl Ticket {
    /// `expires` is in seconds since the Unix epoch.
    pub fn issue(market: &Identity, worker: Address, expires: u64) -> Self {
        let signature = market.sign(Domain::Ticket, &Self::body(worker, expires));
        Self { market: market.address(), worker, expires, signature }
    }

    fn body(worker: Address, expires: u64) -> Vec<u8> {
        [&worker.0[..], &expires.to_be_bytes()].concat()
    }
}

/// A worker's signature on one connection. On any other, replayed or relayed, it is invalid.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Login {
    worker: Address,
    signature: Signature,
    ticket: Option<Ticket>,
}

impl Login {
    /// Proves the identity on the one connection that `binding` names.
    pub fn sign(identity: &Identity, binding: Binding, ticket: Option<Ticket>) -> Self {
        let signature = identity.sign(Domain::Login, &binding.0);
        Self { worker: identity.address(), signature, ticket }
    }
}

/// A coordinator's rule for letting workers in.
#[derive(Clone, Copy, Debug)]
pub enum Admission {
    /// Any worker.
    Open,
    /// Only with a ticket from this market.
    Market(Address),
}

/// A worker that was let in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Admitted {
    /// Its identity.
    pub worker: Address,
    /// When its ticket expires.
    pub until: Option<u64>,
}

/// Why a worker was not let in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotAdmitted {
    /// Its signature is not for this connection.
    #[error("the login was not signed for this connection; is a proxy terminating TLS?")]
    BadLogin,
    /// It has no ticket from this market.
    #[error("this service needs a ticket from the market {0}; pass it with --ticket")]
    NoTicket(Address),
    /// Its ticket is another's, or not from this market.
    #[error("the ticket was not issued to this worker by the market {0}")]
    BadTicket(Address),
    /// Its ticket has run out.
    #[error("the ticket has expired; ask the market for a new one")]
    Expired,
    /// The market has taken its ticket back.
    #[error("the ticket was revoked; ask the market for one that expires later")]
    Revoked,
}

impl Admission {
    /// `now` is in seconds since the Unix epoch.
    pub fn admit(self, login: &Login, binding: Binding, now: u64) -> Result<Admitted, NotAdmitted> {
        let worker = login.worker;
        if !login.signature.is_by(worker, Domain::Login, &binding.0) {
            return Err(NotAdmitted::BadLogin);
        }
        let Self::Market(market) = self else { return Ok(Admitted { worker, until: None }) };
        let Ticket { expires, signature, .. } =
            login.ticket.ok_or(NotAdmitted::NoTicket(market))?;
        if !signature.is_by(market, Domain::Ticket, &Ticket::body(worker, expires)) {
            return Err(NotAdmitted::BadTicket(market));
        }
        if expires <= now {
            return Err(NotAdmitted::Expired);
        }
        Ok(Admitted { worker, until: Some(expires) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HERE: Binding = Binding([7; 32]);

    #[test]
    fn a_login_is_good_for_one_connection_and_one_key() {
        let [worker, other] = [1, 2].map(|seed| Identity::from_seed([seed; 32]));
        let login = Login::sign(&worker, HERE, None);
        assert_eq!(Admission::Open.admit(&login, HERE, 0).unwrap().worker, worker.address());
        assert_eq!(Admission::Open.admit(&login, Binding([8; 32]), 0), Err(NotAdmitted::BadLogin));
        let impostor = Login { worker: other.address(), ..login };
        assert_eq!(Admission::Open.admit(&impostor, HERE, 0), Err(NotAdmitted::BadLogin));
    }

    #[test]
    fn only_the_markets_unexpired_ticket_for_this_worker_admits() {
        let [market, worker, other] = [1, 2, 3].map(|seed| Identity::from_seed([seed; 32]));
        let rule = Admission::Market(market.address());
        let admit = |ticket, now| rule.admit(&Login::sign(&worker, HERE, ticket), HERE, now);
        let good = Ticket::issue(&market, worker.address(), 100);
        assert_eq!(admit(Some(good), 99).unwrap().until, Some(100));
        assert_eq!(admit(Some(good), 100), Err(NotAdmitted::Expired));
        assert_eq!(admit(None, 0), Err(NotAdmitted::NoTicket(market.address())));

        let borrowed = Ticket::issue(&market, other.address(), 100);
        let home_made = Ticket::issue(&worker, worker.address(), 100);
        for bad in [
            borrowed,
            Ticket { worker: worker.address(), ..borrowed },
            home_made,
            Ticket { market: market.address(), ..home_made },
            Ticket { expires: 101, ..good },
        ] {
            assert_eq!(admit(Some(bad), 0), Err(NotAdmitted::BadTicket(market.address())));
        }
    }
}
