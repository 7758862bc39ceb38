//! Collects what the daemons send, in sweeps over a share of the antennas.

use std::{io, sync::Arc};

use nix::{
    errno::Errno,
    sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout},
};

use super::antennas::{Antennas, Sent};
use crate::{rig::clock::Clock, units::Micros};

pub struct Sweep {
    /// Everything that reached these antennas before this moment is in this sweep or an earlier one.
    pub complete_to: Micros,
    pub sent: Vec<Sent>,
    /// How many datagrams found an antenna's buffer full, since the sweep before.
    pub overflowed: u64,
}

pub struct Listener {
    antennas: Arc<Antennas>,
    clock: Clock,
    epoll: Epoll,
    ready: Vec<EpollEvent>,
    overflowed: Vec<u32>,
}

impl Listener {
    pub fn new(
        antennas: Arc<Antennas>,
        share: impl Iterator<Item = usize>,
        clock: Clock,
    ) -> io::Result<Self> {
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        for place in share {
            epoll.add(antennas.socket(place), EpollEvent::new(EpollFlags::EPOLLIN, place as u64))?;
        }
        let (ready, overflowed) = (vec![EpollEvent::empty(); antennas.count()], vec![0; antennas.count()]);
        Ok(Self { antennas, clock, epoll, ready, overflowed })
    }

    pub fn sweep(&mut self) -> io::Result<Sweep> {
        let wall = self.clock.wall();
        let mut sweep = Sweep { complete_to: self.clock.now(), sent: Vec::new(), overflowed: 0 };
        let ready = match self.epoll.wait(&mut self.ready, EpollTimeout::ZERO) {
            Err(Errno::EINTR) => return self.sweep(),
            ready => ready?,
        };
        for antenna in self.ready[..ready].iter().map(|event| event.data() as usize) {
            while let Some(sent) = self.antennas.receive(antenna, wall)? {
                sweep.overflowed += u64::from(sent.overflowed.wrapping_sub(self.overflowed[antenna]));
                self.overflowed[antenna] = sent.overflowed;
                let is_new = sent.at > sweep.complete_to;
                sweep.sent.push(sent);
                // The rest can wait, so a daemon that never stops sending cannot hold up the sweep.
                if is_new {
                    break;
                }
            }
        }
        Ok(sweep)
    }
}
