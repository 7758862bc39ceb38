//! A boat that is given a sister's data folder, and a hull that is given all of a boat's folders.

use driftnet_lab::{
    checker,
    history::{Happening, Line},
};

use crate::simulated::{RADIOS, Run, event, release};

fn at(seconds: u32, action: &str, keys: &str) -> String {
    event(&format!("at = '{seconds}s'"), action, keys)
}

fn runs(run: &Run, boat: &str, version: u32) -> Vec<f64> {
    run.times(Some(boat), |it| matches!(it, Happening::Running { version: ran, .. } if *ran == version))
}

#[test]
fn a_boat_starts_on_its_own_version_in_a_sisters_folder_and_keeps_its_own_hold() {
    let events = [
        release("at = '0s'", 2, ""),
        at(200, "hold", "boats = 'all'\nfor = '12m'"),
        at(260, "hold", "boats = 'boat11'\nfor = '0s'"),
        release("at = '300s'", 3, ""),
        at(500, "copy-data", "boats = 'boat12'\nfrom = 'boat11'"),
        at(600, "power-cut", "boats = 'boat12'"),
        at(610, "start", "boats = 'boat12'"),
    ];
    for radio in RADIOS {
        let run = Run::passing(radio, &events, "running = 3");
        assert!(runs(&run, "boat11", 3)[0] < 500.0);
        assert!(runs(&run, "boat12", 1).iter().all(|&t| t < 200.0), "it fell to the factory model");
        assert!(runs(&run, "boat12", 2).iter().any(|t| (500.0..530.0).contains(t)));
        assert!(runs(&run, "boat12", 3)[0] > 915.0, "its hold was ended");
    }
}

#[test]
fn a_sisters_folder_brings_neither_her_track_nor_her_refusals() {
    let events = [
        "[fleet.tracks.sorter]\nmodel = '200kB'\nboats = 'boat11'\n".to_owned(),
        at(0, "publish", "track = 'sorter'\nversion = 2\ndelta = '50kB'"),
        at(1, "stage", "version = 2\npercent = 100"),
        at(2, "publish", "version = 3\ndelta = '50kB'\nrefused_by = 'boat11'"),
        at(3, "cut", "boats = 'boat12'"),
        at(4, "stage", "version = 3\npercent = 100"),
        at(200, "copy-data", "boats = 'boat12'\nfrom = 'boat11'"),
        at(201, "heal", ""),
        at(300, "kill", "boats = 'boat12'"),
        at(301, "start", "boats = 'boat12'"),
    ];
    for radio in RADIOS {
        let run = Run::passing(radio, &events, "");
        assert!(runs(&run, "boat11", 2)[0] < 200.0 && runs(&run, "boat12", 2).is_empty());
        assert!(!runs(&run, "boat12", 3).is_empty());
    }
}

#[test]
fn a_boat_with_no_room_for_its_record_remembers_what_it_loads_in_a_sisters_folder() {
    let events = [
        at(0, "cut", "boats = 'boat12'"),
        release("at = '1s'", 2, ""),
        at(200, "fill-disk", "boats = 'boat12'"),
        at(201, "copy-data", "boats = 'boat12'\nfrom = 'boat11'"),
        at(202, "heal", ""),
        at(400, "power-cut", "boats = 'boat12'"),
        at(401, "start", "boats = 'boat12'"),
        at(500, "free-disk", "boats = 'boat12'"),
    ];
    for radio in RADIOS {
        let run = Run::passing(radio, &events, "running = 2");
        assert!((201.0..400.0).contains(&runs(&run, "boat12", 2)[0]));
        assert!(runs(&run, "boat12", 1).iter().all(|&t| t < 400.0), "it fell to the factory model");
    }
}

/// The clone has sailed off, and shore has been restarted, before the rollback.
fn with_a_clone(radio: &str) -> Run {
    let events = [
        release("at = '0s'", 2, ""),
        at(200, "clone", "boats = 'boat5'\nonto = 'boat6'"),
        at(500, "lose-clone", "boats = 'boat5'"),
        at(510, "power-cut", "boats = 'shore'"),
        at(520, "start", "boats = 'shore'"),
        at(600, "rollback", "version = 2"),
        at(700, "hold", "boats = 'boat5'\nfor = '1m'"),
        at(1000, "heal", ""),
    ];
    Run::passing(radio, &events, "running = 1")
}

#[test]
fn shore_never_again_believes_a_boat_that_it_has_seen_twice() {
    for radio in RADIOS {
        let run = with_a_clone(radio);
        let last =
            run.history.iter().rfind(|line| matches!(line.event, Happening::SaysOfClone { .. })).unwrap();
        assert_eq!(
            last.event,
            Happening::SaysOfClone { whom: "boat5".into(), is_alerting: true, believes_it: false }
        );
        assert!(last.t < 500.0);
    }
}

#[test]
fn and_the_checker_would_see_if_it_did_or_if_it_named_the_wrong_boat() {
    let sound = with_a_clone(RADIOS[0]).history;
    let complaints = |history: &[Line]| Vec::from_iter(checker::check(history).into_iter().map(|it| it.what));
    for (is_alerting, believes_it, what) in
        [(false, false, "had no alert for boat5"), (true, true, "believed boat5")]
    {
        let mut history = sound.clone();
        let at = history.iter().position(|line| line.t > 650.0).unwrap();
        let event = Happening::SaysOfClone { whom: "boat5".into(), is_alerting, believes_it };
        history.insert(at, Line { t: 650.0, boat: "shore".into(), track: Default::default(), event });
        assert!(matches!(&complaints(&history)[..], [only] if only.starts_with(what)));
    }
    let mut history = sound;
    history.retain(|line| !matches!(line.event, Happening::Clone { .. }));
    assert_eq!(complaints(&history), ["said that boat5 has a clone, and it has none"]);
}
