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
use tokio::{
    runtime::Handle,
    sync::mpsc::{self, OwnedPermit},
    time::timeout,
};

use crate::requests::wire::LARGEST_WRITE;

/// A body earns one more second of waiting with this many bytes, so one that only trickles runs out of time.
const SLOWEST_BYTES_A_SECOND: f64 = 2000.0;
/// How many writes a body holds before the next one waits. The wait for a reply begins while these are still unsent.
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
    /// Room for an error, so that giving up never waits for the other end.
    last_word: OwnedPermit<io::Result<Bytes>>,
    time_limit: Duration,
}

impl BodyWriter {
    /// A write fails if the other end has gone, or has taken nothing for `time_limit`.
    pub fn new(runtime: Handle, time_limit: Duration) -> (Self, Body) {
        let (frames, mut written) = mpsc::channel(WRITES_AHEAD);
        let body = Body::from_stream(stream::poll_fn(move |context| written.poll_recv(context)));
        let last_word = frames.clone().try_reserve_owned().expect("the channel is empty");
        (Self { runtime, frames, last_word, time_limit }, body)
    }

    /// Breaks the body off, so that the other end cannot take it for whole.
    pub fn fail(self, error: io::Error) {
        self.last_word.send(Err(error));
    }
}

impl Write for BodyWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let bytes = &bytes[..bytes.len().min(LARGEST_WRITE)];
        let sent = wait(&self.runtime, self.time_limit, self.frames.send(Ok(Bytes::copy_from_slice(bytes))))?;
        sent.map(|()| bytes.len()).map_err(|_| ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc::channel, thread};

    use super::*;

    /// Has a writer send this much to a reader that takes `bytes_a_second`. Returns whether it could, if it ever stops trying.
    fn sends(len: usize, time_limit: Duration, bytes_a_second: f64) -> Option<bool> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let ((mut writer, body), (tell, told)) =
            (BodyWriter::new(runtime.handle().clone(), time_limit), channel());
        thread::spawn(move || {
            tell.send(
                writer
                    .write_all(&vec![0; len])
                    .and_then(|()| (0..40).try_for_each(|_| writer.write_all(&[0])))
                    .map_err(|error| writer.fail(error))
                    .is_ok(),
            )
        });
        let read = async move {
            let mut frames = body.into_data_stream();
            while let Some(Ok(frame)) = frames.next().await {
                tokio::time::sleep(Duration::from_secs_f64(frame.len() as f64 / bytes_a_second)).await;
            }
        };
        thread::spawn(move || runtime.block_on(read));
        told.recv_timeout(Duration::from_secs(60)).ok()
    }

    #[test]
    fn a_reader_that_has_stalled_is_given_up() {
        assert_eq!(sends(1, Duration::from_millis(50), 0.001), Some(false));
    }

    #[test]
    fn a_slow_and_steady_reader_is_not() {
        assert_eq!(sends(4 << 20, Duration::from_secs(4), 1e6), Some(true));
    }
}
