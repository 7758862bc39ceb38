//! Work on a few blocks at once, for the commands that read whole models. No daemon uses this.

use std::{iter, num::NonZero, panic, sync::LazyLock, thread};

/// Each thread holds a few blocks and a compressor, so this bounds the memory on a computer with many cores.
const MOST_THREADS: usize = 8;

static THREADS: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, NonZero::get).min(MOST_THREADS));

/// Like `items.map(work)`, but works on a few items at once. The results keep their order, and no more items are taken
/// until those before them have been used.
pub fn map_in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> impl Iterator<Item = R> {
    let mut items = items.into_iter().fuse();
    let next_few = move || {
        let results: Vec<_> = thread::scope(|scope| {
            let threads: Vec<_> =
                items.by_ref().take(*THREADS).map(|item| scope.spawn(|| work(item))).collect();
            threads.into_iter().map(finish).collect()
        });
        (!results.is_empty()).then_some(results)
    };
    iter::from_fn(next_few).flatten()
}

/// Runs `here` on this thread and `beside` on another.
pub fn join<A, B: Send>(here: impl FnOnce() -> A, beside: impl FnOnce() -> B + Send) -> (A, B) {
    thread::scope(|scope| {
        let beside = scope.spawn(beside);
        (here(), finish(beside))
    })
}

fn finish<R>(thread: thread::ScopedJoinHandle<R>) -> R {
    thread.join().unwrap_or_else(|cause| panic::resume_unwind(cause))
}
