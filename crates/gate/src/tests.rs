use driftnet_base::seconds;
use proptest::prelude::*;

use super::*;

fn at(ms: u64) -> Time {
    Time(ms * 1000)
}

/// Rests of 70 ms in every 200, from 130 ms on.
fn usual(until_ms: u64) -> Option<Rests> {
    Some(Rests { first: at(130), length: millis(70), period: millis(200), until: at(until_ms) })
}

/// The closures of a gate that is woken on time, each with its start.
fn run(gate: &mut Gate, until: Time) -> Vec<(Time, Closure)> {
    let mut closures = Vec::new();
    while gate.poll_timeout() < until {
        let now = gate.poll_timeout();
        closures.extend(gate.poll_closure(now).map(|closure| (now, closure)));
        assert!(gate.poll_timeout() > now, "it would spin");
    }
    closures
}

fn told(rests: Option<Rests>) -> Gate {
    let mut gate = Gate::new(1);
    gate.handle_rests(at(0), rests);
    gate
}

#[test]
fn it_is_shut_in_every_spell_and_opens_in_every_rest() {
    let closures = run(&mut told(usual(10_000)), at(9_900));
    assert_eq!(closures.len(), 50);
    for (period, (from, closure)) in (0..).zip(closures) {
        assert!(from <= at(period * 200) && from + LAST_CALL >= at(period * 200));
        let rest = at(period * 200 + 130)..at(period * 200 + 200);
        assert!(Lane::ALL.iter().all(|&lane| rest.contains(&closure.opens(lane))));
    }
}

#[test]
fn openings_are_spread_and_relayed_traffic_goes_early() {
    let closures = run(&mut told(usual(100_000)), at(100_000));
    let [own, relayed] = Lane::ALL.map(|lane| {
        let into_the_rest = closures.iter().map(|(_, closure)| closure.opens(lane).0 / 1000 % 200 - 130);
        (into_the_rest.clone().min().unwrap(), into_the_rest.max().unwrap())
    });
    assert!(own.0 < 2 && own.1 > 45 && relayed.0 < 2 && (15..30).contains(&relayed.1), "{own:?} {relayed:?}");
}

#[test]
fn it_stays_open_once_the_word_has_expired_or_been_withdrawn() {
    let mut gate = told(usual(1000));
    assert!(run(&mut gate, Time::NEVER).last().unwrap().0 < at(1000));
    gate.handle_rests(at(2000), usual(9000));
    assert!(gate.poll_closure(at(2000)).is_some());
    gate.handle_rests(at(2001), None);
    assert_eq!((gate.poll_timeout(), gate.poll_closure(at(2400))), (Time::NEVER, None));
}

#[test]
fn a_gate_that_wakes_late_shuts_only_until_the_next_rest() {
    let mut gate = told(usual(9000));
    assert_eq!(gate.poll_closure(at(1150)), None);
    assert!((at(1530)..at(1600)).contains(&gate.poll_closure(at(1500)).unwrap().ends()));
}

#[test]
fn in_a_long_spell_it_holds_only_what_can_wait_for_the_rest() {
    let rests = Rests { first: at(500), length: millis(500), period: seconds(1), until: at(9000) };
    let (from, closure) = run(&mut told(Some(rests)), at(1000))[0];
    assert!(from == at(280) && (at(500)..=at(510)).contains(&closure.ends()));
}

fn any_rests() -> impl Strategy<Value = Rests> {
    let span = || prop_oneof![0..10_000_u64, 0..400_000_u64, any::<u64>()].prop_map(Duration::from_micros);
    (any::<u64>(), span(), span()).prop_map(|(first, length, period)| Rests {
        first: Time(first),
        length,
        period,
        until: Time::NEVER,
    })
}

proptest! {
    #[test]
    fn no_words_make_closures_overlap_or_outlast_a_period(
        words in prop::collection::vec((0..500_u64, any_rests()), 1..20),
    ) {
        let (mut gate, mut now, mut open_at) = (Gate::new(1), at(0), at(0));
        for (lasts_ms, rests) in words {
            gate.handle_rests(now, Some(rests));
            now += millis(lasts_ms);
            for (from, closure) in run(&mut gate, now) {
                prop_assert!(from >= open_at && closure.ends() - from <= LONGEST_HOLD.min(rests.period));
                open_at = closure.ends();
            }
        }
    }
}
