//! The station's radios. Each has a socket, addresses and probes of its own, so that one can fail and leave the others alone.

use std::{
    net::SocketAddr,
    ops::{Index, IndexMut},
    os::fd::BorrowedFd,
};

use anyhow::Result;
use driftnet_control::RadioTraffic;
use driftnet_host::{config::Config, probe::Listener};
use driftnet_node::{Frame, RadioNumber, Time, wire::Unsealed};
use driftnet_release::BoatId;
use driftnet_shore::Station;

use super::{Role, addresses::Addresses, sharing::OwnFrames, udp::Udp};

/// By the index of each radio's number.
pub struct Radios([Option<Radio>; RadioNumber::MOST]);

pub struct Radio {
    pub number: RadioNumber,
    pub udp: Udp,
    addresses: Addresses,
    probes: Listener,
    own: BoatId,
}

impl Radios {
    /// A radio that cannot be opened is tried again with each frame for it. A boat starts even with none, since it must still
    /// load its model, revert, and hear its crew. Shore has someone at hand to read the error.
    pub fn open(config: &Config, role: Role, own: BoatId, probes: impl Fn() -> Listener) -> Result<Self> {
        let (mut radios, mut errors) = (Self(Default::default()), Vec::new());
        for (number, settings) in config.radios() {
            let mut udp = Udp::new(number, settings);
            errors.extend(udp.open().err().map(|error| (number, error)));
            let addresses = Addresses::new(settings.neighbours.clone());
            radios.0[number.index()] = Some(Radio { number, udp, addresses, probes: probes(), own });
        }
        if role == Role::Shore && errors.len() == config.radios().count() {
            return Err(errors.remove(0).1);
        }
        for (number, error) in errors {
            let (radio, error) = (u8::from(number), format!("{error:#}"));
            tracing::error!(event = "no_radio", radio, error, "running without it until it appears");
        }
        Ok(radios)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Radio> {
        self.0.iter().flatten()
    }

    /// By the index of each radio's number.
    pub fn sockets(&self) -> [Option<BorrowedFd<'_>>; RadioNumber::MOST] {
        self.0.each_ref().map(|radio| radio.as_ref()?.udp.socket())
    }

    pub fn own_frames(&mut self) -> Vec<OwnFrames> {
        self.0.iter_mut().flatten().map(|radio| radio.udp.own_frames()).collect()
    }

    pub fn traffic(&self) -> Vec<RadioTraffic> {
        let of = |Radio { number, udp, .. }: &Radio| RadioTraffic {
            radio: *number,
            is_open: udp.socket().is_some(),
            traffic: udp.traffic,
        };
        self.iter().map(of).collect()
    }
}

impl Index<RadioNumber> for Radios {
    type Output = Radio;

    fn index(&self, number: RadioNumber) -> &Radio {
        self.0[number.index()].as_ref().expect("the node has the config's radios")
    }
}

impl IndexMut<RadioNumber> for Radios {
    fn index_mut(&mut self, number: RadioNumber) -> &mut Radio {
        self.0[number.index()].as_mut().expect("the node has the config's radios")
    }
}

impl Radio {
    /// Hands the datagram to the node, if it is a frame. Returns whether it did.
    pub fn take(&mut self, now: Time, node: &mut Station, datagram: &[u8], from: SocketAddr) -> bool {
        if let Some(probe) = self.probes.key.open(datagram) {
            self.probes.handle(now, probe).inspect(|answer| self.udp.answer_probe(from, answer));
            return false;
        }
        match Frame::open(node.keyring(), datagram) {
            Ok(frame) if frame.sender == self.own && self.udp.is_echo(datagram) => false,
            Ok(frame) => {
                // A frame that has strayed from another radio says nothing of this one's addresses. The node only counts it.
                if frame.radio == self.number {
                    self.addresses.learn(now, frame.sender, frame.generation, from, datagram);
                }
                node.handle_frame(now, self.number, &frame);
                true
            }
            Err(error) => {
                self.udp.traffic.rejected += 1;
                tracing::debug!(radio = u8::from(self.number), %from, %error, "dropped a datagram");
                false
            }
        }
    }

    pub fn send(&mut self, now: Time, node: &mut Station, to: Option<BoatId>, datagram: Unsealed) {
        let address = to.and_then(|boat| self.addresses.of(now, boat, datagram.generation()));
        self.udp.mark(datagram.is_symbol());
        let datagram = datagram.seal();
        self.udp.send(address, &datagram);
        if to.is_some() && address.is_none() {
            node.note_sent_to_everyone(now, self.number, datagram.len(), self.udp.addresses());
        }
    }
}
