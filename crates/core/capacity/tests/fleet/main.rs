//! The forecast and the scaler together, in virtual time.

mod demand;
mod provider;
mod world;
