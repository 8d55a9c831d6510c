//! How many packs may be on their way to the blob store at once, for all tenants together.
//!
//! A store that is given more than it can write in its own time limit fails every write after doing
//! most of its work, and each is then sent again. So each slow write halves the window, and each
//! quick one widens it by one. The rest wait here in turn, and their senders wait for them.

use std::pin::pin;
use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

/// As it begins. It grows beyond this only while it is full, since each write that is under way
/// when the store stalls is repeated at every node.
const USUAL: usize = 8;
const NARROWEST: usize = 2;
/// Garage gives a write up after five seconds, and the window at most doubles during one.
const SLOW: Duration = Duration::from_secs(2);
/// While barriers wait for the bucket, a write is slow after this.
const SLOW_UNDER_STRAIN: Duration = Duration::from_millis(300);

/// Paces the writes of one cell's packs.
pub struct Window {
    places: Semaphore,
    state: Mutex<State>,
}

struct State {
    width: usize,
    /// Those that exist. Any beyond `width` are dropped as they come free.
    places: usize,
}

impl Default for Window {
    fn default() -> Self {
        let state = Mutex::new(State { width: USUAL, places: USUAL });
        Self { places: Semaphore::new(USUAL), state }
    }
}

impl Window {
    /// Whether writes have been slow, so that none should go round the window.
    pub fn is_narrow(&self) -> bool {
        self.state.lock().expect("no holder panics").width < USUAL
    }

    /// Carries out a write when its turn comes. `is_strained` is asked only if that takes a while.
    pub async fn pass<T, E>(
        &self,
        write: impl Future<Output = Result<T, E>>,
        is_strained: impl Future<Output = bool>,
    ) -> Result<T, E> {
        let place = self.places.acquire().await.expect("it is never closed");
        let mut write = pin!(write);
        let strain = async {
            sleep(SLOW_UNDER_STRAIN).await;
            if !is_strained.await {
                std::future::pending().await
            }
        };
        let written = tokio::select! {
            biased;
            written = &mut write => {
                let is_full = self.places.available_permits() == 0;
                let is_ok = written.is_ok();
                self.resize(0, |width| width + usize::from(is_ok && (is_full || width < USUAL)));
                written
            }
            // The store's client repeats a slow write, so its end would be too late to act.
            _ = timeout(SLOW, strain) => {
                self.resize(0, |width| NARROWEST.max(width / 2));
                write.await
            }
        };
        place.forget();
        self.resize(1, |width| width);
        written
    }

    /// `gone` places have been dropped by their holders.
    fn resize(&self, gone: usize, new: impl FnOnce(usize) -> usize) {
        let State { width, places } = &mut *self.state.lock().expect("no holder panics");
        (*width, *places) = (new(*width), *places - gone);
        *places -= self.places.forget_permits(places.saturating_sub(*width));
        self.places.add_permits(width.saturating_sub(*places));
        *places = (*places).max(*width);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// The most of 8,000 writes that were under way at once, among the last quarter.
    async fn settles_at(window: &Window, each: Duration) -> usize {
        let (running, most) = (&Cell::new(0), &Cell::new(0));
        let write = async |number| {
            running.set(running.get() + 1);
            most.set(most.get().max(if number < 6000 { 0 } else { running.get() }));
            tokio::time::sleep(each).await;
            running.set(running.get() - 1);
            Ok::<_, ()>(())
        };
        let writes = (0..8000).map(|number| window.pass(write(number), async { false }));
        futures::future::try_join_all(writes).await.unwrap();
        most.get()
    }

    #[tokio::test(start_paused = true)]
    async fn it_narrows_while_writes_are_slow_and_widens_again() {
        let window = Window::default();
        for (each, widths) in [(2 * SLOW, 2..3), (SLOW / 10, 1000..8000), (2 * SLOW, 2..3)] {
            assert!(widths.contains(&settles_at(&window, each).await));
            assert_eq!(window.is_narrow(), each > SLOW);
        }
    }
}
