//! How shore numbers, counts and shows an order about the air, and what the checker makes of boats that disobey one.

use std::time::Duration;

use driftnet_lab::{checker, history};
use driftnet_node::wire::{Message, PassedOrder};
use driftnet_release::{Allowance::*, *};
use driftnet_shore::*;

use crate::shore_alone::*;

fn give(shore: &mut ShoreAlone, allowance: Allowance, seconds: u64) -> Result<AirOrderView, String> {
    shore.order(Order::Air { allowance, length: Duration::from_secs(seconds) }).unwrap()?;
    shore.wait(2);
    Ok(shore.view().air_order.unwrap())
}

fn on_the_air(shore: &ShoreAlone) -> AirOrder {
    shore.node.air_order_as_signed().unwrap()
}

fn hear_from_sea(shore: &mut ShoreAlone, number: u32, allowance: Allowance, left_s: u32) {
    let signed = AirOrder { number, allowance, left_s }.sign(&FLEET.rollout_key, &FLEET.trust);
    shore.receive(Message::AirOrder(PassedOrder { signed, lease_s: 0, left_s: None }));
    shore.wait(3);
}

#[test]
fn an_order_that_is_out_of_range_is_refused() {
    let mut shore = ShoreAlone::new();
    for (allowance, seconds) in
        [(Paused, 0), (Paused, 86_401), (All, u64::MAX), (Capped(19), 60), (Capped(100), 60)]
    {
        assert!(give(&mut shore, allowance, seconds).is_err(), "{allowance:?} {seconds}");
    }
    assert_eq!(shore.view().air_order, None);
}

#[test]
fn status_names_the_boats_that_have_not_confirmed_and_those_that_cannot() {
    let mut shore = ShoreAlone::new();
    let number = give(&mut shore, Paused, 600).unwrap().number;
    shore.hear(1..BOATS, |it| {
        it.health.air_order = match it.boat.0 {
            1 => Obedience::Unable,
            2 => Obedience::Obeys(number - 1),
            3 => Obedience::Ended(number),
            _ => Obedience::Obeys(number),
        }
    });
    let AirOrderView { unconfirmed, unable, ended, .. } = shore.view().air_order.unwrap();
    assert_eq!([unconfirmed, unable, ended], [vec!["boat2", "boat200"], vec!["boat1"], vec!["boat3"]]);
    let end = give(&mut shore, Usual, 0).unwrap();
    assert_eq!(end.unconfirmed.len(), usize::from(BOATS) - 1);
    shore.hear(2..=BOATS, |it| it.health.air_order = Obedience::Ended(end.number));
    assert_eq!(shore.view().air_order, None);
}

#[test]
fn a_wrong_clock_at_a_restart_ends_all_the_air_and_shortens_no_pause() {
    for (allowance, left_s) in [(Paused, 2590..2610), (All, 0..1)] {
        let mut shore = ShoreAlone::new();
        let number = give(&mut shore, allowance, 3600).unwrap().number;
        shore.wait(1000);
        assert!((2590..2730).contains(&on_the_air(&shore).left_s), "shore renews it");
        shore.clock_lead_s = 40 * 86_400;
        shore.restart();
        shore.wait(2);
        let edition = on_the_air(&shore);
        assert!(edition.number == number && left_s.contains(&edition.left_s), "{edition:?}");
    }
}

#[test]
fn shore_ends_an_order_on_time_or_once_most_boats_have() {
    for (waited_s, ended, is_over) in [(101, 0, true), (0, BOATS / 2, false), (0, BOATS / 2 + 1, true)] {
        let mut shore = ShoreAlone::new();
        let number = give(&mut shore, Paused, 100).unwrap().number;
        shore.wait(waited_s);
        shore.hear(1..=ended, |it| it.health.air_order = Obedience::Ended(number));
        assert_eq!((on_the_air(&shore).left_s == 0, shore.view().air_order.is_none()), (is_over, is_over));
    }
}

