//! Passes what a command prints on to the supervisor's stderr, and remembers the last line of it.
//!
//! A thread does that, so a log that is stuck can never keep the supervisor from killing the command.

use std::{
    io::{self, PipeReader, PipeWriter, Read, Write},
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Duration,
};

use rustix::{
    event::{PollFd, PollFlags, poll},
    io::{ioctl_fionread, retry_on_intr},
};

/// Of a longer line, only so many of the last bytes are kept, since an error ends with its cause.
const KEPT: usize = 256;
/// How long to wait for the end of the output. A process that the command left behind may hold the pipe open.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(200);

pub struct LastLine {
    output: Arc<Forwarder>,
    /// Hangs up once the output has ended.
    ended: mpsc::Receiver<()>,
}

struct Forwarder {
    pipe: PipeReader,
    /// Held from reading the pipe until those bytes are passed on.
    turn: Mutex<()>,
    lines: Mutex<Lines>,
}

#[derive(Default)]
struct Lines {
    /// The last line that was not blank.
    last: Vec<u8>,
    is_whole: bool,
}

impl LastLine {
    pub fn start() -> io::Result<(Self, PipeWriter)> {
        let ((pipe, writer), (alive, ended)) = (io::pipe()?, mpsc::channel());
        let output = Arc::new(Forwarder { pipe, turn: Mutex::default(), lines: Mutex::default() });
        let shared = output.clone();
        thread::Builder::new().spawn(move || {
            let _alive = alive;
            let readable = || retry_on_intr(|| poll(&mut [PollFd::new(&shared.pipe, PollFlags::IN)], None));
            while readable().is_ok() && shared.pass_on() {}
        })?;
        Ok((Self { output, ended }, writer))
    }

    /// Waits briefly until all is passed on.
    pub fn wait(&self) -> String {
        let _ = self.ended.recv_timeout(DRAIN_TIMEOUT);
        String::from_utf8_lossy(&self.output.lines.lock().expect("nothing here panics").last)
            .trim()
            .to_owned()
    }

    /// Passes on all that has been printed so far. On a busy machine the thread may not have had a core yet.
    pub fn finish(self) {
        self.output.pass_on();
    }
}

impl Forwarder {
    /// Takes what is in the pipe now. Returns whether there was anything.
    fn pass_on(&self) -> bool {
        let _turn = self.turn.lock().expect("nothing here panics");
        let mut bytes = Vec::new();
        let _ = (&self.pipe).take(ioctl_fionread(&self.pipe).unwrap_or(0)).read_to_end(&mut bytes);
        self.lines.lock().expect("nothing here panics").add(&bytes);
        // A full disk may cost lines of the log, and nothing else.
        let _ = io::stderr().write_all(&bytes);
        !bytes.is_empty()
    }
}

impl Lines {
    fn add(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            match byte {
                b'\n' | b'\r' => self.is_whole = true,
                b' ' | b'\t' if self.is_whole => {}
                _ if self.is_whole => (self.last, self.is_whole) = (vec![byte], false),
                _ => self.last.push(byte),
            }
        }
        self.last.drain(..self.last.len().saturating_sub(KEPT));
    }
}
