use driftnet_lab::{
    radio::{MAX_DATAGRAM, Radio},
    scenario::{Point, SHORE, Station},
    units::{HOUR, MILLISECOND, MINUTE, Micros, SECOND},
};

use crate::common;

type TestRadio = Radio<()>;

const FULL: usize = MAX_DATAGRAM;
/// Of a full frame, with the default rate and preamble.
const AIRTIME: Micros = 6100;
const IDEAL: &str = "loss = 0.0\nlatency = '0s'\njitter = '0s'";
const PHYSICAL: &str = "propagation = 'physical'";
const NS3: &str = "loss = 0.0\npreamble = '386us'\nwindow = 32";

fn radio(boats: &[Point], settings: &str) -> TestRadio {
    Radio::new(&common::scenario(boats, &format!("[radio]\n{settings}")))
}

fn links(boats: usize) -> TestRadio {
    radio(&vec![[0.1, 0.0]; boats], &format!("kind = 'links'\n{IDEAL}"))
}

/// Each intact reception, as (when, from, to).
fn run(radio: &mut TestRadio, until: Micros) -> Vec<(Micros, Station, Station)> {
    let mut received = Vec::new();
    radio.run(until, |arrival| {
        received.extend(arrival.intact.iter().map(|&to| (arrival.at, arrival.from, to)))
    });
    received
}

/// Keeps these senders' queues full of frames for shore.
fn saturate(radio: &mut TestRadio, senders: &[Station], time: Micros) -> Vec<(Micros, Station, Station)> {
    let mut received = Vec::new();
    for now in (0..time).step_by(3000) {
        received.extend(run(radio, now).into_iter().filter(|&(.., to)| to == SHORE));
        senders.iter().for_each(|&from| radio.send(from, Some(SHORE), FULL, ()));
    }
    received
}

fn kbits_at_shore(boats: &[Point], settings: &str) -> f64 {
    let senders: Vec<_> = (1..=boats.len()).collect();
    let frames = saturate(&mut radio(boats, settings), &senders, 2 * MINUTE).len();
    (frames * FULL * 8) as f64 / 120e3
}

#[test]
fn channel_agrees_with_ns3_within_3_percent() {
    for (senders, ns3) in [(1, 1758.0), (2, 1744.0), (5, 1607.0), (10, 1365.0), (30, 692.0)] {
        let ours = kbits_at_shore(&vec![[0.1, 0.0]; senders], NS3);
        println!("{senders} senders: {ours:.0} kbit/s, ns-3 {ns3}");
        assert!((ours / ns3 - 1.0).abs() < 0.03);
    }
}

#[test]
fn hidden_senders_collide_unless_they_sense_each_other() {
    let hidden = [[-0.9, 0.0], [0.9, 0.0]];
    assert!(kbits_at_shore(&hidden, NS3) <= 18.0);
    assert!(kbits_at_shore(&hidden, &format!("{NS3}\nsense = 2.0")) > 1700.0);
}

/// Each case was measured in ns-3, with path loss. Only the first boat is in shore's range.
#[test]
fn senders_out_of_range_drown_faint_frames_as_in_ns3() {
    let is_heard = |boats: &[Point]| kbits_at_shore(boats, &format!("{NS3}\ninterference = 1.3")) > 900.0;
    assert!(!is_heard(&[[-0.98, 0.0], [1.25, 0.0]]) && is_heard(&[[-0.98, 0.0], [1.3, 0.0]]));
    assert!(!is_heard(&[[-0.85, 0.0], [1.02, 0.0]]) && is_heard(&[[-0.85, 0.0], [1.2, 0.0]]));
    assert!(!is_heard(&[[-0.98, 0.0], [1.5, 0.0], [0.0, 1.5]]));
}

/// Who gets what on the physical radio, as (from, to), when these stations start a frame at these moments.
fn physically_heard(
    boats: &[Point],
    settings: &str,
    starts: &[(Micros, Station, usize)],
) -> Vec<(Station, Station)> {
    let mut radio = radio(boats, &format!("{IDEAL}\n{PHYSICAL}\nwindow = 1\n{settings}"));
    let mut received = Vec::new();
    for &(at, from, length) in starts {
        received.extend(run(&mut radio, at));
        radio.send(from, None, length, ());
    }
    received.extend(run(&mut radio, SECOND));
    received.into_iter().map(|(_, from, to)| (from, to)).collect()
}

