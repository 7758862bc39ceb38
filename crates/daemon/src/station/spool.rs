//! Output that cannot hold up whoever writes it, though its disk is stuck or its pipe is full.
//!
//! A thread does the writing. While that keeps up, a write waits for it, so a daemon that is killed has logged all that
//! it did. Once it falls behind, writes are queued without waiting, and dropped if the queue is full.

use std::{
    collections::VecDeque,
    io::{self, Write},
    sync::{Arc, Condvar, Mutex, MutexGuard},
    time::Duration,
};

use super::{spawn_thread, timers};

/// The most bytes that are queued, which is some thousands of lines.
const CAPACITY: usize = 1 << 20;

#[derive(Default)]
pub struct Spool {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Vec<u8>>,
    /// The bytes in the queue, and those that the thread is writing.
    bytes: usize,
    /// True from a write that timed out until all is written.
    is_behind: bool,
}

impl Spool {
    pub fn start(output: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let spool = Arc::<Self>::default();
        let shared = spool.clone();
        spawn_thread("spool", move || shared.serve(output))?;
        Ok(spool)
    }

    /// Waits until all is written, or for this long.
    pub fn drain(&self, limit: Duration) {
        let waited = self.changed.wait_timeout_while(self.state(), limit, |state| state.bytes > 0);
        let (mut state, _) = waited.expect("a panic ends the daemon");
        state.is_behind = state.bytes > 0;
    }

    fn serve(&self, mut output: impl Write) {
        loop {
            let waited = self.changed.wait_while(self.state(), |state| state.queue.is_empty());
            let bytes = waited.expect("a panic ends the daemon").queue.pop_front().expect("it is not empty");
            // A full disk or a closed pipe may cost lines, and nothing else.
            let _ = output.write_all(&bytes);
            let mut state = self.state();
            state.bytes -= bytes.len();
            state.is_behind &= state.bytes > 0;
            self.changed.notify_all();
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the daemon")
    }
}

impl Write for &Spool {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut state = self.state();
        if state.bytes < CAPACITY {
            state.bytes += bytes.len();
            state.queue.push_back(bytes.to_vec());
            self.changed.notify_all();
        }
        if !state.is_behind {
            drop(state);
            self.drain(timers::LOG_WRITE_TIMEOUT);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
