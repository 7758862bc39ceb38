//! `radio-off` and `radio-on`.

use driftnet_lab::{
    history::Happening,
    radio::Radio,
    scenario::SHORE,
    units::{MINUTE, SECOND},
};

use crate::{
    common,
    simulated::{RADIOS, Run, event, release},
};

#[test]
fn its_boat_gets_nothing_until_it_is_on_again() {
    for radio in RADIOS {
        let events = [
            event("at = '0s'", "radio-off", "boats = ['boat1', 'boat2']\nradio = 1"),
            release("at = '0s'", 2, ""),
            event("at = '1m'", "heal", "radio = 1"),
            event("at = '5m'", "radio-on", "boats = 'boat1'"),
        ];
        let run = Run::passing(radio, &events, "");
        let delivered = |boat| run.times(Some(boat), |event| *event == Happening::Delivered { version: 2 });
        assert!(delivered("boat12")[0] < 300.0 && delivered("boat1")[0] > 300.0, "{radio}");
        assert_eq!(run.report.out_of_reach, ["boat2"]);
    }
}

#[test]
fn it_sends_nothing_and_its_other_traffic_stops() {
    for kind in RADIOS {
        let settings = format!("[radio]\n{kind}\nother_traffic.share = 0.1");
        let mut radio = Radio::new(&common::scenario(&[[0.5, 0.0], [0.6, 0.0]], &settings));
        radio.run(MINUTE, |_| {});
        radio.medium().switch(&[1, 2], false);
        radio.run(MINUTE + SECOND, |_| {});
        let counters =
            |radio: &mut Radio<()>| [SHORE, 1, 2].map(|station| radio.medium().interface_counters(station));
        let before = counters(&mut radio);
        [SHORE, 1, 2].into_iter().for_each(|from| radio.send(from, None, 100, ()));
        radio.run(2 * MINUTE, |_| panic!("a frame was heard"));
        assert_eq!((counters(&mut radio), radio.medium().sent_by(1)), (before, 0));
        radio.medium().switch(&[1], true);
        radio.run(3 * MINUTE, |_| {});
        assert!(counters(&mut radio)[SHORE].frames_received > before[SHORE].frames_received + 1000);
    }
}
