//! Tenants of a long run in the model. They make no mistakes, and repeat a call that gets no answer.

use anyhow::{Result, ensure};

use super::calls::{Batch, Call, Heard};
use super::tenants::Client;
use super::{MILLISECOND, SECOND, Time, World};
use crate::checker::history::Witness;

/// How long a witness takes to arrive.
pub const UPLOAD: Time = 500 * MILLISECOND;
/// A job is looked at so often, which is also how late its end may be seen.
const POLL: Time = 250 * MILLISECOND;
const PATIENCE: Time = 2 * SECOND;

/// One batch on its way. It has the place of its statement.
pub struct Sender {
    pub batch: Batch,
    pub due: Time,
    /// From then until it had its published proof.
    pub took: Option<Time>,
    /// Counts its calls. Only the answer to the latest steers it.
    turn: u32,
}

impl World {
    /// Plans the tenant's next batch.
    pub(super) fn send_at(&mut self, due: Time, tenant: &'static str) {
        let number = self.senders.iter().filter(|it| it.batch.tenant == tenant).count() as u64;
        let statement = self.senders.len();
        let batch = Batch { tenant, number, statement, witness: Witness::Good };
        self.clients.push(Client::new(batch, Call::Register));
        self.senders.push(Sender { batch, due, took: None, turn: 0 });
        self.call_after(due - self.now, statement, Call::Register);
    }

    /// It takes the place of any call that is planned.
    fn call_after(&mut self, pause: Time, sender: usize, call: Call) {
        self.senders[sender].turn += 1;
        let Sender { batch, turn, .. } = self.senders[sender];
        self.after(pause, move |world| world.keep_calling(batch, turn, call));
    }

    fn keep_calling(&mut self, batch: Batch, turn: u32, call: Call) -> Result<()> {
        let sender = batch.statement;
        if self.senders[sender].turn != turn {
            return Ok(());
        }
        let again = call.clone();
        self.after(PATIENCE, move |world| world.keep_calling(batch, turn, again));
        self.call(0, batch, call.clone(), move |world, heard| {
            if world.senders[sender].turn != turn {
                return Ok(());
            }
            let chunks = world.statements[sender].slices.len() as u32;
            let (pause, next) = match heard {
                Ok(Heard::Registered) => (0, Call::Open),
                Ok(Heard::Upload(id, 0)) => (UPLOAD, Call::Send(id, 0..chunks)),
                Ok(Heard::Upload(id, _)) => (0, Call::Submit(id)),
                Ok(Heard::Status(_, Some(Ok(_)))) => {
                    let own = &mut world.senders[sender];
                    (own.took, own.turn) = (Some(world.now - own.due), turn + 1);
                    world.clients[sender].done = true;
                    return Ok(());
                }
                Ok(Heard::Status(status, _)) => {
                    ensure!(status.failure.is_none(), "a job failed: {status:?}");
                    (POLL, Call::Poll)
                }
                Err(error) => (POLL, if error.code.is_transient() { call } else { Call::Open }),
            };
            world.call_after(pause, sender, next);
            Ok(())
        });
        Ok(())
    }
}
