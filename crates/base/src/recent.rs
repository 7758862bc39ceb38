//! A list that keeps only its latest entries, so that nothing a neighbour says can make it grow.

use std::{collections::VecDeque, ops::Deref};

/// Newest first. It reads like the queue inside, and grows only by [`Recent::push`].
pub struct Recent<T, const KEPT: usize>(VecDeque<T>);

impl<T, const KEPT: usize> Recent<T, KEPT> {
    /// Forgets the oldest entry, if there is no room.
    pub fn push(&mut self, entry: T) {
        self.keep_newest(KEPT - 1);
        self.0.push_front(entry);
    }

    /// Removes the newest entry that matches.
    pub fn take(&mut self, matches: impl FnMut(&T) -> bool) -> Option<T> {
        self.0.remove(self.0.iter().position(matches)?)
    }

    pub fn keep_newest(&mut self, count: usize) {
        self.0.truncate(count);
    }

    pub fn retain(&mut self, keep: impl FnMut(&T) -> bool) {
        self.0.retain(keep);
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.iter_mut()
    }
}

impl<T, const KEPT: usize> Default for Recent<T, KEPT> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T, const KEPT: usize> Deref for Recent<T, KEPT> {
    type Target = VecDeque<T>;

    fn deref(&self) -> &VecDeque<T> {
        &self.0
    }
}
