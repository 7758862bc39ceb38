//! Sends the end of the boat's log when shore asks for it. Only the driver has the log.

use driftnet_release::{Instruction, LogPiece, Secret, Task, Trust, role};

use super::AnswerTimer;
use crate::{
    air::Interface,
    context::Context,
    output::{Event, Outputs},
    routing::Router,
    wire::{Envelope, Priority},
};

/// A log travels as routine news does, so it gives way to a release and to every report that a verdict needs.
const PRIORITY: Priority = Priority::Soon;

#[derive(Default)]
pub(crate) struct LogSender(AnswerTimer);

impl LogSender {
    pub fn review(&mut self, cx: &Context, interface: &Interface, out: &mut Outputs, router: &Router) {
        let Some(list) = router.flood.list() else { return };
        let asks = |it: &&Instruction| it.task == Task::SendLog && it.is_for(cx.id);
        if let Some(request) = list.instructions.iter().find(asks)
            && router.relay.has_way(cx, interface, PRIORITY)
            && self.0.is_due(cx.now, request, list)
        {
            out.event(Event::HeardLogRequest);
        }
    }

    pub fn send(
        &self,
        cx: &Context,
        interface: &Interface,
        router: &mut Router,
        log: &[u8],
        key: &Secret<role::Boat>,
        trust: &Trust,
    ) {
        for piece in LogPiece::cut(log, cx.id, self.0.number, key, trust) {
            router.relay.post(cx, interface, Envelope { priority: PRIORITY, report: piece });
        }
    }
}
