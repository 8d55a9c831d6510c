//! A fleet that follows demand. Each leader keeps a [`Forecast`] of the cores that its tenants want,
//! and an operator's [`Scaler`] starts and stops machines to match.
//!
//! Neither has a socket or a clock. `docs/autoscaling.md` has the rules.

mod forecast;
mod scaler;

pub use forecast::{Forecast, Load, Sizing};
pub use scaler::{Bounds, Order, Scaler};
