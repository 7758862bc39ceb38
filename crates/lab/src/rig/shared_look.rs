//! One costly look at the machine, for all the threads that wait for it.
//!
//! If each took its own, slow looks would make callers time out and dial again, which would slow the looks further.

use std::{
    sync::{Arc, Mutex},
    time::Instant,
};

use super::threads::lock;

#[derive(Default)]
pub struct SharedLook<T> {
    /// When the latest look began, and what it saw.
    latest: Mutex<Option<(Instant, Arc<T>)>>,
}

impl<T> SharedLook<T> {
    /// What a look saw that began after this call did.
    pub fn fresh(&self, look: impl FnOnce() -> T) -> Arc<T> {
        self.since(Instant::now(), look)
    }

    fn since(&self, asked: Instant, look: impl FnOnce() -> T) -> Arc<T> {
        let mut latest = lock(&self.latest);
        latest.take_if(|(began, _)| *began <= asked);
        latest.get_or_insert_with(|| (Instant::now(), Arc::new(look()))).1.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_look_serves_only_those_who_asked_before_it_began() {
        let (shared, earlier) = (SharedLook::default(), Instant::now() - Duration::from_secs(1));
        assert_eq!(*shared.fresh(|| 1), 1);
        assert_eq!(*shared.since(earlier, || 2), 1);
        assert_eq!(*shared.fresh(|| 3), 3);
    }
}
