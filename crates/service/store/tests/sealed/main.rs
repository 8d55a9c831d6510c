//! Sealed terms on the embedded stores, in the cases that a whole service does not reach.

mod format_6;
mod format_7;
mod founding;
mod marks;
mod mending;
mod observers;
mod restoring;
mod rig;
