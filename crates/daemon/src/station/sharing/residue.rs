//! Finds other traffic in one direction of an interface, as what is left of its totals once Driftnet's frames are taken off.
//!
//! The two do not match. A frame counts as Driftnet's when the socket takes it, and on the interface only when it leaves the
//! queue, if the kernel does not drop it. But nearly all such frames are symbols, or halves of them, which have one length, and any
//! others in the queue are the latest. So each reading is explained as some of those missing, and the least other traffic that makes
//! both the frames and the bytes add up.

use std::ops::{Add, RangeInclusive, Sub};

use driftnet_node::wire::MAX_DATAGRAM;
use driftnet_release::{Half, XorSet};

const LINK_HEADER: i64 = 14;
/// IPv4 and UDP.
const HEADERS: i64 = 28;
const UDP_HEADER: usize = 8;
const IP_HEADER: usize = 20;
/// No IP packet that says anything is as short as ARP's.
const ARP: i64 = 28;
/// A bare TCP acknowledgement is this much longer. In a reading that has ARP too, that bounds the frames that are not ARP.
const LEAST_BEYOND_ARP: u64 = 12;
/// The most short datagrams of Driftnet's that are looked for in the queue.
const TALK_KEPT: usize = 8;
/// A symbol has a byte more for each chunk that is XORed into it.
const SHORTEST_SYMBOL: usize = MAX_DATAGRAM - XorSet::MAX;
const HALVES: RangeInclusive<usize> = Half::DATAGRAM - XorSet::MAX..=Half::DATAGRAM;
/// What is still missing after this many readings has been dropped, and is no longer waited for.
const FORGIVEN_AFTER: u32 = 30;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Amount {
    pub frames: u64,
    pub bytes: u64,
}

impl Amount {
    /// The frames that a datagram of this `len` becomes, if the interface's `mtu` is known.
    fn of_datagram(len: usize, mtu: Option<usize>) -> Self {
        let carried = len + UDP_HEADER;
        let room = mtu.map(|mtu| mtu.saturating_sub(IP_HEADER)).filter(|&room| room < carried);
        // IP cuts at multiples of eight bytes, and the last fragment may fill its frame.
        let frames = room.map_or(1, |room| 1 + (carried - room).div_ceil((room / 8).max(1) * 8));
        // Every frame is taken to have a UDP header, which only the first has.
        Self { frames: frames as u64, bytes: carried.saturating_sub(frames * UDP_HEADER) as u64 }
    }

    fn add(&mut self, more: Self) {
        (self.frames, self.bytes) = (self.frames + more.frames, self.bytes + more.bytes);
    }

    fn with_headers(self) -> Balance {
        Balance { frames: self.frames as i64, bytes: self.bytes as i64 + self.frames as i64 * HEADERS }
    }

    /// What has been added to an `earlier` total, with `headers` more bytes for each frame.
    fn since(self, earlier: Self, headers: i64) -> Option<Balance> {
        let frames = self.frames.checked_sub(earlier.frames)? as i64;
        Some(Balance { frames, bytes: self.bytes.checked_sub(earlier.bytes)? as i64 + frames * headers })
    }
}

/// Frames, and their bytes from the IP header on. Either may be negative.
#[derive(Clone, Copy, Default, PartialEq)]
struct Balance {
    frames: i64,
    bytes: i64,
}

impl Balance {
    fn times(self, count: i64) -> Self {
        Self { frames: self.frames * count, bytes: self.bytes * count }
    }

    fn beyond_arp(self) -> i64 {
        self.bytes - self.frames * ARP
    }

    /// The fewest `symbol`s that turn this into possible frames, and those frames.
    fn made_up(self, symbol: Self) -> Option<(i64, Self)> {
        let to_fill = |has: i64, each: i64| has.min(0).unsigned_abs().div_ceil(each.max(1) as u64) as i64;
        let count = to_fill(self.frames, symbol.frames).max(to_fill(self.beyond_arp(), symbol.beyond_arp()));
        let other = self + symbol.times(count);
        // Others' frames may be longer than a symbol's, but only a surplus can show that.
        let is_short_enough = other.bytes * symbol.frames <= other.frames * symbol.bytes;
        (is_short_enough || count == 0 && other.frames > 0).then_some((count, other))
    }
}

impl Add for Balance {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { frames: self.frames + other.frames, bytes: self.bytes + other.bytes }
    }
}

impl Sub for Balance {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self + other.times(-1)
    }
}

/// Driftnet's datagrams in one direction, with their UDP payloads.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Datagrams {
    total: Amount,
    last_symbol: Amount,
    /// The latest first.
    last_talk: [Amount; TALK_KEPT],
}

impl Datagrams {
    /// `mtu` is the interface's, if that is known.
    pub fn add(&mut self, len: usize, mtu: Option<usize>) {
        let amount = Amount::of_datagram(len, mtu);
        self.total.add(amount);
        if len >= SHORTEST_SYMBOL || HALVES.contains(&len) {
            self.last_symbol = amount;
        } else {
            self.last_talk.rotate_right(1);
            self.last_talk[0] = amount;
        }
    }

