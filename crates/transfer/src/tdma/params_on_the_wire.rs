//! How [`Params`] are encoded. Those with long rests or none have the bytes that every release can read.

use driftnet_base::Fraction;
use serde::{Deserialize, Serialize};

use super::{Params, ShortRests};

#[derive(Serialize, Deserialize)]
pub(super) struct Encoded {
    from: u64,
    frame_time: u32,
    delay: u32,
    delivery: Fraction,
    frames: u16,
    overhead: u16,
    duty: Fraction,
    layout: Layout,
    phase: Option<u8>,
}

/// A release before 0.5.0 knows only the first two, and takes no notice of a schedule with any other. New kinds go at the end.
#[derive(Serialize, Deserialize)]
enum Layout {
    ShortSteps,
    LongSteps,
    ShortRests { rests: ShortRests, has_long_steps: bool },
}

impl From<Params> for Encoded {
    fn from(params: Params) -> Self {
        let Params {
            from,
            frame_time,
            delay,
            delivery,
            frames,
            overhead,
            duty,
            short_rests,
            has_long_steps,
            phase,
        } = params;
        let layout = match short_rests {
            Some(rests) => Layout::ShortRests { rests, has_long_steps },
            None if has_long_steps => Layout::LongSteps,
            None => Layout::ShortSteps,
        };
        Self { from, frame_time, delay, delivery, frames, overhead, duty, layout, phase }
    }
}

impl From<Encoded> for Params {
    fn from(encoded: Encoded) -> Self {
        let Encoded { from, frame_time, delay, delivery, frames, overhead, duty, layout, phase } = encoded;
        let (short_rests, has_long_steps) = match layout {
            Layout::ShortSteps => (None, false),
            Layout::LongSteps => (None, true),
            Layout::ShortRests { rests, has_long_steps } => (Some(rests), has_long_steps),
        };
        Self { from, frame_time, delay, delivery, frames, overhead, duty, short_rests, has_long_steps, phase }
    }
}
