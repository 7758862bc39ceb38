//! Sends a host's results to the hub until it has an ack for them, and reads the hub's clock from those.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
};

use super::{
    HUB, Port,
    offset::Offset,
    packet::{Ack, Figures, LogLine, Packet, Results},
    port::{BUFFER, Received},
};
use crate::{
    rig::{clock::wall_clock, inspector::Finding},
    scenario::{Station, Version},
};

/// This many lines fill about two Ethernet frames.
const LINES_PER_PACKET: usize = 32;

pub struct Reporter {
    port: Port,
    pub offset: Offset,
    /// Lines that the hub may not have, oldest first, with this host's times.
    pub lines: VecDeque<Finding>,
    pub held: BTreeMap<(Station, Version), f64>,
    /// The figures go with the last of the lines, and are gone once the hub has them.
    pub figures: Option<Figures>,
}

impl Reporter {
    pub fn new(port: &Port) -> io::Result<Self> {
        let (offset, lines, held, figures) = Default::default();
        Ok(Self { port: port.with_new_socket()?, offset, lines, held, figures })
    }

    /// Sends once, and waits a moment for the ack.
    pub fn exchange(&mut self) -> Option<Ack> {
        let line = |(logged, station, event): &Finding| LogLine {
            at: self.offset.to_hub(*logged),
            logged: *logged,
            station: *station,
            event: serde_json::to_string(event).expect("a happening can be encoded"),
        };
        let lines: Vec<_> = self.lines.iter().take(LINES_PER_PACKET).map(line).collect();
        let (count, is_last) = (lines.len(), lines.len() == self.lines.len());
        let (figures, held, sent) =
            (self.figures.clone().filter(|_| is_last), self.held.clone(), wall_clock());
        self.port.send(HUB, &Packet::Results(Results { sent, lines, held, figures }));
        let mut buffer = [0; BUFFER];
        loop {
            let Received { packet: Packet::Ack(ack), .. } = self.port.receive(&mut buffer)? else {
                continue;
            };
            if ack.sent == sent {
                self.offset.note(sent, ack.now, wall_clock());
                self.lines.drain(..count);
                self.figures.take_if(|_| is_last);
                return Some(ack);
            }
        }
    }
}
