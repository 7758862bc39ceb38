//! Tells steady traffic from ARP, NTP and the like, by the counters of the host's interface.
//!
//! It goes mainly by what the host sends. Every frame on the air is sent by some host, and what a host receives includes
//! all of its neighbours' ARP and other broadcasts.

use std::time::Duration;

use driftnet_base::{MAX_DATAGRAM, Radio, Recent, Time};

use super::timers;

/// IPv4 and UDP headers.
const HEADERS: u64 = 28;
/// A minute of samples.
const SAMPLES_KEPT: usize = 60;
/// Traffic is steady if each of this many stretches in a row has some, and they hold so many frames together. That is
/// nearly a frame a second for half a minute. NTP's first burst is over in half of that time.
const STRETCHES: usize = 6;
const FRAMES: u64 = 24;
/// In a crowd each host may send far less than that. It is enough that most of twice as many stretches have some, if the
/// crowd would take this much of the air by sending as this host does.
const MOST_STRETCHES: usize = 9;
const CROWDS_LOAD: f64 = 0.01;
/// What a host only receives counts if it takes this much of the air, which is far more than a crowd's ARP.
const RECEIVED_LOAD: f64 = 0.02;
/// The air that a frame takes with its retries and acknowledgements, for each try's worth, at a loss of a fifth.
const WITH_RETRIES: f64 = 1.5;
/// A relay sends what it has just received, so the two counts of each sample hardly differ. For frames that come by
/// chance, the square of the difference is on average their sum. A relay's is under this part of that.
const RELAYS_MISMATCH: f64 = 0.2;
/// Heartbeats both ways match too, but they are few, and as many in each sample. Their variance is under this part of
/// their mean, and they take fewer frames a second than this.
const HEARTBEATS_VARIANCE: f64 = 0.3;
const HEARTBEATS_RATE: f64 = 5.5;
/// Traffic may be beginning if so many samples in a row have some. NTP's first requests are two seconds apart, and a
/// stray frame may fall between two of them.
const FIRST_SAMPLES: usize = 4;

/// What a network interface has carried since any fixed moment, less Driftnet's own frames. Bytes are counted from the
/// IP header on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InterfaceCounters {
    pub frames_sent: u64,
    pub bytes_sent: u64,
    pub frames_received: u64,
    pub bytes_received: u64,
    /// The packets that the host has forwarded, between any of its interfaces, if that is known.
    pub frames_forwarded: Option<u64>,
}

/// What a station has lately heard of Driftnet. Any of those frames that its socket misses pass for other traffic.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Hearing {
    /// It may be behind a firewall, and miss them all.
    Nothing,
    Talk,
    /// A busy computer may drop some of those.
    Symbols,
}

#[derive(Default)]
pub(super) struct Sensor {
    last: Option<(Time, InterfaceCounters)>,
    samples: Recent<Sample, SAMPLES_KEPT>,
}

/// What the host's own traffic is like.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Reading {
    /// The shares of the air that it takes.
    pub sent: f64,
    pub received: f64,
    /// The mean bytes in its frames, without the IP and UDP headers.
    pub length: usize,
    pub is_steady: bool,
    /// The host has sent in each of the last few seconds, which is too little to tell.
    pub may_be_steady: bool,
    pub is_relayed: bool,
}

struct Sample {
    began: Time,
    ended: Time,
    sent: Amount,
    received: Amount,
    forwarded: Option<u64>,
    hearing: Hearing,
}

#[derive(Clone, Copy, Default)]
struct Amount {
    frames: u64,
    bytes: u64,
}

impl Amount {
    fn less(self, other: Self) -> Self {
        Self {
            frames: self.frames.saturating_sub(other.frames),
            bytes: self.bytes.saturating_sub(other.bytes),
        }
    }

    fn and(self, other: Self) -> Self {
        Self {
            frames: self.frames.saturating_add(other.frames),
            bytes: self.bytes.saturating_add(other.bytes),
        }
    }

    fn length(self) -> usize {
        let length = self.bytes.checked_div(self.frames).unwrap_or(0).saturating_sub(HEADERS);
        length.min(MAX_DATAGRAM as u64) as usize
    }

    fn airtime(self, radio: &Radio) -> f64 {
        radio.bare_airtime(self.length()).as_secs_f64() * self.frames as f64 * WITH_RETRIES
    }
}

impl InterfaceCounters {
    fn sent(&self) -> Amount {
        Amount { frames: self.frames_sent, bytes: self.bytes_sent }
    }

    fn received(&self) -> Amount {
        Amount { frames: self.frames_received, bytes: self.bytes_received }
    }
}

