//! The order in which a frame for everyone goes to the config's addresses.
//!
//! Linux keeps a frame for an address that does not answer ARP for three seconds, and charges it to the socket. A few
//! hundred listed neighbours that are away would thus fill the send buffer, and cut off those that are there. So the
//! neighbours that were heard lately come first, and the silent ones take turns at the room that is left.

use std::{
    cmp::Reverse,
    collections::VecDeque,
    net::{SocketAddr, SocketAddrV4},
    time::Instant,
};

use crate::station::timers;

pub(super) struct Everyone {
    broadcast: Option<SocketAddrV4>,
    /// The listed neighbours that were heard lately, and when.
    heard: Vec<(SocketAddrV4, Instant)>,
    /// The other listed neighbours, with the next to be tried in front.
    silent: VecDeque<SocketAddrV4>,
}

impl Everyone {
    pub fn new(broadcast: Option<SocketAddrV4>, listed: &[SocketAddrV4]) -> Self {
        Self { broadcast, heard: Vec::new(), silent: listed.iter().copied().collect() }
    }

    pub fn count(&self) -> usize {
        self.broadcast.iter().len() + self.heard.len() + self.silent.len()
    }

    /// Call for each datagram. Even one that is not the fleet's shows that its address answers.
    pub fn heard(&mut self, now: Instant, from: SocketAddr) {
        let SocketAddr::V4(from) = from else { return };
        if let Some((_, at)) = self.heard.iter_mut().find(|(address, _)| *address == from) {
            *at = now;
        } else if let Some(place) = self.silent.iter().position(|&address| address == from) {
            self.silent.remove(place);
            self.heard.push((from, now));
        }
    }

    /// Calls `send` for each address in turn, and for a silent one only while the socket `has_room` to spare.
    pub fn for_each(
        &mut self,
        now: Instant,
        mut has_room: impl FnMut() -> bool,
        mut send: impl FnMut(SocketAddrV4),
    ) {
        let lapsed = self.heard.extract_if(.., |(_, at)| now - *at >= timers::ADDRESS_CLAIM_LIFETIME);
        self.silent.extend(lapsed.map(|(address, _)| address));
        self.heard.sort_by_key(|&(_, at)| Reverse(at));
        self.broadcast.iter().chain(self.heard.iter().map(|(address, _)| address)).for_each(|&to| send(to));
        let tried = self.silent.iter().take_while(|_| has_room()).map(|&to| send(to)).count();
        self.silent.rotate_left(tried);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn port(port: u16) -> SocketAddrV4 {
        SocketAddrV4::new([192, 0, 2, 1].into(), port)
    }

    fn ports(everyone: &mut Everyone, now: Instant, room: usize) -> Vec<u16> {
        let (mut sent, mut room) = (Vec::new(), 0..room);
        everyone.for_each(now, || room.next().is_some(), |to| sent.push(to.port()));
        sent
    }

    #[test]
    fn the_latest_heard_come_first_and_the_silent_take_turns() {
        let (mut everyone, now) = (Everyone::new(None, &[1, 2, 3, 4, 5].map(port)), Instant::now());
        let later = now + timers::ADDRESS_CLAIM_LIFETIME / 2;
        everyone.heard(now, port(4).into());
        everyone.heard(later, port(5).into());
        everyone.heard(later, port(6).into());
        assert_eq!(ports(&mut everyone, later, 2), [5, 4, 1, 2]);
        assert_eq!(ports(&mut everyone, later, 0), [5, 4]);
        assert_eq!(ports(&mut everyone, later, 9), [5, 4, 3, 1, 2]);
        assert_eq!(ports(&mut everyone, now + timers::ADDRESS_CLAIM_LIFETIME, 1), [5, 3]);
        assert_eq!(everyone.count(), 5);
    }
}
