//! A real leader in virtual time, on a bucket whose requests the test holds up or refuses.

mod bans;
mod bodies;
mod bucket;
mod chain;
mod claimed_keys;
mod closed_runs;
mod distant;
mod idle;
mod overlap;
mod overload;
mod payslips;
mod rig;
mod trailing;
mod verdict_pages;
mod weight;
