//! Questions take turns, so that however many come at once, only a few have their rows in memory.

use std::sync::{Condvar, Mutex};

/// A question about no more boats than this never waits behind one about the fleet.
const FEW_BOATS: usize = 4;

static ABOUT_A_FEW: Turns = Turns::new(2);
static ABOUT_MANY: Turns = Turns::new(2);

struct Turns {
    free: Mutex<usize>,
    freed: Condvar,
}

impl Turns {
    const fn new(count: usize) -> Self {
        Self { free: Mutex::new(count), freed: Condvar::new() }
    }
}

/// It ends when it is dropped.
pub(super) struct Turn(&'static Turns);

impl Turn {
    pub fn wait(boats: usize) -> Self {
        let turns = if boats <= FEW_BOATS { &ABOUT_A_FEW } else { &ABOUT_MANY };
        let free = turns.free.lock().expect("nothing panics with it");
        *turns.freed.wait_while(free, |free| *free == 0).expect("nothing panics with it") -= 1;
        Self(turns)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *self.0.free.lock().expect("nothing panics with it") += 1;
        self.0.freed.notify_one();
    }
}
