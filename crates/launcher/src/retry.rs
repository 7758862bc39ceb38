//! Asks again, in the background, a question that failed at a start. The failure may have been the disk's.

use std::{
    sync::mpsc::{self, Receiver, RecvTimeoutError, Sender},
    thread,
};

use crate::timers;

/// The asking ends when this is dropped.
pub struct Retry<T> {
    answer: Receiver<T>,
    _wanted: Sender<()>,
}

impl<T: Send + 'static> Retry<T> {
    pub fn begin(ask: impl Fn() -> Option<T> + Send + 'static) -> Self {
        let ((found, answer), (wanted, dropped)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(move || {
            let mut wait = timers::FIRST_RETRY;
            while dropped.recv_timeout(wait) == Err(RecvTimeoutError::Timeout) {
                if let Some(answer) = ask() {
                    // The question may have lapsed meanwhile.
                    let _ = found.send(answer);
                    return;
                }
                wait = timers::SLOWEST_RETRY.min(2 * wait);
            }
        });
        Self { answer, _wanted: wanted }
    }

    pub fn poll(&self) -> Option<T> {
        self.answer.try_recv().ok()
    }
}