    pub fn take_back(&mut self, len: usize, mtu: Option<usize>) {
        let Amount { frames, bytes } = Amount::of_datagram(len, mtu);
        self.total.frames = self.total.frames.saturating_sub(frames);
        self.total.bytes = self.total.bytes.saturating_sub(bytes);
    }

    /// The queue is taken to hold frames of the busier of the two.
    fn include(&mut self, others: Self) {
        let mut total = self.total;
        total.add(others.total);
        *self = Self { total, ..if others.total.frames > self.total.frames { others } else { *self } };
    }

    fn symbol(self) -> Balance {
        let usual = Amount::of_datagram(MAX_DATAGRAM, None);
        if self.last_symbol.frames == 0 { usual } else { self.last_symbol }.with_headers()
    }

    /// The talk that the queue may hold: none, the last datagram, the last two, and so on.
    fn queued_talk(self) -> impl Iterator<Item = Balance> {
        [Amount::default()].into_iter().chain(self.last_talk).scan(Balance::default(), |sum, talk| {
            *sum = *sum + talk.with_headers();
            Some(*sum)
        })
    }
}

/// What one radio has put on its interface, and taken from it. That leaves out echoes and failures.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct OwnFrames {
    pub interface: Option<String>,
    pub sent: Datagrams,
    pub received: Datagrams,
}

impl OwnFrames {
    /// What all of the station's `radios` have sent and received on one interface, which several may share.
    pub(super) fn on(interface: &str, radios: &[Self]) -> (Datagrams, Datagrams) {
        let (mut sent, mut received) = (Datagrams::default(), Datagrams::default());
        for radio in radios.iter().filter(|it| it.interface.as_deref() == Some(interface)) {
            sent.include(radio.sent);
            received.include(radio.received);
        }
        (sent, received)
    }
}

#[derive(Default)]
pub(super) struct Residue {
    /// The interface's totals and Driftnet's, at the last reading.
    last: Option<(Amount, Amount)>,
    /// The symbols that the interface has not counted, and the fewest that there were since any were forgiven.
    missing: i64,
    least_missing: i64,
    readings: u32,
    /// The talk that is missing, or a whole reading that nothing explains. It is added to the next.
    carried: Balance,
    unexplained_for: u32,
    other: Amount,
}

impl Residue {
    /// `all` has whole frames. Returns other traffic so far, with its bytes from the IP header on.
    pub fn read(&mut self, all: Amount, own: Datagrams) -> Amount {
        // The totals of an interface that was made anew go back.
        if let Some(last) = self.last.replace((all, own.total))
            && let Some((all, ours)) = all.since(last.0, -LINK_HEADER).zip(own.total.since(last.1, HEADERS))
        {
            self.explain(self.carried + all - ours, own);
        }
        self.forgive();
        self.other
    }

    fn explain(&mut self, balance: Balance, own: Datagrams) {
        let if_no_symbol_is_missing = balance - own.symbol().times(self.missing);
        let explanation = |talk| Some((talk, (if_no_symbol_is_missing + talk).made_up(own.symbol())?));
        let best = own.queued_talk().filter_map(explanation).min_by_key(|(_, (_, other))| other.beyond_arp());
        let Some((talk, (missing, other))) = best else {
            (self.carried, self.unexplained_for) = (balance, self.unexplained_for + 1);
            return;
        };
        (self.missing, self.carried, self.unexplained_for) = (missing, talk.times(-1), 0);
        let beyond_arp = other.beyond_arp() as u64;
        let frames = (other.frames as u64).min(beyond_arp.div_ceil(LEAST_BEYOND_ARP));
        self.other.add(Amount { frames, bytes: beyond_arp + frames * ARP as u64 });
    }

