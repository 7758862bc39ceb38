//! The one table of how the air is shared out.
//!
//! A share is a fraction of a whole neighbourhood's air, so talk does not grow with the crowd. `budget.rs` enforces it.
//! Symbols get whatever the classes leave.

use std::time::Duration;

use driftnet_base::{RadioKind, seconds};

/// What a frame is for, most urgent first. Frames that are ready together leave in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    /// A rollback's burst, and what goes beside a hello. No share limits either, since each has a pace of its own.
    Rollback,
    /// A rollback for a boat that has been away, and says that it still has that version.
    MissedRollback,
    /// Reports, of which one is from a boat in trouble.
    Alarm,
    /// The transfer's regular frame, which carries along what is waiting to be piggybacked.
    Beacon,
    /// The transfer's other messages, and its symbols. It paces all of these itself.
    Control,
    /// A small new record, pushed unasked.
    News,
    /// A request for the rest of a record of which a true piece has come.
    WantRest,
    /// A request for a record that has only been offered, and may not exist.
    Want,
    /// A piece of a record that was asked for.
    Reply,
    Inventory,
    /// The challenge of a boat that has just started, and its neighbours' signed answers.
    Witness,
    /// The acknowledgement of a batch of reports.
    Ack,
    /// Reports, of which one is from a canary.
    Urgent,
    /// Shore's missing-report lists, and the reports that are flooded in answer.
    Flood,
    /// All other reports.
    Routine,
    Hello,
    /// What the transfer holds and wants.
    Advert,
    /// Route adverts, in a search for a model.
    Search,
    /// Records sent unasked to a neighbour whose own go on differing.
    Reminder,
    /// What the transfer repeats only in case it was missed.
    Background,
}

pub(super) const CLASSES: usize = Class::Background as usize + 1;

/// The egress sets no limit, because the sender has one of its own.
pub(super) const ANY: f64 = f64::INFINITY;

pub(super) struct Share {
    /// The share while no symbols are heard.
    pub idle: f64,
    /// The share while a release is moving.
    pub busy: f64,
    /// The share under a cap, as a fraction of what the cap allows.
    pub capped: f64,
    /// How long the neighbourhood's unused share can be saved up. With `None`, each boat has only its equal part.
    pub savings: Option<Duration>,
}

impl Class {
    /// Shares are smaller while a release moves, because each frame then spoils symbols. journal/55-one-egress.md has
    /// the measurements.
    pub(super) fn share(self) -> Share {
        let (idle, busy, capped, savings_s) = match self {
            Self::Rollback | Self::Control | Self::Beacon => (ANY, ANY, ANY, None),
            Self::MissedRollback => (0.01, 0.01, 0.02, Some(10)),
            Self::Alarm => (0.1, 0.003, 0.1, Some(60)),
            Self::News => (ANY, ANY, 0.0, None),
            Self::WantRest => (0.01, 0.01, 0.05, Some(30)),
            Self::Want => (0.005, 0.005, 0.05, Some(30)),
            Self::Reply => (0.25, 0.25, 0.25, Some(30)),
            Self::Inventory => (0.02, 0.005, 0.1, Some(60)),
            Self::Witness => (0.02, 0.01, 0.02, Some(10)),
            Self::Ack => (0.1, 0.1, 0.1, Some(60)),
            Self::Urgent => (0.1, 0.003, 0.1, Some(60)),
            Self::Flood => (0.05, 0.02, 0.05, Some(0)),
            Self::Routine => (0.1, 0.003, 0.1, Some(60)),
            Self::Hello => (0.0055, 0.0055, 0.0055, None),
            Self::Advert => (ANY, ANY, 1.0 / 6.0, None),
            Self::Search => (0.03, 0.03, 1.0 / 6.0, None),
            Self::Reminder => (0.02, 0.01, 0.05, Some(10)),
            Self::Background => (0.004, 0.004, 0.004, None),
        };
        Share { idle, busy, capped, savings: savings_s.map(seconds) }
    }

    /// Whether the class waits for the next beacon while there are control slots. Its frames jam nobody there.
    pub(super) fn is_piggybacked(self) -> bool {
        matches!(self, Self::Hello | Self::Advert | Self::Background)
    }

    /// Whether the class is held back for the few seconds in which a release's first chunk has no control slots to
    /// protect it.
    pub(super) fn can_wait(self) -> bool {
        matches!(self, Self::Urgent | Self::Flood | Self::Routine | Self::Hello)
    }

    /// For how many [spacings](super::Egress::spacing) at most a frame gives way in the radio's [account](super::account),
    /// under a cap. Four are time for a full frame from each neighbour.
    ///
    /// Wants and replies never give way, since the record may be a rollback. Inventories and reminders may, because a
    /// short reminder goes with each hello regardless. On links the other classes are broadcasts, which are paced.
    pub(super) fn gives_way(self, kind: RadioKind) -> u32 {
        match (kind, self) {
            (RadioKind::Channel, Self::Urgent | Self::Flood | Self::Routine | Self::Reminder) => 4,
            (RadioKind::Channel, Self::Inventory) | (RadioKind::Links, Self::Urgent | Self::Routine) => 1,
            _ => 0,
        }
    }

    /// Whether the class goes without waiting for a cap.
    pub(super) fn is_urgent(self) -> bool {
        self <= Self::Alarm
    }

    /// Whether, under a cap, a boat leaves a gap after each frame in which all of its neighbours could send a small
    /// one. Many neighbours send these classes at the same moment, sooner than they could overhear each other.
    pub(super) fn is_spaced_under_a_cap(self) -> bool {
        matches!(self, Self::WantRest | Self::Want | Self::Inventory | Self::Urgent | Self::Routine)
    }

    /// Whether the class waits until the crowd is counted. A whole crowd has such frames to send as it starts, before
    /// any boat knows how small its part is. A canary's reports do not wait, since a model may restart the boat sooner.
    pub(super) fn waits_for_a_census(self) -> bool {
        matches!(self, Self::Witness | Self::Flood | Self::Routine)
    }

    #[rustfmt::skip]
    pub(super) const ALL: [Self; CLASSES] = [
        Self::Rollback, Self::MissedRollback, Self::Alarm, Self::Beacon, Self::Control, Self::News, Self::WantRest,
        Self::Want, Self::Reply, Self::Inventory, Self::Witness, Self::Ack, Self::Urgent, Self::Flood, Self::Routine, Self::Hello,
        Self::Advert, Self::Search, Self::Reminder, Self::Background,
    ];
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sum(column: fn(Share) -> f64) -> f64 {
        Class::ALL.iter().map(|class| column(class.share())).filter(|&share| share != ANY).sum()
    }

    #[test]
    fn all_the_shares_together_fit() {
        assert!(Class::ALL.iter().enumerate().all(|(at, &class)| class as usize == at));
        assert!(sum(|share| share.idle) < 0.85);
        assert!(sum(|share| share.busy) < 0.5);
        // A cap leaves headroom of 1.3 times what it allows, and more on a channel.
        assert!(sum(|share| share.capped) < 1.35);
    }
}
