//! Each station sends a list once, so one lost frame at a lone relay holds up every boat behind it. A hello shows the
//! neighbours which list a boat has, and they answer with theirs.

use std::time::Duration;

use driftnet_base::{Time, seconds};

use crate::{air::Interface, context::Context};

/// A list that is this far behind its stage has been lost. The wait doubles with each hello.
const PATIENCE: Duration = seconds(2);
/// After so many, the usual hellos must do. Shore may be out of reach.
const MOST_HELLOS: u32 = 2;

#[derive(Default)]
pub(super) struct LostList {
    since: Option<Time>,
    hellos: u32,
}

impl LostList {
    /// Whether to bring the next hello forward. `is_awaited` says that a switch is due but for the list.
    pub fn needs_a_hello(&mut self, cx: &Context, interface: &Interface, is_awaited: bool) -> bool {
        let nearer =
            || interface.neighbours.iter().filter(|(_, it)| it.hops < interface.neighbours.hops()).count();
        if !is_awaited || interface.radio.is_capped() || nearer() != 1 {
            *self = Self::default();
            return false;
        }
        let waited = cx.now - *self.since.get_or_insert(cx.now);
        let is_due =
            self.hellos < MOST_HELLOS && waited >= interface.radio.stretched(PATIENCE) * (1 << self.hellos);
        self.hellos += u32::from(is_due);
        // One answer serves a whole crowd, of which some boat is always about to say hello.
        is_due && interface.neighbours.iter().all(|(_, it)| it.hops != interface.neighbours.hops())
    }
}
