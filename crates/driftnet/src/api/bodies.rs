//! HTTP bodies as plain readers and writers, so that commands stream a delta without being asynchronous themselves.
//!
//! Use them on a thread that may block, while another thread drives the runtime.

use std::{
    io::{self, ErrorKind, Read, Write},
    time::{Duration, Instant},
};

use axum::body::{Body, BodyDataStream};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tokio::{runtime::Handle, sync::mpsc, time::timeout};

/// A body earns one more second of waiting with this many bytes, so one that only trickles runs out of time.
const SLOWEST_BYTES_A_SECOND: f64 = 2000.0;
/// How many writes a body holds before the next one waits.
const WRITES_AHEAD: usize = 4;

/// Waits for a future, for no longer than `time_limit`.
pub fn wait<T>(runtime: &Handle, time_limit: Duration, future: impl Future<Output = T>) -> io::Result<T> {
    runtime.block_on(async { timeout(time_limit, future).await }).map_err(|_| ErrorKind::TimedOut.into())
}

pub struct BodyReader {
    runtime: Handle,
    frames: BodyDataStream,
    unread: Bytes,
    /// The longest pause that the body may make, and how much of that it has left.
    time_limit: Duration,
    time_left: Duration,
}

impl BodyReader {
    pub fn new(runtime: Handle, body: Body, time_limit: Duration) -> Self {
        Self {
            runtime,
            frames: body.into_data_stream(),
            unread: Bytes::new(),
            time_limit,
            time_left: time_limit,
        }
    }
}

impl Read for BodyReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty() {
            let since = Instant::now();
            let Some(frame) = wait(&self.runtime, self.time_left, self.frames.next())? else { return Ok(0) };
            self.unread = frame.map_err(io::Error::other)?;
            let earned = Duration::from_secs_f64(self.unread.len() as f64 / SLOWEST_BYTES_A_SECOND);
            self.time_left = (self.time_left.saturating_sub(since.elapsed()) + earned).min(self.time_limit);
        }
        let part = self.unread.split_to(buffer.len().min(self.unread.len()));
        buffer[..part.len()].copy_from_slice(&part);
        Ok(part.len())
    }
}

/// The body ends when its writer is dropped.
pub struct BodyWriter {
    runtime: Handle,
    frames: mpsc::Sender<io::Result<Bytes>>,
    time_limit: Duration,
}

impl BodyWriter {
    /// A write fails if the other end has gone, or has taken nothing for `time_limit`.
    pub fn new(runtime: Handle, time_limit: Duration) -> (Self, Body) {
        let (frames, mut written) = mpsc::channel(WRITES_AHEAD);
        let body = Body::from_stream(stream::poll_fn(move |context| written.poll_recv(context)));
        (Self { runtime, frames, time_limit }, body)
    }

    /// Breaks the body off, so that the other end cannot take it for whole.
    pub fn fail(self, error: io::Error) {
        // Sending fails only if the other end has gone.
        let _ = self.frames.blocking_send(Err(error));
    }
}

impl Write for BodyWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let sent = wait(&self.runtime, self.time_limit, self.frames.send(Ok(Bytes::copy_from_slice(bytes))))?;
        sent.map(|()| bytes.len()).map_err(|_| ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