#[test]
fn an_order_that_the_log_has_lost_is_shown_and_can_be_replaced() {
    let mut shore = ShoreAlone::new();
    hear_from_sea(&mut shore, 1_000_000, Paused, 600);
    assert!(shore.view().air_order.is_some_and(|it| it.allowance == Paused && !it.is_logged));
    assert!(give(&mut shore, Usual, 0).unwrap().number > 1_000_000);
}

#[test]
fn an_order_whose_number_was_used_up_is_given_again_once() {
    let mut shore = ShoreAlone::new();
    give(&mut shore, Paused, 600).unwrap();
    hear_from_sea(&mut shore, 1_000_000, Usual, 0);
    assert!(matches!(
        on_the_air(&shore),
        AirOrder { number: 1_000_001, allowance: Paused, left_s: 580..600 }
    ));
    hear_from_sea(&mut shore, 2_000_000, Usual, 0);
    assert_eq!(on_the_air(&shore).number, 2_000_000);
}

#[test]
fn the_checker_finds_each_way_to_disobey() {
    let line = |t: u32, boat: &str, event: &str| format!(r#"{{"t":{t},"boat":"{boat}","event":{event}}}"#);
    let given = |allowance| {
        line(0, "shore", &format!(r#""order_deliveries","allowance":"{allowance}","time":"100s""#))
    };
    let obeys = |t, allowance, seconds| {
        line(t, "auk", &format!(r#""deliveries","allowance":"{allowance}","seconds":{seconds}"#))
    };
    let start = line(0, "shore", r#""install","version":1,"hash":"a""#);
    let stories = [
        ("", vec![given("paused"), obeys(1, "paused", 100), obeys(101, "usual", 0)]),
        ("nobody gave", vec![given("paused"), obeys(1, "all", 100)]),
        ("early", vec![given("paused"), obeys(1, "paused", 100), obeys(50, "usual", 0)]),
        ("longer", vec![given("paused"), obeys(1, "paused", 100), obeys(150, "usual", 0)]),
        (
            "fetched",
            vec![given("paused"), obeys(1, "paused", 100), line(50, "auk", r#""delivered","version":2"#)],
        ),
        (
            "again",
            vec![
                given("all"),
                obeys(1, "all", 100),
                line(20, "auk", r#""kill""#),
                line(21, "auk", r#""start""#),
                obeys(22, "all", 80),
            ],
        ),
    ];
    for (word, lines) in stories {
        let violations = checker::check(&history::read(&format!("{start}\n{}", lines.join("\n"))).unwrap());
        let found =
            Vec::from_iter(violations.iter().filter(|it| it.promise == 5).map(|it| it.what.contains(word)));
        assert_eq!(found, if word.is_empty() { vec![] } else { vec![true] }, "{word}: {violations:?}");
    }
}

#[test]
fn an_order_that_was_given_out_of_range_outlives_an_older_one_whatever_the_clock_says() {
    let mut shore = ShoreAlone::new();
    let number = give(&mut shore, Capped(60), 3600).unwrap().number;
    shore.wait(100);
    shore.meet_a_boat();
    hear_from_sea(&mut shore, number + 30, Paused, 0);
    assert_eq!(on_the_air(&shore).allowance, Capped(60));
    assert_eq!(shore.view().alerts, []);
}

#[test]
fn an_order_that_the_log_lacks_raises_an_alert_if_it_replaces_shores_own() {
    let mut shore = ShoreAlone::new();
    shore.hear([1], |_| {});
    let number = give(&mut shore, Capped(60), 3600).unwrap().number;
    shore.wait(100);
    hear_from_sea(&mut shore, number + 30, Usual, 0);
    assert_eq!(shore.view().alerts, [driftnet_shore::Alert::AirOrderLost]);
    give(&mut shore, Capped(60), 3600).unwrap();
    assert_eq!(shore.view().alerts, []);
}
