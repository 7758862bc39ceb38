//! Shore signs the summary that keeps a boat which nobody hears from a rolled-back version.

mod shore_alone;

use driftnet_release::{Epoch, Rollback, Summary, Version};
use shore_alone::{FLEET, RELEASE, ShoreAlone};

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
