//! Progress of long commands, on standard error.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle, WeakProgressBar};

const REPORT_PERIOD: Duration = Duration::from_secs(10);

static LATEST_BAR: Mutex<Option<WeakProgressBar>> = Mutex::new(None);

/// A bar of `length` steps that clears itself when dropped. Without a terminal there is no bar.
pub fn unlogged_bar(what: &str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix} {wide_bar} {percent:>3}% {elapsed} {msg}")
        .expect("the template is constant");
    let bar = ProgressBar::new(length)
        .with_style(style)
        .with_prefix(what.to_owned())
        .with_finish(ProgressFinish::AndClear);
    *LATEST_BAR.lock().expect("no holder panics") = Some(bar.downgrade());
    bar
}

/// The same, but without a terminal `what` is logged once.
pub fn bar(what: &str, length: u64) -> ProgressBar {
    let bar = unlogged_bar(what, length);
    if bar.is_hidden() {
        tracing::info!("{what}");
    }
    bar
}

/// From now on, logs how far the command has come whenever no bar shows it. Between bars it is
/// said to be `doing` this.
pub fn keep_reporting(doing: &'static str) {
    let start = Instant::now();
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(REPORT_PERIOD);
            let latest = LATEST_BAR.lock().expect("no holder panics").clone();
            if let Some(state) = state(doing, latest.and_then(|bar| bar.upgrade())) {
                tracing::info!("{state}, after {} s", start.elapsed().as_secs());
            }
        }
    });
}

fn state(doing: &str, bar: Option<ProgressBar>) -> Option<String> {
    let Some(bar) = bar else { return Some(format!("still {doing}")) };
    let percent = (100 * bar.position()).checked_div(bar.length()?).unwrap_or(0);
    bar.is_hidden().then(|| format!("{}: {percent}%", bar.prefix()))
}
