//! Passes what a command prints on to the supervisor's stderr, and remembers the last line of it.
//!
//! A thread does that, so a log that is stuck can never keep the supervisor from killing the command.

use std::{
    io::{self, PipeWriter, Read, Write},
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Duration,
};

/// Of a longer line, only so many of the first bytes are kept.
const KEPT: usize = 256;
/// How long to wait for the end of the output. A process that the command left behind may hold the pipe open.
const PATIENCE: Duration = Duration::from_millis(200);

pub struct LastLine {
    lines: Arc<Mutex<Lines>>,
    /// Hangs up once the output has ended.
    ended: mpsc::Receiver<()>,
}

#[derive(Default)]
struct Lines {
    /// The last that was not blank.
    last: Vec<u8>,
    is_whole: bool,
}

impl LastLine {
    pub fn start() -> io::Result<(Self, PipeWriter)> {
        let ((mut output, writer), (alive, ended)) = (io::pipe()?, mpsc::channel());
        let lines = Arc::<Mutex<Lines>>::default();
        let shared = lines.clone();
        thread::Builder::new().spawn(move || {
            let (_alive, mut buffer) = (alive, [0; 8192]);
            while let Ok(len @ 1..) = output.read(&mut buffer) {
                shared.lock().expect("nothing here panics").add(&buffer[..len]);
                // A full disk may cost lines of the log, and nothing else.
                let _ = io::stderr().write_all(&buffer[..len]);
            }
        })?;
        Ok((Self { lines, ended }, writer))
    }

    /// Waits briefly until all is passed on.
    pub fn wait(&self) -> String {
        let _ = self.ended.recv_timeout(PATIENCE);
        String::from_utf8_lossy(&self.lines.lock().expect("nothing here panics").last).trim().to_owned()
    }
}

impl Lines {
    fn add(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            match byte {
                b'\n' | b'\r' => self.is_whole = true,
                b' ' | b'\t' if self.is_whole => {}
                _ if self.is_whole => (self.last, self.is_whole) = (vec![byte], false),
                _ if self.last.len() < KEPT => self.last.push(byte),
                _ => {}
            }
        }
    }
}
