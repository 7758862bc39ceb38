//! The end of the daemon's log and of its commands' output, for shore to ask for.
//!
//! A boat also keeps it in its data folder, without syncing, because the lines before a restart often explain it.

use std::{
    io::{self, Write},
    sync::{Mutex, MutexGuard},
    thread,
    time::SystemTime,
};

use driftnet_host::replica::Replica;
use driftnet_release::MAX_LOG_SIZE;

use super::{spawn_thread, timers};

const FILE: &str = "log-tail";
/// One byte more than is sent shows that the first line is cut.
const KEPT: usize = MAX_LOG_SIZE + 1;

static TAIL: Mutex<Vec<u8>> = Mutex::new(Vec::new());

/// Adds to the tail.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// The daemon writes whole lines.
    Daemon,
    /// Each line of a command's output is dated and marked.
    Command,
}

impl Write for Source {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut tail = tail();
        for line in bytes[bytes.len().saturating_sub(KEPT)..].split_inclusive(|&byte| byte == b'\n') {
            match (*self, tail.last().is_none_or(|&byte| byte == b'\n')) {
                (Self::Daemon, false) => tail.push(b'\n'),
                (Self::Command, true) => write!(
                    tail,
                    "{} hook: ",
                    humantime::format_rfc3339_seconds(SystemTime::now().max(SystemTime::UNIX_EPOCH))
                )?,
                _ => {}
            }
            tail.extend(line);
        }
        trim(&mut tail);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn read() -> Vec<u8> {
    tail().clone()
}

/// Puts what the last run left before this run's lines, and from then on writes the file whenever the tail has changed.
pub fn keep_in(data: Replica) -> io::Result<()> {
    let keep = move || {
        let mut saved = data.read(FILE).ok().flatten().unwrap_or_default();
        if !saved.is_empty() {
            let mut tail = tail();
            *tail = [saved.trim_ascii_end(), b"\n", &tail].concat();
            trim(&mut tail);
        }
        loop {
            let latest = read();
            if latest != saved && data.write_unsynced(FILE, &latest).is_ok() {
                saved = latest;
            }
            thread::sleep(timers::LOG_TAIL_INTERVAL);
        }
    };
    spawn_thread("log-tail", keep)
}

fn trim(tail: &mut Vec<u8>) {
    tail.drain(..tail.len().saturating_sub(KEPT));
}

fn tail() -> MutexGuard<'static, Vec<u8>> {
    TAIL.lock().expect("a panic ends the daemon")
}
