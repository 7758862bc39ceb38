//! Stations keep only the newest releases' bytes, and shore can be lost with the only copy.

use crate::harbour::Harbour;

const SHORE: &str = "--config shore/driftnet.toml";
const KEY: &str = "--key fleet/release.key";

/// Two releases are enough to clear one away.
fn keeping_little() -> Harbour {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    for station in ["shore", "auk", "brant"] {
        harbour.configure(station, "[disk]\nversions = 2\ndeltas = 2");
    }
    harbour.start("shore");
    harbour
}

fn has_built(harbour: &Harbour, version: u32) -> bool {
    let releases = harbour.status("shore")["releases"].clone();
    releases
        .as_array()
        .unwrap()
        .iter()
        .any(|release| release["version"] == version && release["built"] == true)
}

fn publish_and_build(harbour: &Harbour, versions: std::ops::RangeInclusive<u32>) {
    for version in versions {
        harbour.publish(version);
        harbour.wait_until("shore has built it", || has_built(harbour, version));
    }
}

#[test]
fn a_release_that_was_cleared_away_is_neither_staged_nor_taken_again() {
    let mut harbour = keeping_little();
    harbour.start("auk");
    harbour.write_model(2);
    harbour.at_shore(&format!("publish model2 --version 2 {KEY} --out second"));
    harbour.at_shore("import second");
    publish_and_build(&harbour, 3..=5);
    harbour.wait_until("shore has cleared it away", || !has_built(&harbour, 2));
    for line in ["stage 2 --percent 100", "rollout 2", "import second"] {
        harbour.refused(&format!("{line} {SHORE}"), &["publish its model again"]);
    }
}

#[test]
fn shore_keeps_what_is_staged_however_many_releases_follow() {
    let mut harbour = Harbour::with_boats_away(&["auk"]);
    harbour.release(2);
    publish_and_build(&harbour, 3..=15);
    harbour.wait_until("shore has cleared a later one away", || !has_built(&harbour, 3));
    assert!(has_built(&harbour, 2));
    harbour.start("auk");
    harbour.wait_running("auk", 2);
}
