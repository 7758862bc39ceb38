//! How a sender outside a schedule waits for room in its radio's account.

use crate::Context;

/// Counts how often the next send has been put off. There is a bound, since a liar can use up the room.
#[derive(Default)]
pub(crate) struct GivingWay(u8);

impl GivingWay {
    /// Whether to rest once more, and then ask again. One send is put off at `most` so many times.
    pub fn puts_off(&mut self, cx: &Context, most: u8) -> bool {
        let puts_off = cx.now < cx.air.room_at() && self.0 < most;
        self.0 = if puts_off { self.0 + 1 } else { 0 };
        puts_off
    }
}