impl Sensor {
    /// Counters that have gone back, as when an interface is made anew, give one empty sample.
    pub fn sample(&mut self, now: Time, counters: InterfaceCounters, hearing: Hearing) {
        let (began, last) = *self.last.get_or_insert((now, counters));
        if now - began >= timers::MIN_SAMPLE {
            let (sent, received) =
                (counters.sent().less(last.sent()), counters.received().less(last.received()));
            let forwarded = counters.frames_forwarded.zip(last.frames_forwarded);
            let forwarded = forwarded.map(|(total, before)| total.saturating_sub(before));
            self.samples.push(Sample { began, ended: now, sent, received, forwarded, hearing });
            self.last = Some((now, counters));
        }
    }

    /// The last minute, among so many neighbours. `was_steady` is from the last reading.
    pub fn read(&self, now: Time, radio: &Radio, crowd: usize, was_steady: bool) -> Reading {
        let stretch_of = |sample: &Sample| (now - sample.ended).div_duration_f64(timers::STRETCH) as usize;
        let samples = Vec::from_iter(self.samples.iter().filter(|it| stretch_of(it) < 2 * STRETCHES));
        let (mut frames, mut received) = ([0.0; 2 * STRETCHES], [0.0; 2 * STRETCHES]);
        let (mut all_sent, mut all_received) = (Amount::default(), Amount::default());
        for sample in &samples {
            frames[stretch_of(sample)] += sample.sent.frames as f64;
            all_sent = all_sent.and(sample.sent);
            if sample.hearing == Hearing::Talk || sample.hearing == Hearing::Symbols && was_steady {
                received[stretch_of(sample)] += sample.received.airtime(radio);
                all_received = all_received.and(sample.received);
            }
        }
        let span = samples.iter().map(|it| it.ended - it.began).sum::<Duration>().max(timers::STRETCH);
        let sent = samples.iter().map(|it| it.sent.airtime(radio)).sum::<f64>() / span.as_secs_f64();
        let recent = &frames[..STRETCHES];
        let sends_often = !recent.contains(&0.0) && recent.iter().sum::<f64>() >= FRAMES as f64;
        let is_one_of_a_crowd = frames.iter().filter(|&&it| it > 0.0).count() >= MOST_STRETCHES
            && sent * crowd as f64 >= CROWDS_LOAD;
        let receives_much =
            received[..STRETCHES].iter().all(|it| it / timers::STRETCH.as_secs_f64() >= RECEIVED_LOAD);
        let newest = samples.first_chunk::<FIRST_SAMPLES>();
        Reading {
            sent,
            received: received.iter().sum::<f64>() / span.as_secs_f64(),
            length: all_sent.length().max(if receives_much { all_received.length() } else { 0 }),
            is_steady: sends_often || is_one_of_a_crowd || receives_much,
            may_be_steady: newest.is_some_and(|newest| newest.iter().all(|it| it.sent.frames > 0)),
            is_relayed: sends_often && sends_what_it_receives(&samples) && !are_heartbeats(&samples, span),
        }
    }
}

fn sends_what_it_receives(samples: &[&Sample]) -> bool {
    let counts = || samples.iter().map(|it| (it.sent.frames as f64, it.received.frames as f64));
    let mismatch: f64 = counts().map(|(sent, received)| (sent - received).powi(2)).sum();
    mismatch < RELAYS_MISMATCH * counts().map(|(sent, received)| sent + received).sum::<f64>()
}

/// Whether the host sends a few regular frames, which are known to be its own.
fn are_heartbeats(samples: &[&Sample], span: Duration) -> bool {
    let counts = || samples.iter().map(|it| it.sent.frames as f64);
    let sent: f64 = counts().sum();
    let squares: f64 = counts().map(|count| (count - sent / samples.len() as f64).powi(2)).sum();
    let forwarded: Option<f64> = samples.iter().map(|it| it.forwarded.map(|count| count as f64)).sum();
    squares < HEARTBEATS_VARIANCE * sent
        && sent < HEARTBEATS_RATE * span.as_secs_f64()
        && forwarded.is_some_and(|forwarded| forwarded < sent / 2.0)
}

#[cfg(test)]
mod tests {
    use driftnet_base::{RadioKind, Rng, seconds};

    use super::*;

    const RADIO: Radio = Radio { kind: RadioKind::Channel, bits_per_second: 2_000_000, share: 1.0 };

    /// The reading after each of 300 seconds, in which a host that forwards nothing sends and receives so many frames.
    fn readings(crowd: usize, hearing: Hearing, frames: impl FnMut(u64) -> [u64; 2]) -> Vec<Reading> {
        forwarding(Some(0), crowd, hearing, frames)
    }

