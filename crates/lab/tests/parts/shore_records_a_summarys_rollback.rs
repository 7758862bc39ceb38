//! A summary spreads as a rollback does, so shore must not be the one station that ignores it.

use crate::shore_alone::*;
use driftnet_node::wire::Message;
use driftnet_release::{Epoch, Secret, Summary, TrackName};
use driftnet_shore::{Alert, AuditAction, Author};

#[test]
fn if_the_rollout_key_signed_it_and_no_record_follows() {
    for (key, counts) in [(&Secret::from_seed([66; 32]), false), (&FLEET.rollout_key, true)] {
        let mut shore = ShoreAlone::new();
        let summary = Summary::new(TrackName::DEFAULT, (Epoch::FIRST, 1), [NEW].into_iter());
        shore.receive(Message::Summary(summary.sign(key, &FLEET.trust).unwrap()));
        shore.wait(5);
        assert!(!shore.is_rolled_back(), "the record may be on its way");
        shore.wait(10);
        shore.restart();
        assert_eq!(shore.is_rolled_back(), counts);
        assert_eq!(shore.has_logged(|it| *it == AuditAction::RolledBack { by: Author::Elsewhere }), counts);
        assert_eq!(shore.view().alerts.contains(&Alert::Recalled(NEW)), counts);
    }
}
