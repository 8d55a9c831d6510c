//! How a coordinator's memory is divided among all that its tenants can fill.

/// What all tenants together may hold of one kind.
#[derive(Clone, Copy)]
pub enum Share {
    /// Those of all circuits.
    CutKeys,
    /// Those of uploads and unproved witnesses.
    SliceNames,
    /// Bodies that have arrived, and blobs that are being sent. Half-sent bodies have as much again.
    Transfers,
    /// What the chunks of plain witnesses leave for later ones.
    Carried,
    /// Those in JSON that wait to be read.
    Answers,
    /// Those that are being received.
    Calculators,
    /// Packs that are read back from the bucket.
    ReadPacks,
    /// Stored packs, whose slices go to workers from memory.
    HeldPacks,
    /// Parsed, while they are calculated.
    Inputs,
    /// Slices made here, until they are stored.
    Storing,
}

impl Share {
    /// Its share of a machine. All add up to three quarters.
    pub fn bytes(self, machine_bytes: u64) -> u64 {
        use Share::*;
        match self {
            CutKeys | Transfers => machine_bytes / 8,
            SliceNames | Carried | Answers | Calculators => machine_bytes / 16,
            ReadPacks | HeldPacks | Inputs | Storing => machine_bytes / 32,
        }
    }
}
