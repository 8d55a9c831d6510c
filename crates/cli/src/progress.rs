//! Progress of long commands, on standard error.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// A bar of `length` steps that clears itself when dropped. Without a terminal there is no bar,
/// and `what` is logged once.
pub fn bar(what: &str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix} {wide_bar} {percent:>3}% {elapsed} {msg}")
        .expect("the template is constant");
    let bar = ProgressBar::new(length)
        .with_style(style)
        .with_prefix(what.to_owned())
        .with_finish(ProgressFinish::AndClear);
    if bar.is_hidden() {
        tracing::info!("{what}");
    }
    bar
}

/// A bar for one phase of a longer task.
pub fn phase(what: &str, length: u64) -> Box<dyn Fn(u64) + Sync> {
    let bar = bar(what, length);
    Box::new(move |steps| bar.inc(steps))
}
