use std::path::{Path, PathBuf};

use driftnet_lab::{
    model::Model,
    scenario::{Action, Publish, Scenario},
    units::{BitRate, Size},
};

use crate::common;

fn shipped(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name)
}

/// `rest` starts on line 5.
fn error(rest: &str) -> String {
    let text = format!("limit = '1m'\n[fleet]\npositions = ''\nmodel = '1MB'\n{rest}");
    format!("{:#}", Scenario::parse(&text, common::chart(&[[0.5, 0.0]])).unwrap_err())
}

#[test]
fn mistakes_are_named_with_their_place() {
    for (rest, expected) in [
        ("colour = 1", "line 5"),
        ("[radio]\nloss = 0.1\nlos = 0.1", "line 7"),
        ("[radio]\nloss = 1.5", "line 6"),
        ("[radio]\nlatency = '3 parsecs'", "us, ms, s, m, h"),
        ("[radio]\npropagation = 'physical'\nkind = 'links'", "only a channel"),
        ("[radio]\npropagation = 'physical'\ninterference = 1.3", "cannot go with"),
        ("[radio]\nshare = 0.2\nsense = 3.0\n[transfer]\nstrategy = 'pull'", "`pull` cannot keep a cap"),
        ("[radio]\nshare = 0.2\nrate = '50kbps'", "a cap under 20 kbps cannot be kept"),
        ("[radio.other_traffic]\nshare = 10", "line 6"),
        ("[radio.other_traffic]\nshare = 1.0", "radio.other_traffic: share must be under 1"),
        ("[radio.other_traffic]\nsize = '2kB'", "size must be from 1B to 1472B"),
        ("[radio.other_traffic]\ntries = 0", "tries must be 1 or more"),
        ("[radio.other_traffic]\ngate = 'some-hops'", "every-hop"),
        ("[[event]]\nat = '0s'\ndo = 'radio-off'\nboats = 'all'\nradio = 2", "has no radio 2"),
        ("[[event]]\nat = '0s'\ndo = 'cut'\nboats = 'all'\nradio = 0", "there is no radio 0"),
        ("[radios.1]", "there is no [radios.1]"),
        ("[radios.5]", "there is no [radios.5]"),
        ("[radios.2]\nrang = 0.5", "line 6"),
        ("[radios.2]\nrange = 0.0", "radios.2.range must be above zero"),
        ("[radios.3]\nshare = 0.1", "radios.3.share must be 0.2 or more"),
        ("[radios.2]\nboats = 'canaries'", "chosen before the run"),
        ("[radios.2]\nboats = 'boat9'", "no boat is named \"boat9\""),
        ("[radio]\nboats = 'boat1'", "every station has the first radio"),
        ("[radio]\nrange = 2.0", "[radio] has no `range`"),
        ("[expect]\nrunning_within = { version = 2, time = '1s', x = 1 }", "line 6"),
        ("[[event]]\nat = '0s'\ndo = 'kill'\nboats = 'all'\npercent = 3", "line 9"),
        ("[[event]]\nwhen = { version = 2, boat = 'all' }\ndo = 'heal'", "line 6"),
        ("[[event]]\nat = '0s'\ndo = 'sink'", "line 7"),
        ("[[event]]\nat = '0s'\ndo = 'kill'", "missing field `boats`"),
        ("[[event]]\nat = '0s'\nafter = '0s'\ndo = 'heal'", "line 5: the event needs exactly one"),
        ("[[event]]\nat = '0s'\ndo = 'rot'\nboats = 'all'\nwhat = 'keel'", "unknown variant `keel`"),
        ("[[event]]\nat = '0s'\ndo = 'kill'\nboats = ['boat1', 'boat9']", "no boat is named \"boat9\""),
        ("[[event]]\nat = '0s'\ndo = 'kill'\nboats = 'random:x'", "is not a selector"),
        ("[[event]]\nat = '0s'\ndo = 'kill'\nboats = 'same'", "needs an earlier event"),
        ("[[event]]\nat = '0s'\ndo = 'stage'\nversion = 2\npercent = 3", "no event publishes version 2"),
    ] {
        let error = error(rest);
        assert!(error.contains(expected), "{rest}\ngave: {error}");
    }
}

#[test]
fn every_shipped_scenario_loads() {
    let files = std::fs::read_dir(shipped("")).unwrap().map(|entry| entry.unwrap().path());
    for file in files.filter(|file| file.extension().is_some_and(|extension| extension == "toml")) {
        Scenario::load(&file, &[]).unwrap();
    }
}

#[test]
fn overrides_change_one_value_each() {
    let overrides =
        ["radio.rate=1.5Mbps", "event.0.delta=\"4MB\"", "seed=7"].map(|text| text.parse().unwrap());
    let scenario = Scenario::load(&shipped("bay-links.toml"), &overrides).unwrap();
    assert_eq!((scenario.seed, scenario.radio.nominal_rate()), (7, BitRate(1_500_000)));
    assert!(matches!(scenario.events[0].action, Action::Publish(Publish { delta: Size(4_000_000), .. })));
    assert_eq!(scenario.chart.boats().len(), 100);
}

#[test]
fn a_release_differs_from_its_base_by_its_delta() {
    let size = common::scenario(&[[0.5, 0.0]], "").fleet.model.0;
    let base = Model::factory(1, size);
    for delta in [100_000, 2_500_000, size] {
        let (old, new) = (base.blocks().concat(), base.changed(1, 2, delta).blocks().concat());
        let differing = old.iter().zip(&new).filter(|(old, new)| old != new).count();
        // One random byte in 256 equals the one that it replaced.
        assert!((differing as f64 / delta as f64 - 255.0 / 256.0).abs() < 0.001);
        assert_eq!(new.len() as u64, size);
    }
}
