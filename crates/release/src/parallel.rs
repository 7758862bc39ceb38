//! Work on a few blocks at once, for the commands that read whole models. No daemon uses this.

use std::{iter, num::NonZero, panic, sync::LazyLock, thread};

use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};

/// Each thread holds a few blocks and a compressor, so this bounds the memory on a computer with many cores.
const MOST_THREADS: usize = 8;

static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let threads = thread::available_parallelism().map_or(1, NonZero::get).min(MOST_THREADS);
    ThreadPoolBuilder::new().num_threads(threads).build().expect("a command can start a few threads")
});

/// Like `items.map(work)`, but works on a few items at once. The results keep their order, and no more items are taken
/// until those before them have been used.
pub fn map_in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> impl Iterator<Item = R> {
    let mut items = items.into_iter().fuse();
    let next_few = move || {
        let few: Vec<_> = items.by_ref().take(POOL.current_num_threads()).collect();
        (!few.is_empty()).then(|| POOL.install(|| few.into_par_iter().map(&work).collect::<Vec<_>>()))
    };
    iter::from_fn(next_few).flatten()
}

/// Runs `here` on this thread and `beside` on a new one. Unlike the jobs of a pool, either may wait for the other.
pub fn join<A, B: Send>(here: impl FnOnce() -> A, beside: impl FnOnce() -> B + Send) -> (A, B) {
    thread::scope(|scope| {
        let beside = scope.spawn(beside);
        (here(), beside.join().unwrap_or_else(|cause| panic::resume_unwind(cause)))
    })
}
