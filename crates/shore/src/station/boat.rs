//! A boat as its driver sees it. A boat that is connected to a shore by the backhaul is a gateway.

use driftnet_base::Time;
use driftnet_node::{Node, Notice, Output};

use crate::backhaul::{self, Backhaul};

pub struct Boat {
    pub(crate) node: Node,
    /// `None` unless the driver has ever said anything of a backhaul.
    pub(crate) backhaul: Option<Box<Backhaul>>,
}

impl Boat {
    pub(crate) fn handle_backhaul(&mut self, now: Time, input: backhaul::Input) {
        let backhaul = self.backhaul.get_or_insert_default();
        if backhaul.handle(now, &mut self.node, input) {
            backhaul.review(now, &mut self.node, None);
        }
    }

    pub(crate) fn poll_output(&mut self) -> Option<Output> {
        if let Some(backhaul) = &mut self.backhaul {
            let now = self.node.now();
            let mut is_due = backhaul.is_hello_due(now);
            self.node.hand_over_reports();
            while let Some(notice) = self.node.poll_notice() {
                is_due |= matches!(notice, Notice::ChunkSaved { .. } | Notice::Saving(..));
                backhaul.handle_notice(now, self.node.id(), &notice);
            }
            if is_due {
                backhaul.review(now, &mut self.node, None);
            }
        }
        self.node.poll_output()
    }
}
