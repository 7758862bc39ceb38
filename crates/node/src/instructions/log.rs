//! Sends the end of the boat's log when shore asks for it. Only the driver has the log.

use driftnet_release::{Instruction, LogPiece, Secret, Task, Trust, role};

use super::AnswerTimer;
use crate::{
    link::Link,
    output::{Event, Outputs},
    routing::Router,
    wire::{Envelope, Priority},
};

/// A log travels as routine news does, so it gives way to a release and to every report that a verdict needs.
const PRIORITY: Priority = Priority::Soon;

#[derive(Default)]
pub(crate) struct LogSender(AnswerTimer);

impl LogSender {
    pub fn review(&mut self, link: &Link, out: &mut Outputs, router: &Router) {
        let Some(list) = router.flood.list() else { return };
        let asks = |it: &&Instruction| it.task == Task::SendLog && it.is_for(link.id);
        if let Some(request) = list.instructions.iter().find(asks)
            && router.relay.has_way(link, PRIORITY)
            && self.0.is_due(link.now, request, list)
        {
            out.event(Event::HeardLogRequest);
        }
    }

    pub fn send(
        &self,
        link: &mut Link,
        router: &mut Router,
        log: &[u8],
        key: &Secret<role::Boat>,
        trust: &Trust,
    ) {
        for piece in LogPiece::cut(log, link.id, self.0.number, key, trust) {
            router.relay.post(link, Envelope { priority: PRIORITY, report: piece });
        }
    }
}
