//! Which slices travel in which call. A call takes more of them while it is under way.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc::UnboundedSender;
use futures::stream;
use reqwest::Body;
use shardproof_protocol::api::{Pack, SliceHeader, SliceName};
use shardproof_slicing::{Slice, blocking};
use tokio::sync::{OwnedSemaphorePermit, mpsc::UnboundedReceiver, watch};
use tokio::time::{Instant, timeout_at};

/// So many calls take slices by turns, since one connection is slow to fill a long link.
const ABREAST: usize = 4;
/// What a call takes in one turn. So a small batch has one call.
const TURN_BYTES: u64 = 256 << 10;
/// A call then ends, and its slices become durable. A proxy may hold them back until then.
const LONGEST_OPEN: Duration = Duration::from_secs(2);

/// A slice, with its room in the backlog.
pub type Queued = (Slice, OwnedSemaphorePermit);

/// Slices that travel together. It has them all once their sender is dropped.
pub struct Call {
    slices: watch::Receiver<Vec<Queued>>,
    /// Whether it is meant to go straight to the blob store.
    pub is_direct: bool,
}

/// The other end of a call that takes more slices.
struct Open {
    slices: watch::Sender<Vec<Queued>>,
    bytes: u64,
    /// Each direct call is a write to the store, so it waits until its pack is full.
    ends: Option<Instant>,
}

/// Puts each slice in a call, and sends each call to `begun` as soon as it has one.
pub async fn deal(
    mut queued: UnboundedReceiver<Queued>,
    begun: UnboundedSender<Call>,
    may_go_direct: &AtomicBool,
) {
    // It is the turn of the first.
    let mut open = VecDeque::from([const { None::<Open> }; ABREAST]);
    loop {
        let next = match open.iter().flatten().filter_map(|call| call.ends).min() {
            Some(end) => timeout_at(end, queued.recv()).await,
            None => Ok(queued.recv().await),
        };
        let is_old = |call: &mut Open| call.ends.is_some_and(|end| end <= Instant::now());
        open.iter_mut().for_each(|call| drop(call.take_if(is_old)));
        let Ok(next) = next else { continue };
        let Some(slice) = next else { return };
        let call = open[0].get_or_insert_with(|| {
            let (slices, is_direct) = (watch::Sender::default(), may_go_direct.load(Relaxed));
            let _ = begun.unbounded_send(Call { slices: slices.subscribe(), is_direct });
            Open { slices, bytes: 0, ends: (!is_direct).then(|| Instant::now() + LONGEST_OPEN) }
        });
        let turns = call.bytes / TURN_BYTES;
        call.bytes += SliceHeader::BYTES + slice.0.name.bytes;
        call.slices.send_modify(|all| all.push(slice));
        let has_had_its_turn = call.ends.is_some() && call.bytes / TURN_BYTES > turns;
        open[0].take_if(|call| call.bytes >= Pack::FULL);
        open.rotate_left(usize::from(has_had_its_turn));
    }
}

fn framed(slices: &[Queued]) -> impl Iterator<Item = (SliceName, &[u8])> {
    slices.iter().map(|(slice, _)| (slice.name, &slice.bytes[..]))
}

impl Call {
    /// That of one try. It has every slice so far, and then each as it comes.
    pub fn body(&self) -> Body {
        let next = async |(mut slices, sent): (watch::Receiver<Vec<Queued>>, usize)| {
            let all = slices.wait_for(|all| all.len() > sent).await.ok()?;
            let (frames, sent) = (Pack::frames(framed(&all[sent..])), all.len());
            drop(all);
            Some((Ok::<_, Infallible>(frames), (slices, sent)))
        };
        Body::wrap_stream(stream::unfold((self.slices.clone(), 0), next))
    }

    pub async fn names(&self) -> Vec<SliceName> {
        self.whole().await.borrow().iter().map(|(slice, _)| slice.name).collect()
    }

    pub async fn pack(&self) -> (Pack, Bytes) {
        let slices = self.whole().await;
        blocking(move || Pack::of(framed(&slices.borrow()))).await
    }

    async fn whole(&self) -> watch::Receiver<Vec<Queued>> {
        let mut slices = self.slices.clone();
        while slices.changed().await.is_ok() {}
        slices
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::{StreamExt, channel};
    use http_body_util::BodyExt;
    use tokio::sync::{Semaphore, mpsc};

    use super::*;

    /// How many slices each call carries, if they are made 9 ms apart.
    async fn calls(slices: u32, bytes: usize, is_direct: bool) -> Vec<usize> {
        let ((queue, queued), (begin, begun)) =
            (mpsc::unbounded_channel(), channel::mpsc::unbounded());
        let slice = async move {
            for chunk in 0..slices {
                let room = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
                let bytes = Bytes::from(vec![chunk as u8; bytes]);
                queue.send((Slice { name: SliceName::of(chunk, 0, &bytes), bytes }, room)).unwrap();
                tokio::time::sleep(Duration::from_millis(9)).await;
            }
        };
        let send = |call: Call| async move {
            let first = call.body().collect().await.unwrap().to_bytes();
            let again = call.body().collect().await.unwrap().to_bytes();
            assert!(first == again && first == call.pack().await.1);
            call.names().await.len()
        };
        let (is_direct, sent) = (is_direct.into(), begun.map(send).buffered(16).collect());
        tokio::join!(slice, deal(queued, begin, &is_direct), sent).2
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_takes_few_calls_and_each_try_of_one_has_the_same_body() {
        assert_eq!(calls(100, 100, false).await, [100]);
        assert_eq!(calls(300, 100, false).await, [223, 77]);
        assert_eq!(calls(80, 64 << 10, false).await, [20; 4]);
        assert_eq!(calls(20, 1 << 20, false).await, [4, 4, 4, 4, 1, 1, 1, 1]);
        assert_eq!(calls(300, 16 << 10, true).await, [256, 44]);
    }
}
