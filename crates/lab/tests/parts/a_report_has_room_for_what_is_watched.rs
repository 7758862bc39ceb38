//! Shore refuses a stage whose metrics the boats could not report.

use driftnet_release::{
    Version,
    verdict::{Better, Metric},
};
use driftnet_shore::*;

use crate::shore_alone::*;

fn stage(shore: &mut ShoreAlone, version: u32, percent: f64, metrics: &[&str]) -> Result<(), String> {
    let metric = |name: &&str| Metric { name: (*name).to_owned(), better: Better::Lower, drop: 20.0 };
    let watch = Watch { metrics: metrics.iter().map(metric).collect(), ..Watch::default() };
    let staging = Staging { version: Version(version), percent, watch, picks: Picks::default(), named: None };
    shore.meet_a_boat();
    shore.wait(2);
    shore.order(Order::Stage(staging)).unwrap()
}

#[test]
fn two_versions_in_use_watch_four_metrics_between_them() {
    let mut shore = ShoreAlone::new();
    assert_eq!(
        shore.publish(&FLEET.publish(&RELEASE, fleet::one_file(&fleet::noise(3, 2000)))),
        Some(Ok(()))
    );
    stage(&mut shore, 2, 50.0, &["latency"]).unwrap();
    let refusal = stage(&mut shore, 3, 1.0, &["memory", "power", "heat"]).unwrap_err();
    assert!(
        refusal.contains("version 2") && refusal.contains("heat, latency, memory, power, score"),
        "{refusal}"
    );
    stage(&mut shore, 3, 1.0, &["memory", "power"]).unwrap();

    // The refusal's way out.
    stage(&mut shore, 2, 50.0, &[]).unwrap();
    stage(&mut shore, 3, 1.0, &["memory", "power", "heat"]).unwrap();
}

#[test]
fn no_stage_watches_two_metrics_with_one_tag() {
    let refusal = stage(&mut ShoreAlone::new(), 2, 50.0, &["class_939_tp"]).unwrap_err();
    assert!(refusal.contains("score and class_939_tp"), "{refusal}");
}