#[test]
fn a_physical_frame_must_stay_above_the_noise_and_all_other_senders() {
    let is_heard = |boats: &[Point]| {
        let starts = Vec::from_iter((1..=boats.len()).map(|boat| (0, boat, FULL)));
        physically_heard(boats, "", &starts).contains(&(1, SHORE))
    };
    assert!(is_heard(&[[-1.0, 0.0]]) && !is_heard(&[[-1.01, 0.0]]));
    // At the edge of the range it bears 1 / 2.5 - 0.07, which is one sender at 1.319 or two at 1.569.
    assert!(!is_heard(&[[-1.0, 0.0], [1.31, 0.0]]) && is_heard(&[[-1.0, 0.0], [1.33, 0.0]]));
    assert!(!is_heard(&[[-1.0, 0.0], [1.56, 0.0], [0.0, 1.56]]));
    assert!(is_heard(&[[-1.0, 0.0], [1.58, 0.0], [0.0, 1.58]]));
    assert!(is_heard(&[[-0.5, 0.0], [0.64, 0.0]]) && !is_heard(&[[-0.5, 0.0], [0.62, 0.0]]));
}

#[test]
fn a_near_physical_sender_survives_a_far_one_whichever_starts_first() {
    let boats = [[-0.3, 0.0], [0.9, 0.0]];
    assert_eq!(physically_heard(&boats, "", &[(0, 1, FULL), (3000, 2, FULL)]), [(1, SHORE)]);
    assert_eq!(physically_heard(&boats, "", &[(0, 2, FULL), (3000, 1, 10)]), [(1, SHORE)]);
    // Senders that do not overlap each other do not add up.
    let (boats, starts) =
        ([[-1.0, 0.0], [1.4, 0.0], [0.0, 1.4]], [(0, 1, FULL), (1000, 2, 10), (3000, 3, 10)]);
    assert_eq!(physically_heard(&boats, "", &starts), [(1, SHORE)]);
}

#[test]
fn a_physical_station_loses_a_frame_during_which_it_sends() {
    for starts in [[(0, 1, FULL), (3000, SHORE, 10)], [(0, SHORE, 10), (100, 1, FULL)]] {
        assert_eq!(physically_heard(&[[0.1, 0.0]], "sense = 0.0", &starts), []);
    }
}

#[test]
fn a_physical_backoff_pauses_while_the_summed_power_is_too_high() {
    // Each of the first two alone is too far off for shore to sense. Only the last is in range of it.
    let shore_ends = |senders: &[(Micros, Station)]| {
        let settings = format!("{IDEAL}\n{PHYSICAL}\nwindow = 1");
        let mut radio = radio(&[[-1.15, 0.0], [1.15, 0.0], [0.0, 0.1]], &settings);
        for &(at, from) in senders.iter().chain(&[(2000, SHORE)]) {
            run(&mut radio, at);
            radio.send(from, None, FULL, ());
        }
        run(&mut radio, SECOND).iter().find(|&&(_, from, _)| from == SHORE).unwrap().0
    };
    assert_eq!(shore_ends(&[(0, 1)]), 2000 + AIRTIME);
    assert_eq!(shore_ends(&[(0, 1), (1000, 2)]), 2 * AIRTIME);
}

#[test]
fn equally_near_physical_senders_share_the_channel_as_on_the_disc() {
    for (senders, ns3) in [(1, 1758.0), (5, 1607.0), (30, 692.0)] {
        let ours = kbits_at_shore(&vec![[0.1, 0.0]; senders], &format!("{NS3}\n{PHYSICAL}"));
        assert!((ours / ns3 - 1.0).abs() < 0.03, "{senders} senders: {ours}");
    }
}

#[test]
fn physical_power_follows_moves_and_cuts() {
    let mut radio = radio(&[[-0.9, 0.0], [0.9, 0.0]], &format!("{IDEAL}\n{PHYSICAL}"));
    let heard_at = |radio: &mut TestRadio, second| {
        run(radio, second * SECOND);
        [1, 2].into_iter().for_each(|boat| radio.send(boat, None, FULL, ()));
        run(radio, (second + 1) * SECOND).len()
    };
    assert_eq!(heard_at(&mut radio, 0), 0);
    radio.medium().cut(&[2]);
    assert_eq!(heard_at(&mut radio, 1), 1);
    radio.medium().heal(&[2]);
    assert_eq!(heard_at(&mut radio, 2), 0);
    radio.medium().sail(&[2], [1.0, 0.0], SECOND);
    assert_eq!(heard_at(&mut radio, 5), 1);
}