    /// The same for a host that forwards so many packets a second. It sends frames of 100 bytes, and receives ones of 300.
    fn forwarding(
        forwarded: Option<u64>,
        crowd: usize,
        hearing: Hearing,
        mut frames: impl FnMut(u64) -> [u64; 2],
    ) -> Vec<Reading> {
        let (mut sensor, mut sent, mut received) = (Sensor::default(), 0, 0);
        let read = |second| {
            let (now, [more_sent, more_received]) = (Time(0) + seconds(second), frames(second));
            (sent, received) = (sent + more_sent, received + more_received);
            let counters = InterfaceCounters {
                frames_sent: sent,
                bytes_sent: 100 * sent,
                frames_received: received,
                bytes_received: 300 * received,
                frames_forwarded: forwarded.map(|it| it * second),
            };
            sensor.sample(now, counters, hearing);
            sensor.read(now, &RADIO, crowd, false)
        };
        (0..300).map(read).collect()
    }

    fn steady_at(crowd: usize, frames: impl FnMut(u64) -> [u64; 2]) -> Option<usize> {
        readings(crowd, Hearing::Talk, frames).iter().position(|it| it.is_steady)
    }

    #[test]
    fn a_heartbeat_is_noticed_within_half_a_minute_and_forgotten_when_it_stops() {
        let heartbeat = |second| [u64::from(second < 100), 0];
        assert_eq!(steady_at(1, heartbeat), Some(26));
        assert!(!readings(1, Hearing::Talk, heartbeat)[110].is_steady);
    }

    #[test]
    fn ntp_and_a_crowds_arp_are_not_traffic() {
        let ntp =
            |second: u64| 4 * u64::from(second < 16 && second.is_multiple_of(2) || second.is_multiple_of(64));
        assert_eq!(
            steady_at(300, |second| [ntp(second) + u64::from(second.is_multiple_of(45)), ntp(second) + 5]),
            None
        );
    }

    #[test]
    fn a_thin_trickle_counts_only_in_a_crowd() {
        let trickle = |second: u64| [u64::from(second % 5 == 1), 0];
        assert_eq!([steady_at(10, trickle), steady_at(100, trickle)], [None, Some(41)]);
    }

    #[test]
    fn a_stream_that_is_only_received_counts_unless_it_may_be_symbols_that_the_socket_missed() {
        let is_steady = |hearing| readings(1, hearing, |_| [0, 30])[60].is_steady;
        assert_eq!([Hearing::Talk, Hearing::Symbols, Hearing::Nothing].map(is_steady), [true, false, false]);
    }

    #[test]
    fn what_a_deaf_host_receives_adds_nothing_to_its_own_heartbeat() {
        let reading = readings(1, Hearing::Nothing, |_| [1, 160])[60];
        assert_eq!((reading.is_steady, reading.received, reading.length), (true, 0.0, 72));
    }

    #[test]
    fn received_frames_set_the_length_only_if_they_are_many() {
        let length = |received| readings(1, Hearing::Talk, |_| [1, received])[60].length;
        assert_eq!([3, 30].map(length), [72, 272]);
    }

    #[test]
    fn a_heartbeat_is_suspected_within_seconds_and_ntp_is_not() {
        let suspected_at = |every: u64| {
            let sends = |second: u64| [u64::from(second.is_multiple_of(every) || second == 5), 0];
            readings(1, Hearing::Talk, sends).iter().position(|it| it.may_be_steady)
        };
        assert_eq!([1, 2].map(suspected_at), [Some(4), None]);
    }

    #[test]
    fn heartbeats_both_ways_are_not_relayed_unless_the_host_may_be_forwarding_them() {
        let is_relayed =
            |forwarded, rate| forwarding(forwarded, 1, Hearing::Talk, |_| [rate; 2])[60].is_relayed;
        assert!(!is_relayed(Some(0), 1) && !is_relayed(Some(0), 4));
        assert!(is_relayed(Some(1), 1) && is_relayed(None, 1) && is_relayed(Some(0), 10));
    }

    #[test]
    fn a_relay_is_told_from_a_host_that_sends_and_receives_by_chance() {
        let mut rng = Rng::with_seed(1);
        let mut by_chance = || (0..100).filter(|_| rng.u8(..100) < 3).count() as u64;
        assert!(readings(1, Hearing::Talk, |_| [by_chance(), by_chance()]).iter().all(|it| !it.is_relayed));
        assert!(readings(1, Hearing::Talk, |_| [by_chance(); 2])[60].is_relayed);
    }

    #[test]
    fn counters_that_go_back_or_leap_do_no_harm() {
        let mut sensor = Sensor::default();
        for (second, count) in (0..).zip([5000, 0, u64::MAX, 0]) {
            let counters = InterfaceCounters { frames_sent: count, bytes_sent: count, ..Default::default() };
            sensor.sample(Time(0) + seconds(second), counters, Hearing::Talk);
        }
        assert!(!sensor.read(Time(0) + seconds(3), &RADIO, 100, false).is_steady);
    }
}
