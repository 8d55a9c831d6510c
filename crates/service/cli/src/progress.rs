//! Progress of long commands, on standard error.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// A bar of `length` steps that clears itself when dropped. Without a terminal there is no bar.
pub fn unlogged_bar(what: &str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix} {wide_bar} {percent:>3}% {elapsed} {msg}")
        .expect("the template is constant");
    ProgressBar::new(length)
        .with_style(style)
        .with_prefix(what.to_owned())
        .with_finish(ProgressFinish::AndClear)
}

/// The same, but without a terminal `what` is logged once.
pub fn bar(what: &str, length: u64) -> ProgressBar {
    let bar = unlogged_bar(what, length);
    if bar.is_hidden() {
        tracing::info!("{what}");
    }
    bar
}
