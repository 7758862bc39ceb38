//! A boat's long memory of each metric, which tells a baseline from a storm for what it is.

use std::{collections::VecDeque, time::Duration};

use driftnet_base::{Time, seconds};

use crate::{constants::USUAL_S, odds::median};

const MOST_BLOCKS: usize = 32;

/// Means of equal stretches of time, the oldest first. The stretches double until together they span [`USUAL_S`].
#[derive(Clone, Debug)]
pub(super) struct Usual {
    blocks: VecDeque<Block>,
    length: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Block {
    began_at: Time,
    mean: f32,
    samples: f32,
}

impl Default for Usual {
    fn default() -> Self {
        Self { blocks: VecDeque::new(), length: seconds(1) }
    }
}

impl Usual {
    pub fn push(&mut self, now: Time, value: f32) {
        let sample = Block { began_at: now, mean: value, samples: 1.0 };
        if let Some(last) = self.blocks.back_mut().filter(|last| now - last.began_at < self.length) {
            *last = last.and(sample);
            return;
        }
        if self.blocks.len() == MOST_BLOCKS {
            let span = now - self.blocks[0].began_at;
            if 3 * span < 2 * seconds(USUAL_S.into()) {
                self.length = span / (MOST_BLOCKS / 2) as u32;
                self.blocks = self.blocks.make_contiguous().chunks(2).map(|it| it[0].and(it[1])).collect();
            } else {
                self.blocks.pop_front();
            }
        }
        self.blocks.push_back(sample);
    }

    pub fn level(&self) -> Option<f64> {
        (!self.blocks.is_empty()).then(|| median(self.blocks.iter().map(|block| block.mean.into())))
    }
}

impl Block {
    fn and(self, later: Self) -> Self {
        let samples = self.samples + later.samples;
        let mean = self.mean * (self.samples / samples) + later.mean * (later.samples / samples);
        Self { mean, samples, ..self }
    }
}
