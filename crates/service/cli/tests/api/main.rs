//! The HTTP API, the client and their commands, against clusters of real processes.

mod access;
mod backup;
mod bad_bucket;
mod bad_input;
mod blame;
mod both_stores;
mod commands;
#[path = "../common/mod.rs"]
mod common;
mod cut_off;
mod damage;
mod damaged_blobs;
mod damaged_spools;
mod doctor;
mod document;
mod drills;
mod exhaustion;
mod floods;
mod jobs;
mod keys;
mod lone;
#[path = "../common/lookup_circuit.rs"]
mod lookup_circuit;
mod lookups;
mod mending;
mod metadata_files;
mod narrow_link;
mod parameters;
mod poison;
mod races;
mod recutting;
mod restoring;
mod resuming;
mod revoking;
mod rollbacks;
mod schemes;
mod second_etcd;
mod service;
mod setups;
mod several;
mod stopped;
mod storage;
mod twins;
mod upgrade;
mod versions;
mod wrong_stores;
