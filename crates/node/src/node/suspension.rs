//! What a node does when its computer has been [suspended](driftnet_base::Suspensions).

use std::time::Duration;

use driftnet_base::Time;

use super::Node;

impl Node {
    /// Call as soon as the computer has woken. What others have granted for a limited time has run down meanwhile.
    pub fn handle_suspension(&mut self, now: Time, length: Duration) {
        self.cx.now = now;
        self.cx.suspensions.note(now, length);
        self.air_orders.latest.run_lease_down(length);
        self.tracks.iter_mut().for_each(|track| track.note_woken(now));
        self.review_at = now;
    }

    /// The age to show for something that was this long ago by the node's clock.
    pub fn true_age(&self, now: Time, age: Duration) -> Duration {
        self.cx.suspensions.true_age(now, age)
    }
}
