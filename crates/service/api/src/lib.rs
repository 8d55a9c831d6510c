//! A coordinator as tenants and operators meet it. [`http`] has the routes, and [`intake`] turns what
//! tenants send into keys and slices. Both call the coordinator's `Leader`, which knows neither.

pub mod http;
pub mod intake;
