//! The host's part in sharing a channel. It tells the node how much other traffic there is, and tells the host's gate when
//! the node rests. Nothing here blocks the protocol loop.

mod counters_file;
mod gate;
mod residue;

use std::{
    io,
    path::{Path, PathBuf},
};

use driftnet_control::status::sharing::{GateState, LoadSource, Sharing};
use driftnet_gate::notice::{self, NOTICE_AT_LEAST_EVERY, NOTICE_EVERY};
use driftnet_host::config::{self, Config};
use driftnet_node::{InterfaceCounters, Node, OtherTraffic, RadioKind, RadioNumber, Time};

pub use self::residue::{Datagrams, OwnFrames};
use self::{
    gate::GateLink,
    residue::{Amount, Residue},
};
use super::{
    inbox::{Input, Post},
    radios::Radios,
    timers,
};

pub struct Sharer {
    pub radio: RadioNumber,
    stated: OtherTraffic,
    counters_file: Option<String>,
    file_read_at: Time,
    gate_socket: Option<PathBuf>,
    /// The interface whose counters were last read.
    interface: Option<String>,
    sent: Residue,
    received: Residue,
    gate: GateLink,
    counted_at: Time,
    told_at: Time,
}

impl Sharer {
    /// On links there is no hidden sender to make room for, and so nothing to do.
    pub fn for_each_channel(config: &Config, node: &mut Node, post: &Post) -> io::Result<Vec<Self>> {
        let channels = config.radios().filter(|(_, settings)| settings.kind == RadioKind::Channel);
        channels
            .map(|(radio, settings)| Self::start(radio, settings, &config.folder, node, post.clone()))
            .collect()
    }

    fn start(
        radio: RadioNumber,
        settings: &config::Radio,
        folder: &Path,
        node: &mut Node,
        post: Post,
    ) -> io::Result<Self> {
        node.state_other_traffic(radio, settings.other_traffic.0);
        let file = settings.counters.as_ref().map(|file| folder.join(file));
        if let Some(file) = file.clone() {
            counters_file::follow(file, move |counters| post.send(Input::Counters(radio, counters)))?;
        }
        Ok(Self {
            radio,
            stated: settings.other_traffic.0,
            counters_file: file.map(|file| file.display().to_string()),
            gate_socket: settings.gate.as_ref().map(|socket| folder.join(socket)),
            file_read_at: Time(0),
            interface: None,
            sent: Residue::default(),
            received: Residue::default(),
            gate: GateLink::new()?,
            counted_at: Time(0),
            told_at: Time(0),
        })
    }

    pub fn deadline(&self) -> Time {
        (self.counted_at + timers::COUNTERS_INTERVAL).min(self.told_at + NOTICE_AT_LEAST_EVERY)
    }

    /// Call at each turn of the loop, once the waiting datagrams have been read: until then they pass for other traffic.
    pub fn follow(&mut self, now: Time, node: &mut Node, radios: &mut Radios) {
        if now >= self.counted_at + timers::COUNTERS_INTERVAL {
            self.counted_at = now;
            self.count(radios)
                .into_iter()
                .for_each(|counters| node.handle_counters(now, self.radio, counters));
        }
        if now >= self.told_at + NOTICE_EVERY {
            self.told_at = now;
            let socket =
                self.gate_socket.clone().or_else(|| self.interface.as_deref().map(notice::socket_of));
            self.gate.tell(socket.zip(radios[self.radio].udp.port()), now, node.rests(now, self.radio));
            node.handle_gate(now, self.radio, self.gate.state == GateState::Works);
        }
    }

    pub fn handle_file(&mut self, now: Time, node: &mut Node, counters: InterfaceCounters) {
        self.file_read_at = now;
        node.handle_counters(now, self.radio, counters);
    }

    fn count(&mut self, radios: &mut Radios) -> Option<InterfaceCounters> {
        self.interface = radios[self.radio].udp.interface();
        let name = self.interface.as_ref().filter(|_| self.counters_file.is_none())?;
        let Some(totals) = procfs::net::dev_status().ok().and_then(|mut all| all.remove(name)) else {
            self.interface = None;
            return None;
        };
        let (own_sent, own_received) = OwnFrames::on(name, &radios.own_frames());
        let sent = self.sent.read(Amount { frames: totals.sent_packets, bytes: totals.sent_bytes }, own_sent);
        let received = self
            .received
            .read(Amount { frames: totals.recv_packets, bytes: totals.recv_bytes }, own_received);
        // A kernel without IPv6 has no such file.
        let forwarded_v6 = procfs::net::snmp6().map_or(0, |it| it.ip_out_forw_datagrams);
        Some(InterfaceCounters {
            frames_sent: sent.frames,
            bytes_sent: sent.bytes,
            frames_received: received.frames,
            bytes_received: received.bytes,
            frames_forwarded: procfs::net::snmp().ok().map(|it| it.ip_forw_datagrams + forwarded_v6),
        })
    }

    pub fn status(&self, now: Time, node: &Node) -> Sharing {
        let source = match (self.stated, &self.counters_file, &self.interface) {
            (OtherTraffic::Absent, ..) => LoadSource::Absent,
            (OtherTraffic::Load(load), ..) => LoadSource::Stated(load),
            (_, Some(file), _) if now - self.file_read_at > timers::COUNTERS_LIFETIME => {
                LoadSource::UnreadFile(file.clone())
            }
            (_, Some(file), _) => LoadSource::File(file.clone()),
            (_, _, Some(name)) => LoadSource::Interface(name.clone()),
            (_, None, None) => LoadSource::Neighbours,
        };
        Sharing { radio: self.radio, yielding: node.yielding(self.radio), source, gate: self.gate.state }
    }
}
