//! What a boat's reports say of why it is stuck, and what that may cost.

use std::time::Duration;

use crate::bench::{Bench, FLEET, publish};
use driftnet_base::{Coordinates, Position, Time};
use driftnet_node::wire::*;
use driftnet_release::*;
use driftnet_store::Lane;

fn failing(line: &str) -> Diagnosis {
    let failure =
        HookFailure { hook: Hook::Check, version: Version(2), exit_status: Some(1), line: Line::new(line) };
    Diagnosis { failure: Some(failure), ..Diagnosis::default() }
}

/// A second passes beside shore. Returns the reports that leave in it.
fn reports(bench: &mut Bench) -> Vec<Report> {
    let advert = Message::GradientAdvert(GradientAdvert { hops: 0, missing_list: 0 });
    bench.receive(BoatId::SHORE, Body::Messages(vec![Message::Hello(bench.node.ledger().digest()), advert]));
    bench.wait(1.0);
    let mut reports = Vec::new();
    for message in bench.take_said() {
        let Message::Reports(Batch { number, envelopes, .. }) = message else { continue };
        let taken = Message::Taken { from: BoatId(1), number, count: envelopes.len() as u8, rest_ms: 0 };
        bench.receive(BoatId::SHORE, Body::Messages(vec![taken]));
        reports.extend(envelopes.iter().map(|envelope| Report::claimed(&envelope.report).unwrap()));
    }
    reports
}

#[test]
fn a_command_that_fails_by_turns_costs_a_report_in_five_minutes() {
    let (mut bench, mut sent) = (Bench::new(), Vec::new());
    for second in 0..3600 {
        let is_failing = second / 30 % 2 == 1;
        bench.node.set_diagnosis(
            TrackName::DEFAULT,
            if is_failing { failing(&second.to_string()) } else { Diagnosis::default() },
        );
        sent.extend(reports(&mut bench));
    }
    assert!(
        sent.len() <= 14 && sent.iter().any(|report| report.diagnosis.failure.is_some()),
        "{}",
        sent.len()
    );
}

#[test]
fn in_a_large_stage_the_alarm_goes_first_and_the_line_follows() {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.pass(30);
    bench.deliver(&second);
    bench.work(&Lane::ALL);
    bench.node.set_diagnosis(TrackName::DEFAULT, failing("no memory"));
    bench.answer(false);
    bench.work(&Lane::ALL);
    let alarms: Vec<_> = (0..120).flat_map(|_| reports(&mut bench)).filter(Report::is_unhealthy).collect();
    assert_eq!([&alarms[0].diagnosis, &alarms[1].diagnosis], [&failing(""), &failing("no memory")]);
}

/// Of a boat that follows many stages, each with the most metrics, and has lost its whole group.
fn largest_measurements() -> verdict::Measurements {
    let names = ["a", "b", "c", "d"];
    let metrics = names.map(|name| verdict::Metric { name: name.into(), ..verdict::Metric::score(1.0) });
    let toss = verdict::Toss { place: 0, drawn: BoatId(1), controls: (60_000..60_020).map(BoatId).collect() };
    let lots = verdict::Lots { draws: vec![verdict::Draw { tosses: vec![toss] }], ..Default::default() };
    let plan = |at| verdict::Plan {
        lots: lots.clone(),
        ..verdict::Plan::new(verdict::Clock(at), 300, metrics.to_vec())
    };
    let plans: Vec<_> = (0..20).map(plan).collect();
    let stages: Vec<_> = plans.iter().map(|plan| verdict::Stage { boats: None, plan }).collect();
    let (mut now, every) = (Time(0), Duration::from_secs(10));
    let mut logbook = verdict::Logbook::new(now, BoatId(1), Some(every), Default::default());
    logbook.set_clock(now, verdict::Clock(u32::MAX));
    logbook.follow(now, &[(2, &stages)]);
    logbook.note_load(now, 1);
    for _ in 0..100 {
        now += every;
        logbook.note_sample(now, &names.map(|name| (name, 1.0)));
        logbook.note_failed_sample(now);
    }
    logbook.look_around(now, |_| Some(Time(0)));
    logbook.measurements(now)
}

#[test]
fn the_largest_report_fits_and_a_line_that_could_steer_a_terminal_is_refused() {
    let (version, score) = (Some(Version(u32::MAX)), Some(Score::new(1.0)));
    let waiting = Some(Waiting::LoadFailed);
    let report = Report {
        track: TrackName::DEFAULT,
        boat: BoatId(u16::MAX),
        boot: u16::MAX,
        serial: u32::MAX,
        download_ms: u32::MAX,
        position: Position::new(Coordinates { latitude: -89.9, longitude: -179.9 }),
        state: State {
            running: version,
            newest: Version(u32::MAX),
            held_percent: 0,
            waiting,
            refused: version,
        },
        health: Health {
            score,
            watched_s: u32::MAX,
            // It travels in the place of `last_ran`.
            bound_for: version,
            stepped_back: Some(SteppedBack { from: Version(u32::MAX), has_helped: true }),
            air_order: Obedience::Ended(u32::MAX),
            measurements: largest_measurements(),
            ..Health::default()
        },
        hops: 1,
        neighbours: vec![BoatId::LAST_BOAT; 3],
        radios: driftnet_node::RadioNumber::all()
            .map(|radio| RadioReach { radio, reach: Earshot::Shoreward })
            .collect(),
        stamp: Stamp { number: u32::MAX, shore_boot: 0 },
        diagnosis: failing(&"x".repeat(1000)),
    };
    let mut signed = report.sign(&Secret::from_seed([4; 32]), &FLEET.trust).to_vec();
    assert!((300..=MAX_REPORT_SIZE).contains(&signed.len()), "{}", signed.len());
    assert_eq!(Report::claimed(&signed).unwrap().health, report.health);
    let end_of_line = signed.len() - size_of::<Signature>() - 1;
    assert_eq!(std::mem::replace(&mut signed[end_of_line], 0x1b), b'x');
    assert!(Report::claimed(&signed).is_err());
}
