//! Work on a disk that may hang, for a caller that must go on without it.

use std::{io, sync::mpsc, thread, time::Duration};

use anyhow::{Context, Result};

/// This time is ample for a small file on a disk that works.
const SMALL_FILE_TIMEOUT: Duration = Duration::from_secs(2);

pub fn briefly<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    within(SMALL_FILE_TIMEOUT, work)
}

/// Work that is late still ends by itself, if the disk lets it.
pub fn within<T: Send + 'static>(
    timeout: Duration,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    begin(work)?.recv_timeout(timeout).ok().context("the disk does not answer")?
}

/// Starts the work, for a caller that can still use an answer that is late.
pub fn begin<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> io::Result<mpsc::Receiver<T>> {
    let (done, result) = mpsc::channel();
    thread::Builder::new().spawn(move || _ = done.send(work()))?;
    Ok(result)
}