    fn forgive(&mut self) {
        if self.unexplained_for == FORGIVEN_AFTER {
            (self.carried, self.unexplained_for) = (Balance::default(), 0);
        }
        self.least_missing = self.least_missing.min(self.missing);
        self.readings = (self.readings + 1) % FORGIVEN_AFTER;
        if self.readings == 0 {
            self.missing -= self.least_missing;
            self.least_missing = self.missing;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Amount {
        fn add_frame(&mut self, bytes: usize) {
            self.add(Self { frames: 1, bytes: bytes as u64 });
        }
    }

    #[derive(Default)]
    struct Interface {
        all: Amount,
        own: Datagrams,
        residue: Residue,
    }

    impl Interface {
        fn new() -> Self {
            let mut interface = Self::default();
            interface.residue.read(interface.all, interface.own);
            interface
        }

        /// A second in which the socket takes so many symbols, the interface sends so many, and also these other frames.
        fn second(&mut self, taken: u64, sent: u64, others: &[usize]) -> Amount {
            (0..taken).for_each(|_| self.own.add(1472, None));
            (0..sent).for_each(|_| self.all.add_frame(1514));
            others.iter().for_each(|&bytes| self.all.add_frame(bytes));
            self.residue.read(self.all, self.own)
        }
    }

    #[test]
    fn a_heartbeat_counts_beside_symbols_and_arp_does_not() {
        let mut interface = Interface::new();
        assert_eq!(interface.second(160, 160, &[42, 42, 42]), Amount::default());
        assert_eq!(interface.second(160, 160, &[63, 63]), Amount { frames: 2, bytes: 98 });
    }

    #[test]
    fn the_fragments_of_a_symbol_are_no_traffic() {
        let cuts = [(1500, &[1514][..]), (1499, &[1506, 42]), (1400, &[1410, 138]), (576, &[586, 586, 410])];
        for (mtu, fragments) in cuts {
            let mut interface = Interface::new();
            interface.second(0, 0, &[]);
            interface.own.add(1472, Some(mtu));
            fragments.iter().for_each(|&bytes| interface.all.add_frame(bytes));
            interface.all.add_frame(63);
            assert_eq!(interface.second(0, 0, &[]), Amount { frames: 1, bytes: 49 }, "{mtu}");
        }
    }

    #[test]
    fn every_radio_on_an_interface_counts_as_its_own_and_no_other_does() {
        let amount =
            |frames| Datagrams { total: Amount { frames, bytes: 100 * frames }, ..Datagrams::default() };
        let radio = |interface: Option<&str>, frames| OwnFrames {
            interface: interface.map(String::from),
            sent: amount(frames),
            received: amount(10 * frames),
        };
        let radios =
            [radio(Some("wlan0"), 1), radio(Some("wlan1"), 2), radio(Some("wlan0"), 4), radio(None, 8)];
        assert_eq!(OwnFrames::on("wlan0", &radios), (amount(5), amount(50)));
    }

    #[test]
    fn a_queue_that_swings_is_no_traffic() {
        let mut interface = Interface::new();
        for (taken, sent) in [(160, 140), (160, 175), (100, 105)].repeat(50) {
            assert_eq!(interface.second(taken, sent, &[]), Amount::default());
        }
    }

    #[test]
    fn arp_is_no_traffic_beside_a_queue_that_swings_or_drops() {
        let mut interface = Interface::new();
        for (taken, sent) in [(160, 140), (160, 175), (100, 105), (160, 158)].repeat(50) {
            assert_eq!(interface.second(taken, sent, &[42; 5]), Amount::default());
        }
    }

    #[test]
    fn every_heartbeat_counts_while_the_kernel_keeps_dropping_symbols() {
        let mut interface = Interface::new();
        for (second, sent) in (1..).zip([158, 159, 140, 175].repeat(30)) {
            assert_eq!(interface.second(160, sent, &[63]), Amount { frames: second, bytes: 49 * second });
        }
    }

    #[test]
    fn halves_that_wait_or_are_dropped_are_no_traffic_and_hide_none() {
        let mut interface = Interface::new();
        interface.second(160, 160, &[]);
        for (second, sent) in (1..).zip([158, 159, 140, 175].repeat(30)) {
            (0..160).for_each(|_| interface.own.add(750, None));
            (0..sent).for_each(|_| interface.all.add_frame(792));
            assert_eq!(interface.second(0, 0, &[63]), Amount { frames: second, bytes: 49 * second });
        }
    }

    #[test]
    fn talk_that_waits_in_the_queue_is_no_traffic_and_talk_that_is_dropped_hides_little() {
        let mut interface = Interface::new();
        interface.second(0, 0, &[]);
        for (taken, sent) in [(160, 140), (100, 120)].repeat(20) {
            interface.own.add(300, None);
            assert_eq!(interface.second(taken, sent, &[42; 5]), Amount::default());
            interface.all.add_frame(342);
            assert_eq!(interface.second(taken, sent, &[42; 5]), Amount::default());
        }
        let with_a_drop = |second| {
            interface.own.add(300, None);
            interface
                .all
                .add(Amount { frames: u64::from(second % 10 > 0), bytes: 342 * u64::from(second % 10 > 0) });
            interface.second(160, 158, &[63]).frames
        };
        assert!((0..100).map(with_a_drop).last() >= Some(85));
    }

    #[test]
    fn frames_as_long_as_a_symbol_count_and_so_do_longer_ones() {
        let mut interface = Interface::new();
        assert_eq!(interface.second(160, 160, &[1514; 3]), Amount { frames: 3, bytes: 4500 });
        assert_eq!(interface.second(160, 160, &[9014]), Amount { frames: 4, bytes: 13_500 });
    }

    #[test]
    fn frames_that_the_kernel_dropped_hide_no_traffic_for_long() {
        let mut interface = Interface::new();
        interface.second(5000, 0, &[]);
        let frames = (0..100).map(|_| interface.second(0, 0, &[63]).frames).last();
        assert!(frames >= Some(40), "{frames:?}");
    }

    #[test]
    fn an_interface_that_is_made_anew_counts_on() {
        let mut interface = Interface::new();
        interface.second(160, 160, &[63]);
        interface.all = Amount::default();
        interface.second(0, 0, &[]);
        assert_eq!(interface.second(10, 10, &[63]).frames, 2);
    }
}
