//! Starts, stops and joins the rig's threads.

use std::{
    io,
    process::Command,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
};

use nix::unistd::gettid;

pub const UNPOISONED: &str = "no thread of the rig panics while it holds a lock";

/// Dropping this ends the threads that watch it.
#[derive(Default)]
pub struct StopOnDrop(Arc<AtomicBool>);

impl StopOnDrop {
    /// Returns a function that says whether a thread should go on.
    pub fn watch(&self) -> impl Fn() -> bool + Send + use<> {
        let stop = self.0.clone();
        move || !stop.load(Ordering::Relaxed)
    }
}

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

pub fn spawn<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    thread::Builder::new().name(name.into()).spawn(work)
}

/// Spawns a thread in the kernel's real-time class, where the rig is allowed that. On a host with few cores, each daemon
/// that the radio wakes would otherwise take the radio's core while other frames are still due.
pub fn spawn_real_time<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    spawn(name, || {
        // If this is refused the thread runs as any other, and the lag says whether that was good enough.
        let _ = Command::new("chrt").args(["--fifo", "--pid", "1", &gettid().to_string()]).output();
        work()
    })
}

pub fn join<T>(thread: JoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect(UNPOISONED)
}
