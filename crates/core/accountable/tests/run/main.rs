//! A run with scripted workers, and a coordinator that may die after any save.

mod ahead;
mod bench;
mod blame;
mod coherent_lies;
mod crashes;
mod doubts;
mod drawn_lies;
mod early;
mod false_helper;
mod false_lots;
mod false_openings;
mod known_challenges;
mod stacked;
