//! A figure that varies with the dice is judged over many seeds, so that no change to the protocol fails by bad luck.

use std::{
    iter,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
};

/// One figure from each seed, in rising order.
#[derive(Debug)]
pub struct Figures(Vec<f64>);

impl Figures {
    pub fn over_seeds(seeds: u64, figure: impl FnMut(u64) -> f64) -> Self {
        let mut figures: Vec<_> = (1..=seeds).map(figure).collect();
        figures.sort_by(f64::total_cmp);
        // With `--show-output`, this tells how much room a limit has.
        println!("{figures:.4?}");
        Self(figures)
    }

    pub fn median(&self) -> f64 {
        self.0[self.0.len() / 2]
    }

    pub fn mean(&self) -> f64 {
        self.0.iter().sum::<f64>() / self.0.len() as f64
    }

    pub fn worst(&self) -> f64 {
        self.0[self.0.len() - 1]
    }

    pub fn count_over(&self, limit: f64) -> usize {
        self.0.iter().filter(|&&figure| figure > limit).count()
    }

    /// A mean or a median hides a few bad runs, so no single one may be over `spread` times the limit.
    #[track_caller]
    pub fn assert_under(&self, usual: fn(&Self) -> f64, limit: f64, spread: f64) {
        assert!(usual(self) < limit, "usually over {limit}: {self:.3?}");
        assert!(self.worst() < limit * spread, "once over {spread} times {limit}: {self:.3?}");
    }
}

/// For an open bug that few seeds show: plays up to so many, a few at a time, and stops at the first that `fails`.
pub fn any_fails(seeds: u64, fails: impl Fn(u64) -> bool + Sync) -> bool {
    let (next, has_failed) = (AtomicU64::new(1), AtomicBool::new(false));
    let play = || {
        let seeds = iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&seed| seed <= seeds);
        seeds
            .take_while(|_| !has_failed.load(Relaxed))
            .for_each(|seed| _ = has_failed.fetch_or(fails(seed), Relaxed));
    };
    thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(play)));
    has_failed.into_inner()
}
