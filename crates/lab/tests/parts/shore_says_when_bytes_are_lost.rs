//! Shore can learn a release's records from the boats when its delta was lost with the last shore's disk.

use crate::shore_alone::{
    FLEET, RELEASE, ShoreAlone,
    fleet::{noise, one_file},
};
use driftnet_release::Part;
use driftnet_shore::{Alert, Order, Staging};
use driftnet_store::{Disk, chunk_file, parity_file, version_folder};

#[test]
fn a_staged_version_that_nobody_has_raises_an_alert_until_its_delta_comes() {
    let (mut shore, lost) = (ShoreAlone::new(), FLEET.publish(&RELEASE, one_file(&noise(2, 2000))));
    let version = lost.release.version;
    shore.submit(&lost.records[0]).unwrap().unwrap();
    shore.hear(1..=1, |_| {});
    let staging =
        Staging { version, percent: 3.0, watch: Default::default(), picks: Default::default(), named: None };
    shore.order(Order::Stage(staging)).unwrap().unwrap();
    shore.wait(290);
    assert!(!shore.view().alerts.contains(&Alert::BytesLost(version)));
    shore.wait(20);
    assert!(shore.view().alerts.contains(&Alert::BytesLost(version)));
    shore.publish(&lost).unwrap().unwrap();
    shore.wait(2);
    assert!(!shore.view().alerts.contains(&Alert::BytesLost(version)));
}

#[test]
fn so_does_a_corrupt_one_that_was_never_staged() {
    let mut shore = ShoreAlone::new();
    shore.wait(10);
    shore.disk.flip(&version_folder(&RELEASE.release).join("model.bin"), 0).unwrap();
    shore.disk.flip(&chunk_file(&RELEASE.release, Part::Delta, 0), 0).unwrap();
    shore.disk.remove(&parity_file(&RELEASE.release)).unwrap();
    shore.hear(1..=1, |_| {});
    shore.wait(3600);
    assert_eq!(shore.view().alerts, [Alert::BytesLost(RELEASE.release.version)]);
    shore.publish(&RELEASE).unwrap().unwrap();
    shore.wait(10);
    assert!(shore.node.status().releases[0].built && shore.view().alerts.is_empty());
}

#[test]
fn once_shore_has_had_a_model_for_a_minute_its_parity_repairs_that() {
    let mut shore = ShoreAlone::new();
    for _ in 0..2 {
        shore.wait(70);
        shore.restart();
        shore.disk.flip(&version_folder(&RELEASE.release).join("model.bin"), 0).unwrap();
        // The second time, it is gone.
        let _ = shore.disk.flip(&chunk_file(&RELEASE.release, Part::Delta, 0), 0);
        shore.hear(1..=1, |_| {});
        shore.wait(3600);
        let status = &shore.node.status().releases[0];
        assert!(status.built && !status.damaged, "Z19: the model is lost");
        assert!(!shore.view().alerts.contains(&Alert::BytesLost(RELEASE.release.version)));
        // Shore makes it again.
        shore.disk.flip(&parity_file(&RELEASE.release), 0).unwrap();
        shore.disk.flip(&parity_file(&RELEASE.release), 2100).unwrap();
    }
}

#[test]
fn and_is_repaired_with_no_bundle() {
    let mut shore = ShoreAlone::new();
    shore.wait(10);
    shore.disk.flip(&version_folder(&RELEASE.release).join("model.bin"), 0).unwrap();
    shore.disk.flip(&chunk_file(&RELEASE.release, Part::Delta, 0), 0).unwrap();
    shore.hear(1..=1, |_| {});
    shore.wait(3600);
    assert!(shore.node.status().releases[0].built, "Z19: the model is lost");
}

/// The model and its delta are corrupted as soon as the release is confirmed, and then `also`.
fn assert_it_is_repaired(also: impl Fn(&ShoreAlone)) {
    let mut shore = ShoreAlone::new();
    assert!(shore.node.status().releases[0].built);
    shore.disk.flip(&version_folder(&RELEASE.release).join("model.bin"), 0).unwrap();
    shore.disk.flip(&chunk_file(&RELEASE.release, Part::Delta, 0), 0).unwrap();
    also(&shore);
    shore.hear(1..=1, |_| {});
    shore.wait(3600);
    let status = &shore.node.status().releases[0];
    assert!(status.built && !status.damaged, "Z19: the model is lost");
}

#[test]
fn even_if_its_index_is_gone_or_corrupt_too() {
    let index = chunk_file(&RELEASE.release, Part::Index, 0);
    assert_it_is_repaired(|shore| shore.disk.remove(&index).unwrap());
    assert_it_is_repaired(|shore| shore.disk.flip(&index, 5).unwrap());
}

/// A known issue. See journal/bugs/Z19-a-model-that-nothing-can-repair.md.
#[test]
#[should_panic(expected = "Z19")]
fn and_its_parity() {
    assert_it_is_repaired(|shore| shore.disk.remove(&parity_file(&RELEASE.release)).unwrap());
}

/// The lost version is what the rest of the fleet is to run, and the canaries too if theirs is recalled.
#[test]
fn a_lost_version_that_is_staged_for_all_raises_the_alert_while_a_later_one_is_on_trial() {
    let (mut shore, lost) = (ShoreAlone::new(), FLEET.publish(&RELEASE, one_file(&noise(2, 2000))));
    shore.submit(&lost.records[0]).unwrap().unwrap();
    shore.submit(&FLEET.stage(&lost.release, 100.0)).unwrap().unwrap();
    let later = FLEET.publish(&lost, one_file(&noise(3, 2000)));
    shore.submit(&later.records[0]).unwrap().unwrap();
    shore.submit(&FLEET.stage(&later.release, 3.0)).unwrap().unwrap();
    shore.hear(1..=1, |_| {});
    shore.wait(310);
    assert!(shore.view().alerts.contains(&Alert::BytesLost(lost.release.version)));
}
