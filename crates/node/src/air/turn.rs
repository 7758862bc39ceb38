//! How a sender waits for the air. It writes its frame only when its turn comes, so the frame is never out of date.

use driftnet_base::{RadioNumber, Time};

use super::{Class, Interface};
use crate::context::Context;

/// Whether a frame waits for a control slot, while there are any.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wait {
    /// The frame goes as soon as its class has air, though that may spoil a symbol or two nearby.
    No,
    /// The frame waits for the next slot, even one that the transfer has reserved. Only alarms do.
    ForAnySlot,
    /// The frame waits for the next slot that is not reserved.
    ForSlot,
}

/// One sender's wait. Replace it with the default when there is no longer anything to send.
#[derive(Default)]
pub(crate) struct Turn {
    at: Time,
    /// The class had air, and `at` is the slot that was then chosen.
    is_booked: bool,
    /// When the frame stops giving way under a cap. It is drawn as the sender first asks.
    gives_way_until: Option<Time>,
}

impl Turn {
    /// A turn that comes no sooner than `at`.
    pub fn after(at: Time) -> Self {
        Self { at, ..Self::default() }
    }

    /// When to ask again.
    pub fn deadline(&self) -> Time {
        self.at
    }

    /// Whether to send one frame of this class now.
    pub fn has_come(&mut self, cx: &Context, interface: &mut Interface, class: Class, wait: Wait) -> bool {
        let (now, egress) = (cx.now, &mut interface.egress);
        if now < self.at {
            return false;
        }
        if !self.is_booked {
            let until = *self.gives_way_until.get_or_insert_with(|| egress.gives_way_until(now, class));
            if now < until
                && let Some(later) = egress.put_off(now, class)
            {
                self.at = later.min(until);
                return false;
            }
            if !egress.is_ready(now, class) {
                self.at = egress.ask_again_at(now, class);
                return false;
            }
            self.gives_way_until = None;
            self.at = if wait == Wait::No { now } else { egress.next_slot(now, wait == Wait::ForAnySlot) };
        }
        self.is_booked = now < self.at;
        !self.is_booked
    }
}

/// The waits of one broadcast that goes on several radios, each in its own time.
#[derive(Default)]
pub(crate) struct Turns([Option<Turn>; RadioNumber::MOST]);

impl Turns {
    /// `Some` while the broadcast waits for that radio.
    pub fn on(&mut self, interface: &Interface) -> &mut Option<Turn> {
        &mut self.0[interface.place]
    }

    pub fn deadline(&self) -> Time {
        self.0.iter().flatten().map(Turn::deadline).fold(Time::NEVER, Time::min)
    }

    /// Whether to send the broadcast on that radio now, in a control slot if it has any. That ends the wait.
    pub fn take(&mut self, cx: &Context, interface: &mut Interface, class: Class) -> bool {
        self.on(interface).take_if(|turn| turn.has_come(cx, interface, class, Wait::ForSlot)).is_some()
    }
}
