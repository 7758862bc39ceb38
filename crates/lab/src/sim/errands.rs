//! What the operator hands to one simulated station, and how each of those errands ends.
//!
//! At a boat or a lone shore, the operator waits for each errand to be confirmed, and tries again after a restart. At one of
//! several shores, each errand is a command of its own, which ends with the daemon.

use driftnet_node::{BundlePart, Ticket, Time, Unconfirmed};
use driftnet_release::TrackName;
use driftnet_shore::{Order, Station};

use crate::{
    director::Given,
    history::{Answer, Happening},
    units::Micros,
};

#[derive(Clone)]
pub(super) enum Errand {
    Submit(BundlePart),
    Order(TrackName, Order),
    /// An order that should be refused.
    Overreach(TrackName, Order),
}

impl Errand {
    fn publishes(&self) -> Option<u32> {
        let Self::Submit(bundle) = self else { return None };
        Some(bundle.records.first().filter(|_| !bundle.chunks.is_empty())?.content.version()?.0)
    }
}

#[derive(Default)]
pub(super) struct Errands {
    are_commands: bool,
    open: Vec<Open>,
    pub answers: Vec<(Micros, Given, Answer)>,
    /// Why the station turned down errands that were not `Given`.
    pub refusals: Vec<String>,
}

struct Open {
    errand: Errand,
    given: Option<Given>,
    /// Set once the daemon has the errand.
    ticket: Option<Ticket>,
}

impl Errands {
    pub fn new(are_commands: bool) -> Self {
        Self { are_commands, ..Self::default() }
    }

    pub fn add(&mut self, errand: Errand, given: Option<Given>) {
        self.open.push(Open { errand, given, ticket: None });
    }

    pub fn submit(&mut self, time: Time, station: &mut Station) {
        while let Some(at) =
            self.open.iter().position(|it| it.ticket.is_none()).filter(|&at| at == 0 || self.are_commands)
        {
            let ledger = station.ledgers();
            match self.open[at].errand.clone() {
                Errand::Submit(bundle)
                    if bundle.records.iter().all(|record| ledger.record(record.id.into()).is_some()) =>
                {
                    self.open.remove(at);
                }
                Errand::Submit(bundle) => self.open[at].ticket = Some(station.submit(time, bundle)),
                Errand::Order(track, order) => {
                    let who = matches!(order, Order::Approve(..)).then(|| "token second".into());
                    self.open[at].ticket = Some(station.order_as(time, track, order, who))
                }
                Errand::Overreach(track, order) => {
                    self.open[at].ticket = Some(station.order_as(time, track, order, None))
                }
            }
        }
    }

    /// Returns a line for the history if a release was refused.
    pub fn finish(
        &mut self,
        now: Micros,
        ticket: Ticket,
        result: Result<(), Unconfirmed>,
    ) -> Option<Happening> {
        let Open { errand, given, .. } = self.open.extract_if(.., |it| it.ticket == Some(ticket)).next()?;
        let answer = match result {
            Ok(()) | Err(Unconfirmed::Unsynced(_)) => Answer::Confirmed,
            Err(Unconfirmed::Refused(why)) => Answer::Refused(why),
            Err(Unconfirmed::Unknown(_) | Unconfirmed::Kept(_) | Unconfirmed::Uncopied) => Answer::Unknown,
        };
        let refused = errand.publishes().filter(|_| matches!(answer, Answer::Refused(_)));
        match (given, answer) {
            (Some(given), answer) => self.answers.push((now, given, answer)),
            (None, _) if matches!(errand, Errand::Overreach(..)) => {}
            (None, Answer::Refused(why)) => self.refusals.push(why),
            (None, _) => {}
        }
        refused.map(|version| Happening::Refused { version })
    }

    pub fn outlive_the_daemon(&mut self, now: Micros) {
        self.open.iter_mut().for_each(|it| it.ticket = None);
        if self.are_commands {
            self.answers.extend(self.open.drain(..).filter_map(|it| Some((now, it.given?, Answer::Unknown))));
        }
    }
}
