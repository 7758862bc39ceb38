//! Finds other traffic in one direction of an interface, as what is left of its totals once Driftnet's frames are taken off.
//!
//! The two are not counted at the same moment: a frame counts as Driftnet's when the socket takes it, and on the interface
//! when it leaves the queue. So a shortfall is carried over as a debt, or each swing of the queue would pass for traffic.

use driftnet_node::wire::MAX_DATAGRAM;

const LINK_HEADER: i64 = 14;
/// IPv4 and UDP.
const HEADERS: i64 = 28;
const UDP_HEADER: usize = 8;
const IP_HEADER: usize = 20;
/// No IP packet that says anything is as short as ARP's.
const ARP: i64 = 28;
/// A debt that lasts through this many readings is for frames that the kernel dropped, and would hide as many real ones.
const FORGIVEN_AFTER: u32 = 30;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Amount {
    pub frames: u64,
    pub bytes: u64,
}

impl Amount {
    /// The frames that a datagram of this `len` becomes, if the interface's `mtu` is known.
    pub fn of_datagram(len: usize, mtu: Option<usize>) -> Self {
        let carried = len + UDP_HEADER;
        let room = mtu.map(|mtu| mtu.saturating_sub(IP_HEADER)).filter(|&room| room < carried);
        // IP cuts at multiples of eight bytes, and the last fragment may fill its frame.
        let frames = room.map_or(1, |room| 1 + (carried - room).div_ceil((room / 8).max(1) * 8));
        // Every frame is taken to have a UDP header, which only the first has.
        Self { frames: frames as u64, bytes: carried.saturating_sub(frames * UDP_HEADER) as u64 }
    }

    pub fn add(&mut self, more: Self) {
        (self.frames, self.bytes) = (self.frames + more.frames, self.bytes + more.bytes);
    }

    pub fn take_back(&mut self, part: Self) {
        self.frames = self.frames.saturating_sub(part.frames);
        self.bytes = self.bytes.saturating_sub(part.bytes);
    }

    fn since(self, earlier: Self) -> Option<(i64, i64)> {
        Some((self.frames.checked_sub(earlier.frames)? as i64, self.bytes.checked_sub(earlier.bytes)? as i64))
    }
}

/// What one radio has put on its interface, and taken from it. That leaves out echoes and failures.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct OwnFrames {
    pub interface: Option<String>,
    pub sent: Amount,
    pub received: Amount,
}

impl OwnFrames {
    /// What all of the station's `radios` have sent and received on one interface, which several may share.
    pub(super) fn on(interface: &str, radios: &[Self]) -> (Amount, Amount) {
        let (mut sent, mut received) = (Amount::default(), Amount::default());
        for radio in radios.iter().filter(|it| it.interface.as_deref() == Some(interface)) {
            sent.add(radio.sent);
            received.add(radio.received);
        }
        (sent, received)
    }
}

#[derive(Default)]
pub(super) struct Residue {
    /// The interface's totals and Driftnet's, at the last reading.
    last: Option<(Amount, Amount)>,
    /// In frames.
    debt: i64,
    least_debt: i64,
    readings: u32,
    /// The mean length of other frames, when that could last be told.
    length: i64,
    other: Amount,
}

impl Residue {
    /// `all` has whole frames, and `own` their UDP payloads. Returns other traffic so far, with its bytes from the IP header on.
    pub fn read(&mut self, all: Amount, own: Amount) -> Amount {
        // The totals of an interface that was made anew go back.
        let last = self.last.replace((all, own));
        if let Some((all, own)) = last.and_then(|last| all.since(last.0).zip(own.since(last.1))) {
            self.add(all.0 - own.0, all.1 - all.0 * LINK_HEADER - own.1 - own.0 * HEADERS);
        }
        self.forgive();
        self.other
    }

    fn add(&mut self, frames: i64, bytes: i64) {
        if frames > 0 && bytes == frames * ARP {
            return;
        }
        let length = bytes.checked_div(frames).filter(|_| frames > 0 && self.debt == 0);
        self.length = length.unwrap_or(self.length).clamp(HEADERS, MAX_DATAGRAM as i64 + HEADERS);
        let fresh = (frames - self.debt).max(0);
        self.debt = (self.debt - frames).max(0);
        self.other.frames += fresh as u64;
        self.other.bytes += (fresh * self.length) as u64;
    }

    fn forgive(&mut self) {
        self.least_debt = self.least_debt.min(self.debt);
        self.readings = (self.readings + 1) % FORGIVEN_AFTER;
        if self.readings == 0 {
            self.debt -= self.least_debt;
            self.least_debt = self.debt;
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
        own: Amount,
        residue: Residue,
    }

    impl Interface {
        /// A second in which the socket takes so many symbols, the interface sends so many, and also these other frames.
        fn second(&mut self, taken: u64, sent: u64, others: &[usize]) -> Amount {
            self.residue.read(self.all, self.own);
            (0..taken).for_each(|_| self.own.add_frame(1472));
            (0..sent).for_each(|_| self.all.add_frame(1514));
            others.iter().for_each(|&bytes| self.all.add_frame(bytes));
            self.residue.read(self.all, self.own)
        }
    }

    #[test]
    fn a_heartbeat_counts_beside_symbols_and_arp_does_not() {
        let mut interface = Interface::default();
        assert_eq!(interface.second(160, 160, &[42, 42, 42]), Amount::default());
        assert_eq!(interface.second(160, 160, &[63, 63]), Amount { frames: 2, bytes: 98 });
    }

    #[test]
    fn the_fragments_of_a_symbol_are_no_traffic() {
        let cuts = [(1500, &[1514][..]), (1499, &[1506, 42]), (1400, &[1410, 138]), (576, &[586, 586, 410])];
        for (mtu, fragments) in cuts {
            let mut interface = Interface::default();
            interface.second(0, 0, &[]);
            interface.own.add(Amount::of_datagram(1472, Some(mtu)));
            fragments.iter().for_each(|&bytes| interface.all.add_frame(bytes));
            interface.all.add_frame(63);
            assert_eq!(interface.second(0, 0, &[]), Amount { frames: 1, bytes: 49 }, "{mtu}");
        }
    }

    #[test]
    fn every_radio_on_an_interface_counts_as_its_own_and_no_other_does() {
        let amount = |frames| Amount { frames, bytes: 100 * frames };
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
        let mut interface = Interface::default();
        for (taken, sent) in [(160, 140), (160, 175), (100, 105)].repeat(50) {
            assert_eq!(interface.second(taken, sent, &[]), Amount::default());
        }
    }

    #[test]
    fn frames_that_the_kernel_dropped_hide_no_traffic_for_long() {
        let mut interface = Interface::default();
        interface.second(5000, 0, &[]);
        let frames = (0..100).map(|_| interface.second(0, 0, &[63]).frames).last();
        assert!(frames >= Some(40), "{frames:?}");
    }

    #[test]
    fn an_interface_that_is_made_anew_counts_on() {
        let mut interface = Interface::default();
        interface.second(160, 160, &[63]);
        interface.all = Amount::default();
        assert_eq!(interface.second(10, 10, &[63]).frames, 2);
    }
}
