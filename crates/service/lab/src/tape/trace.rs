//! What became of each request, as its worker saw it. A leader's timelines would not do: it keeps
//! few, forgets them when it dies, and pays for each that is read.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Mutex;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::Stage;

/// Seconds from a request's arrival until its reply's, by what they went on.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Waits {
    pub inputs: f32,
    /// Behind the worker's other requests.
    pub queue: f32,
    pub computing: f32,
    /// The round trip, all of which is put on the way back.
    pub distance: f32,
    pub straggling: f32,
}

/// One reply.
#[derive(Serialize, Deserialize)]
pub(crate) struct Note {
    pub tenant: String,
    pub batch: u64,
    pub chunk: u32,
    pub stage: Stage,
    /// When the request came, in seconds since 1970.
    pub asked: f64,
    pub waits: Waits,
    /// The true answer was wanted, and was not on the tape.
    pub was_missing: bool,
    /// How late this worker's latest timer ran, in seconds.
    pub lag: f32,
}

impl Note {
    pub fn took(&self) -> f64 {
        let Waits { inputs, queue, computing, distance, straggling } = self.waits;
        f64::from(inputs + queue + computing + distance + straggling)
    }

    pub fn answered(&self) -> f64 {
        self.asked + self.took()
    }
}

/// One process's notes, as lines of JSON.
pub(super) struct Trace(Mutex<BufWriter<File>>);

impl Trace {
    pub fn create(folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder)?;
        let file = File::create(folder.join(std::process::id().to_string()))?;
        Ok(Self(Mutex::new(BufWriter::new(file))))
    }

    pub fn write(&self, note: &Note) {
        let mut file = self.0.lock().expect("no holder panics");
        serde_json::to_writer(&mut *file, note).expect("there is room for the trace");
        file.write_all(b"\n").expect("there is room for the trace");
    }

    pub fn flush(&self) {
        self.0.lock().expect("no holder panics").flush().expect("there is room for the trace");
    }
}

/// The whole lines of every trace in the folder.
pub(crate) fn read_traces(folder: &Path) -> Result<Vec<Note>> {
    let mut notes = Vec::new();
    for file in fs::read_dir(folder)? {
        let text = fs::read_to_string(file?.path())?;
        for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            notes.push(serde_json::from_str(line)?);
        }
    }
    Ok(notes)
}
