//! Shore signs the summary that keeps a boat which nobody hears from a rolled-back version.

use crate::shore_alone::{FLEET, RELEASE, ShoreAlone};
use driftnet_node::wire::Message;
use driftnet_release::{Edition, Epoch, Rollback, Summary, Version};
use driftnet_shore::Alert;

#[test]
fn after_each_rollback_and_it_outlasts_the_key() {
    let mut shore = ShoreAlone::new();
    let held = |shore: &ShoreAlone| {
        let (_, bytes) = shore.node.ledger().summary()?;
        let summary = Summary::verify(bytes, &FLEET.trust).unwrap();
        Some((summary.edition.rollbacks, summary.names(&RELEASE.release)))
    };
    shore.wait(5);
    assert_eq!(held(&shore), None);
    for (version, expected) in [(7, (1, false)), (2, (2, true))] {
        let rollback = Rollback { version: Version(version), epoch: Epoch::FIRST };
        shore.submit(&rollback.sign(&FLEET.rollout_key, &FLEET.trust).unwrap()).unwrap().unwrap();
        shore.wait(5);
        assert_eq!(held(&shore), Some(expected));
    }
    shore.restart_without_its_key();
    assert_eq!(held(&shore), Some((2, true)));
}

/// Boats revert for it, and a thief of the rollout key could sign one and no record.
#[test]
fn one_whose_rollback_does_not_follow_raises_an_alert() {
    let (mut shore, version) = (ShoreAlone::new(), RELEASE.release.version);
    let summary = Summary::new(Edition { epoch: Epoch::FIRST, rollbacks: 1 }, &[version].into());
    shore.receive(Message::Summary(summary.sign(&FLEET.rollout_key, &FLEET.trust)));
    let alerts = |shore: &ShoreAlone| shore.view().alerts.contains(&Alert::UnrecordedRollback(version));
    shore.wait(100);
    assert!(!alerts(&shore));
    shore.wait(30);
    assert!(alerts(&shore) && !shore.is_rolled_back());
    shore.submit(&FLEET.rollback(&RELEASE.release)).unwrap().unwrap();
    assert!(!alerts(&shore));
}
