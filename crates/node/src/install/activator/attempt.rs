//! Which version the boat is trying, so that a crash or a silence can be held against that one.

use driftnet_release::Release;

use super::{Activator, Step};

impl Activator {
    /// The version that the boat is moving forward to, unless it is only asking whether it may. The mark of the try went to the
    /// disk as this began, and is synced before any swap.
    pub fn attempt(&self) -> Option<&Release> {
        let change =
            self.change.as_ref().filter(|it| it.forward && it.step != Step::Ask { is_verified: false });
        change.map(|it| &it.release)
    }
}
