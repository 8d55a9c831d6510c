//! What a worker or a client remembers of the service's past.
//!
//! The leader hands out a token for its latest mark, and is shown it again by whoever returns. So it
//! learns when both its stores have been put back. `docs/recovery.md` has the rest.

use std::fs;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// Carries the token, in both directions of the API.
pub const MARK_HEADER: &str = "shardproof-mark";
/// Carries the id of the service: in an answer the one that gave it, and in a call the one that is meant.
pub const SERVICE_HEADER: &str = "shardproof-service";
/// Two tokens that share so many digits are of one history, and the greater is the later.
const HISTORY_DIGITS: usize = 16;
const LONGEST: usize = 256;
const BETWEEN_SAVES: Duration = Duration::from_millis(500);

/// The latest token, in memory and in a file. Nothing fails if the file cannot be used.
pub struct LatestMark {
    file: Option<PathBuf>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    token: String,
    is_unsaved: bool,
    saved_at: Option<Instant>,
}

impl LatestMark {
    /// With what the file has.
    pub fn open(file: Option<PathBuf>) -> Self {
        let token = file.as_ref().and_then(|file| fs::read_to_string(file).ok());
        let token = token.filter(|token| is_token(token)).unwrap_or_default();
        Self { file, state: Mutex::new(State { token, ..State::default() }) }
    }

    /// It is empty until one has come.
    pub fn token(&self) -> String {
        self.state().token.clone()
    }

    /// Answers may come in any order, so an earlier token does not replace a later one.
    pub fn keep(&self, token: &str) {
        let mut state = self.state();
        let is_same_history = state.token.get(..HISTORY_DIGITS) == token.get(..HISTORY_DIGITS);
        if is_token(token) && !(is_same_history && token <= &state.token[..]) {
            (state.token, state.is_unsaved) = (token.into(), true);
        }
        if state.saved_at.is_none_or(|at| at.elapsed() > BETWEEN_SAVES) {
            self.save(&mut state);
        }
    }

    fn save(&self, state: &mut State) {
        let Some(file) = self.file.as_ref().filter(|_| state.is_unsaved) else { return };
        (state.is_unsaved, state.saved_at) = (false, Some(Instant::now()));
        let draft = file.with_added_extension(std::process::id().to_string());
        file.parent().map(fs::create_dir_all);
        if fs::write(&draft, &state.token).and_then(|()| fs::rename(&draft, file)).is_err() {
            drop(fs::remove_file(draft));
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

impl Drop for LatestMark {
    fn drop(&mut self) {
        self.save(&mut self.state());
    }
}

fn is_token(text: &str) -> bool {
    (HISTORY_DIGITS..=LONGEST).contains(&text.len()) && text.bytes().all(|b| b.is_ascii_hexdigit())
}