#[test]
fn shadowing_is_fixed_for_each_pair_and_within_its_bounds() {
    // A lone sender at the edge has 7.57 dB to spare, so plus or minus 15 dB silences a quarter of the pairs.
    let ring = Vec::from_iter((0..400).map(|step| f64::from(step).sin_cos().into()));
    let hearers = |shadowing| physically_heard(&ring, shadowing, &[(0, SHORE, FULL)]);
    assert_eq!(hearers("shadowing = 7.5").len(), 400);
    let outward = hearers("shadowing = 15.0");
    assert!(outward.len().abs_diff(301) < 30, "{}", outward.len());
    let starts = Vec::from_iter((1..=400).map(|boat| (boat as Micros * 1000, boat, 10)));
    let inward = physically_heard(&ring, "shadowing = 15.0", &starts);
    assert!(inward.into_iter().filter(|&(_, to)| to == SHORE).map(|(from, to)| (to, from)).eq(outward));
}

#[test]
fn a_station_on_the_channel_is_deaf_while_it_sends() {
    let mut radio = radio(&[[0.5, 0.0]], &format!("{IDEAL}\nwindow = 1"));
    radio.send(0, None, FULL, ());
    radio.send(1, None, FULL, ());
    assert_eq!(run(&mut radio, SECOND), []);
}

#[test]
fn long_frames_and_those_beyond_the_queue_are_dropped() {
    let mut radio = links(1);
    radio.send(1, Some(SHORE), FULL + 1, ());
    assert_eq!(run(&mut radio, 0), []);
    (0..100).for_each(|_| radio.send(1, Some(SHORE), FULL, ()));
    assert_eq!(run(&mut radio, SECOND).len(), 1 + 64);
}

#[test]
fn a_link_carries_one_frame_at_a_time_in_either_direction() {
    let mut radio = links(2);
    radio.send(1, Some(2), FULL, ());
    radio.send(2, Some(1), FULL, ());
    assert_eq!(run(&mut radio, SECOND), [(AIRTIME, 1, 2), (2 * AIRTIME, 2, 1)]);
}

#[test]
fn a_boat_on_links_sends_and_receives_at_once() {
    let mut radio = links(2);
    radio.send(0, Some(1), FULL, ());
    radio.send(1, Some(2), FULL, ());
    assert_eq!(run(&mut radio, SECOND), [(AIRTIME, 0, 1), (AIRTIME, 1, 2)]);
}

#[test]
fn a_sender_starts_its_oldest_frame_that_can_go() {
    let mut radio = links(3);
    radio.send(0, Some(1), FULL, ());
    radio.send(2, Some(1), FULL, ());
    radio.send(2, Some(3), FULL, ());
    assert_eq!(run(&mut radio, SECOND), [(AIRTIME, 0, 1), (AIRTIME, 2, 3), (2 * AIRTIME, 2, 1)]);
}

#[test]
fn senders_on_links_share_a_receiver_fairly() {
    let received = saturate(&mut links(2), &[1, 2], MINUTE);
    assert!(received.len().abs_diff((MINUTE / AIRTIME) as usize) <= 1);
    let share = received.iter().filter(|&&(_, from, _)| from == 1).count() as f64 / received.len() as f64;
    assert!((share - 0.5).abs() < 0.03, "{share}");
}

#[test]
fn a_broadcast_on_links_is_one_frame_for_each_neighbour() {
    let mut radio = links(3);
    radio.medium().set_counting(true);
    radio.send(SHORE, None, FULL, ());
    let times: Vec<_> = run(&mut radio, SECOND).iter().map(|&(at, ..)| at).collect();
    assert_eq!(times, [AIRTIME, 2 * AIRTIME, 3 * AIRTIME]);
    assert_eq!(radio.medium().air_use(1500).copies_sent_per_boat, 1.0);
}

#[test]
fn the_air_count_includes_headers_and_lost_frames_and_only_runs_when_told() {
    let mut radio = radio(&[[0.5, 0.0], [0.0, 0.5]], "loss = 1.0");
    radio.send(SHORE, None, FULL, ());
    run(&mut radio, SECOND);
    radio.medium().set_counting(true);
    radio.send(SHORE, None, FULL, ());
    radio.send(1, None, 472, ());
    run(&mut radio, 2 * SECOND);
    let air = radio.medium().air_use(1000);
    assert_eq!((air.copies_per_link, air.busiest_link), (1.0, 1.5));
    assert_eq!((air.copies_sent_per_boat, air.control_share), (1.0, 0.25));
}

