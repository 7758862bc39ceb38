//! What a connection is doing, and so what would be lost if it were closed.

use std::{
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll},
    time::Instant,
};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};

use super::timers;

/// Each request carries this as an extension. A new connection is busy with its handshake and its first request.
#[derive(Clone, Default)]
pub struct Activity(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    purpose: Option<Purpose>,
    idle_from: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// A question that its client asks again anyway.
    Poll,
    Other,
}

/// A response's body. Its request is under way for as long as this lives.
pub struct Answer(Body, Activity);

impl Activity {
    pub fn begin_request(&self) {
        *self.lock() = State::default();
    }

    pub fn note(&self, purpose: Purpose) {
        self.lock().purpose = Some(purpose);
    }

    pub fn answer(&self, body: Body) -> Answer {
        Answer(body, self.clone())
    }

    pub fn idle_since(&self, now: Instant) -> Option<Instant> {
        self.lock().idle_from.filter(|&from| from <= now)
    }

    pub fn is_polling(&self) -> bool {
        self.lock().purpose == Some(Purpose::Poll)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic ends the daemon")
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        let (mut state, now) = (self.1.lock(), Instant::now());
        state.idle_from =
            Some(if state.purpose == Some(Purpose::Other) { now + timers::NEXT_STEP } else { now });
    }
}

impl HttpBody for Answer {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.0).poll_frame(cx)
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}
