//! Messages on a pipe. Each is any number of frames, and then an empty one, so its writer need
//! neither hold it nor know its length.

use std::io::{self, Read, Write};

/// Makes a frame of each write.
pub struct Frames<W>(pub W);

impl<W: Write> Write for Frames<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if !bytes.is_empty() {
            self.0.write_all(&bytes.len().to_le_bytes())?;
        }
        self.0.write_all(bytes).and(Ok(bytes.len()))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Ends a message with these bytes.
pub fn send(to: &mut impl Write, last: &[u8]) -> io::Result<()> {
    Frames(&mut *to).write_all(last)?;
    to.write_all(&0usize.to_le_bytes())?;
    to.flush()
}

/// Appends the next message to `all`, unless that would then have over `most` bytes.
pub fn receive(from: &mut impl Read, mut all: Vec<u8>, most: usize) -> io::Result<Vec<u8>> {
    loop {
        let (mut length, start) = (0usize.to_le_bytes(), all.len());
        from.read_exact(&mut length)?;
        match usize::from_le_bytes(length) {
            0 => return Ok(all),
            length if length > most - start => return Err(io::Error::other("it is too long")),
            length => all.resize(start + length, 0),
        }
        from.read_exact(&mut all[start..])?;
    }
}
