//! The one type that the daemon and the lab drive, whether it is a boat or shore.

use std::{ops::Deref, time::Duration};

use driftnet_node::{BundlePart, Frame, Hook, Node, Output, Position, Settings, Ticket, Time};
use driftnet_release::{Diagnosis, Version};
use driftnet_store::{Contents, Done};

use crate::{Credentials, Event, FleetView, Order, Refusal, Shore};

/// Drive it as [`Node`] describes. Questions go straight to the node, through `Deref`.
pub enum Station {
    Boat(Box<Node>),
    Shore(Box<Shore>),
}

impl Station {
    /// It is shore if it has `credentials`. `unix_s` is the wall clock, which dates shore's audit log.
    pub fn new(
        settings: Settings,
        credentials: Option<Credentials>,
        contents: Contents,
        now: Time,
        unix_s: u64,
    ) -> Self {
        match credentials {
            None => Self::Boat(Node::new(settings, contents, now).into()),
            Some(credentials) => Self::Shore(Shore::new(settings, credentials, contents, now, unix_s).into()),
        }
    }

    pub fn handle_frame(&mut self, now: Time, frame: &Frame) {
        self.drive(now, |node| node.handle_frame(now, frame));
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.drive(now, |node| node.handle_timeout(now));
    }

    pub fn handle_done(&mut self, now: Time, done: Done) {
        if let Self::Shore(shore) = self {
            shore.writer.handle_done(now, &mut shore.out, &done);
        }
        self.drive(now, |node| node.handle_done(now, done));
    }

    pub fn handle_detector(&mut self, now: Time, hook: Hook, ok: bool) {
        self.drive(now, |node| node.handle_detector(now, hook, ok));
    }

    pub fn handle_sample(&mut self, now: Time, score: Option<f64>) {
        self.drive(now, |node| node.handle_sample(now, score));
    }

    pub fn handle_position(&mut self, now: Time, position: Option<Position>) {
        match self {
            Self::Boat(node) => node.handle_position(now, position),
            Self::Shore(shore) => shore.node.handle_position(now, position),
        }
    }

    pub fn set_diagnosis(&mut self, now: Time, diagnosis: Diagnosis) {
        self.drive(now, |node| node.set_diagnosis(diagnosis));
    }

    pub fn hold(&mut self, now: Time, lease: Duration) -> Result<(), Version> {
        self.drive(now, |node| node.hold(now, lease))
    }

    pub fn submit(&mut self, now: Time, bundle: BundlePart) -> Ticket {
        self.drive(now, |node| node.submit(now, bundle))
    }

    /// As [`Self::submit`]. Shore's audit log will say who handed it in.
    pub fn submit_as(&mut self, now: Time, bundle: BundlePart, who: String) -> Ticket {
        let ticket = self.submit(now, bundle);
        if let Self::Shore(shore) = self {
            shore.callers.insert(ticket, who);
        }
        ticket
    }

    /// Takes an order from the operator, which [`Output::Submitted`] answers. A boat refuses every order.
    pub fn order(&mut self, now: Time, order: Order) -> Ticket {
        self.order_as(now, order, None)
    }

    /// The same, with the name that the audit log is to give.
    pub fn order_as(&mut self, now: Time, order: Order, who: Option<String>) -> Ticket {
        match self {
            Self::Boat(node) => node.refuse(Refusal::NotShore.to_string()),
            Self::Shore(shore) => shore.order(now, order, who),
        }
    }

    pub fn poll_output(&mut self) -> Option<Output<Event>> {
        match self {
            Self::Boat(node) => Some(node.poll_output()?.map_event(Event::Node)),
            Self::Shore(shore) => shore.out.0.pop_front().inspect(|output| {
                if let Output::Submitted { ticket, .. } = output {
                    shore.callers.remove(ticket);
                }
            }),
        }
    }

    /// All that shore knows of the fleet. A boat has no such view.
    pub fn fleet(&self, now: Time) -> Option<FleetView> {
        if let Self::Shore(shore) = self { Some(shore.view(now)) } else { None }
    }

    fn drive<T>(&mut self, now: Time, call: impl FnOnce(&mut Node) -> T) -> T {
        match self {
            Self::Boat(node) => call(node),
            Self::Shore(shore) => shore.drive(now, call),
        }
    }
}

impl Deref for Station {
    type Target = Node;

    fn deref(&self) -> &Node {
        match self {
            Self::Boat(node) => node,
            Self::Shore(shore) => &shore.node,
        }
    }
}
