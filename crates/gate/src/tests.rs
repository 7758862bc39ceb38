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

/// When a packet that comes at each millisecond leaves.
fn departures(rests: Option<Rests>, lane: Lane, until_ms: u64) -> Vec<(Time, Time)> {
    let (mut gate, mut opens) = (told(rests), at(0));
    let leaves = |comes: Time| {
        // The station repeats its word, which must change nothing.
        if comes.0.is_multiple_of(100_000) {
            gate.handle_rests(comes, rests);
        }
        opens = run(&mut gate, Time(comes.0 + 1)).last().map_or(opens, |(_, closure)| closure.opens(lane));
        (comes, opens.max(comes))
    };
    (0..until_ms).map(at).map(leaves).collect()
}

fn ms_into_the_rest(leaves: Time) -> u64 {
    (leaves.0 + 70_000) / 1000 % 200
}

#[test]
fn every_packet_leaves_in_order_in_the_next_rest_and_before_its_last_call() {
    for lane in Lane::ALL {
        let all = departures(usual(20_000), lane, 10_000);
        assert!(all.is_sorted_by_key(|&(_, leaves)| leaves));
        assert!(
            all.iter().all(|&(comes, leaves)| ms_into_the_rest(leaves) <= 65 && leaves - comes < millis(160))
        );
    }
}

#[test]
fn own_traffic_is_spread_over_each_rest_and_relayed_traffic_goes_early() {
    let own = departures(usual(200_000), Lane::Own, 100_000);
    for period in own[195..].chunks_exact(200) {
        let most_together = period.chunk_by(|one, next| one.1 == next.1).map(<[_]>::len).max();
        assert!(most_together <= Some(20) && period[199].1 - period[0].1 > millis(55));
    }
    let in_the_first_half = own.iter().filter(|it| ms_into_the_rest(it.1) < 33).count();
    assert!((52_000..58_000).contains(&in_the_first_half), "{in_the_first_half}");
    let relayed = departures(usual(200_000), Lane::Relayed, 100_000);
    let held = || relayed.iter().filter(|(comes, leaves)| leaves > comes).map(|it| ms_into_the_rest(it.1));
    assert_eq!((held().min(), held().max()), (Some(0), Some(12)));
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
    assert!(gate.poll_closure(at(1150)).is_some_and(|closure| closure.ends() < at(1195)));
    assert!((at(1530)..at(1595)).contains(&gate.poll_closure(at(1500)).unwrap().ends()));
}

#[test]
fn in_a_long_spell_it_holds_only_what_can_wait_for_the_rest() {
    let rests = Rests { first: at(500), length: millis(500), period: seconds(1), until: at(9000) };
    let (from, closure) = run(&mut told(Some(rests)), at(1000))[0];
    assert!(from == at(265) && (at(500)..=at(505)).contains(&closure.ends()));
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
    fn no_words_make_a_packet_wait_for_over_a_period(
        words in prop::collection::vec((0..500_u64, any_rests()), 1..20),
    ) {
        let (mut gate, mut now, mut open_at) = (Gate::new(1), at(0), at(0));
        for (lasts_ms, rests) in words {
            gate.handle_rests(now, Some(rests));
            now += millis(lasts_ms);
            for (from, closure) in run(&mut gate, now) {
                // A packet waits behind those that an earlier word holds, whatever the period is now.
                prop_assert!(closure.ends() <= open_at.max(from + rests.period));
                prop_assert!(closure.ends() >= open_at && closure.ends() - from <= LONGEST_HOLD);
                open_at = closure.ends();
            }
        }
    }
}
