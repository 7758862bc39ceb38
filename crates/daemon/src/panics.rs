//! What a panic ends. One in the handling of a request ends that request, so that no caller can stop a station.
//!
//! Any other ends the daemon, since one that had lost a worker would look alive and never finish a job.

use std::{
    cell::Cell,
    future,
    panic::{self, AssertUnwindSafe},
    pin::pin,
    process,
    task::Poll,
};

use driftnet_control::Unanswered;

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Call once, as the daemon starts.
pub fn end_the_process() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !IS_CONTAINED.get() {
            process::abort();
        }
    }));
}

/// Does the work of one request. The station's state belongs to the protocol loop, so such work cannot leave it half changed.
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T, Unanswered> {
    let before = IS_CONTAINED.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(before);
    result.map_err(|_| Unanswered)
}

/// Like [`contain`], for work that shares its thread.
pub async fn contain_future<T>(work: impl Future<Output = T>) -> Result<T, Unanswered> {
    let mut work = pin!(work);
    future::poll_fn(|context| match contain(|| work.as_mut().poll(context)) {
        Ok(progress) => progress.map(Ok),
        Err(unanswered) => Poll::Ready(Err(unanswered)),
    })
    .await
}
