//! Spreads work over the threads, and says how far it has come.

use std::sync::atomic::{AtomicU64, Ordering};

use rayon::prelude::*;

/// Is told what is being done, how much of that is done, and how much there is.
pub type Watcher<'a> = &'a (dyn Fn(&'static str, u64, u64) + Sync);

#[derive(Clone, Copy)]
pub(crate) struct Progress<'a>(pub Watcher<'a>);

impl Progress<'_> {
    pub fn map<T: Sync, U: Send, E: Send>(
        self,
        doing: &'static str,
        items: &[T],
        size: impl Fn(&T) -> u64 + Sync,
        work: impl Fn(&T) -> Result<U, E> + Sync,
    ) -> Result<Vec<U>, E> {
        let (done, total) = (AtomicU64::new(0), items.iter().map(&size).sum());
        let work = |item| {
            let result = work(item);
            self.0(doing, done.fetch_add(size(item), Ordering::Relaxed) + size(item), total);
            result
        };
        items.par_iter().with_max_len(1).map(work).collect()
    }
}