#[test]
fn frames_arrive_between_latency_and_latency_plus_jitter_and_overtake() {
    let received = saturate(&mut radio(&[[0.5, 0.0]], "kind = 'links'\nloss = 0.0"), &[1], 10 * SECOND);
    let delays = received.iter().zip(1..).map(|(&(at, ..), frame)| at - frame * AIRTIME);
    assert!(delays.into_iter().all(|delay| (20 * MILLISECOND..=30 * MILLISECOND).contains(&delay)));
    assert!(!received.is_sorted());
}

#[test]
fn fades_keep_the_mean_loss_and_last_as_long_as_they_are_told() {
    let mut radio = radio(&[[0.5, 0.0]], "kind = 'links'\njitter = '0s'\nloss_burst = '200ms'");
    let received = saturate(&mut radio, &[1], HOUR);
    let loss = 1.0 - received.len() as f64 / (HOUR / AIRTIME) as f64;
    let gaps = received.windows(2).map(|pair| pair[1].0 - pair[0].0 - AIRTIME).filter(|&gap| gap > 0);
    let mean_fade = gaps.clone().sum::<Micros>() / gaps.count() as Micros;
    assert!((loss - 0.2).abs() < 0.02, "{loss}");
    assert!(mean_fade.abs_diff(200 * MILLISECOND) < 20 * MILLISECOND, "{mean_fade}");
}

#[test]
fn each_link_has_its_own_loss_and_keeps_it_when_the_mean_changes() {
    let losses = |mean| {
        let mut radio = radio(&[[0.5, 0.0]; 20], "loss_spread = 0.1");
        radio.medium().set_loss(&Vec::from_iter(1..=20), mean);
        let mut losses = [1.0; 20];
        for frame in 1..=20_000 {
            radio.send(SHORE, None, FULL, ());
            run(&mut radio, frame * 2 * AIRTIME).iter().for_each(|&(.., to)| losses[to - 1] -= 1.0 / 20e3);
        }
        losses
    };
    let (calm, rough) = (losses(0.2), losses(0.5));
    assert!(calm.iter().all(|loss| (0.09..0.31).contains(loss)));
    assert!(calm.iter().any(|&loss| loss < 0.15) && calm.iter().any(|&loss| loss > 0.25));
    assert!(calm.iter().zip(rough).all(|(calm, rough): (&f64, f64)| (rough - calm - 0.3).abs() < 0.02));
}

#[test]
fn corrupt_frames_differ_from_what_was_sent() {
    let (mut radio, mut corrupted) = (radio(&[[0.5, 0.0]], "loss = 0.0\ncorrupt = 0.25"), 0);
    for frame in 1..=4000 {
        radio.send(1, None, FULL, ());
        radio.run(frame * 2 * AIRTIME, |arrival| {
            corrupted +=
                arrival.corrupted.iter().filter(|(_, flips)| flips.apply(&[0; FULL]) != [0; FULL]).count();
        });
    }
    assert!(corrupted.abs_diff(1000) < 100, "{corrupted}");
}

#[test]
fn cuts_add_up_and_heal_one_boat_at_a_time() {
    let mut radio = links(4);
    let medium = radio.medium();
    medium.cut(&[1, 2, 3]);
    medium.cut(&[3, 4]);
    assert_eq!([0, 1, 3, 4].map(|station| medium.neighbours(station)), [&[][..], &[2], &[], &[]]);
    medium.heal(&[1]);
    assert_eq!([0, 2].map(|station| medium.neighbours(station)), [&[1][..], &[]]);
}

#[test]
fn a_sailing_boat_comes_into_range_on_time_and_stops_where_it_was_sent() {
    let mut radio = radio(&[[3.0, 0.0]], "");
    radio.medium().sail(&[1], [-3.9, 0.0], 39 * SECOND);
    let in_range = [19_800, 20_200, 100_000].map(|at| {
        run(&mut radio, at * MILLISECOND);
        radio.medium().neighbours(SHORE) == [1]
    });
    assert_eq!(in_range, [false, true, true]);
}

#[test]
fn drifting_boats_stay_within_half_a_range_of_their_positions() {
    let mut radio: TestRadio =
        Radio::new(&common::scenario(&[[0.49, 0.0], [1.0, 0.0], [1.51, 0.0]], "drift = 60.0"));
    let mut minutes_in_range = [0; 4];
    for minute in 0..600 {
        run(&mut radio, minute * MINUTE);
        radio.medium().neighbours(SHORE).iter().for_each(|&boat| minutes_in_range[boat] += 1);
    }
    assert!(matches!(minutes_in_range, [_, 600, 100..500, 0]), "{minutes_in_range:?}");
}
