//! Follows one order about deliveries through shore's views, which show only the order that is in force.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, ensure};
use driftnet_host::Unfinished;
use driftnet_release::Allowance;
use driftnet_shore::{AirOrderView, AuditAction, Entry, FleetView, OrderedAir};

use super::addressees::{self, Answers, Word};

/// Within this time, shore gives its order again if the boats turn out to hold an older one with a higher number.
const REPEAT_S: u64 = 5;

pub struct Followed {
    entry: Entry,
    allowance: Allowance,
    /// The order's number, and the one that it has on the air. They differ once shore has given it again.
    number: u32,
    on_the_air: u32,
    /// Since when, by shore's clock, the boats have held a higher number that its log lacks.
    outranked_since_s: Option<u64>,
    /// The last word on this very order. `None` once it is over, or once all have confirmed a resume.
    pub shown: Option<AirOrderView>,
}

impl Followed {
    /// `reply` is shore's reply to the order.
    pub fn begin(reply: &FleetView, allowance: Allowance, length: Duration) -> Result<(Self, Answers)> {
        let is_it = |action: &AuditAction| {
            air_order(action).is_some_and(|it| {
                (it.allowance, f64::from(it.length_s), it.is_repeat)
                    == (allowance, length.as_secs_f64().ceil(), false)
            })
        };
        let entry = addressees::entry_of(reply, is_it)?.clone();
        let shown = reply.air_order.clone();
        let number =
            air_order(&entry.action).map(|it| it.number).or(shown.as_ref().map(|it| it.number)).unwrap_or(0);
        ensure!(
            logged(reply).all(|it| it.number <= number || it.is_repeat),
            Unfinished("a later order has replaced this one; `driftnet status` shows it".into())
        );
        // What the reply says of another order's boats says nothing of this one's.
        let awaited = match &shown {
            Some(it) if (it.number, it.allowance) == (number, allowance) => it.unconfirmed.clone(),
            Some(_) => reply.boats.iter().map(|boat| boat.name.clone()).collect(),
            None => Vec::new(),
        };
        let answers = Answers {
            awaited: awaited.iter().map(|boat| (boat.clone(), number.into())).collect(),
            ..Answers::default()
        };
        let shown = shown.map(|it| match (it.number, it.allowance) == (number, allowance) {
            true => it,
            false => AirOrderView {
                number,
                allowance,
                left_s: length.as_secs() as u32,
                is_logged: true,
                unconfirmed: awaited,
                unable: Vec::new(),
                ended: Vec::new(),
            },
        });
        Ok((Self { entry, allowance, number, on_the_air: number, outranked_since_s: None, shown }, answers))
    }

    pub fn take_in(&mut self, fleet: &FleetView, answers: &mut Answers) {
        let is_logged = addressees::has_entry(fleet, &self.entry);
        if let Some(next) =
            logged(fleet).find(|it| is_logged && it.number > self.number).filter(|it| it.is_repeat)
        {
            self.on_the_air = next.number;
        }
        let later_logged = logged(fleet).map(|it| it.number).filter(|&it| it > self.on_the_air).max();
        let (own, view) = (Some(u64::from(self.number)), fleet.air_order.as_ref());
        if let Some(later) = later_logged.or_else(|| self.outranked_by(fleet)) {
            return answers.take_in(|_, _| Word { latest: Some(later.into()), answered: None });
        }
        match view {
            Some(view) if (view.number, view.allowance) == (self.on_the_air, self.allowance) => {
                let silent = BTreeSet::from_iter(view.unconfirmed.iter().map(String::as_str));
                answers.take_in(|boat, _| Word {
                    latest: own,
                    answered: own.filter(|_| !silent.contains(boat)),
                });
                // A shore that has just started has yet to hear from boats that another has heard.
                let unconfirmed = view.unconfirmed.iter().filter(|it| answers.awaited.contains_key(*it));
                self.shown =
                    Some(AirOrderView { unconfirmed: unconfirmed.cloned().collect(), ..view.clone() });
            }
            None if is_logged => (self.shown, answers.awaited) = Default::default(),
            // This shore has not heard of the order.
            _ => {}
        }
    }

    fn outranked_by(&mut self, fleet: &FleetView) -> Option<u32> {
        let other = fleet.air_order.as_ref().filter(|it| it.number > self.on_the_air)?;
        let since_s = *self.outranked_since_s.get_or_insert(fleet.unix_s);
        (other.is_logged || fleet.unix_s.abs_diff(since_s) >= REPEAT_S).then_some(other.number)
    }
}

fn air_order(action: &AuditAction) -> Option<&OrderedAir> {
    if let AuditAction::OrderedAir(order) = action { Some(order) } else { None }
}

fn logged(fleet: &FleetView) -> impl Iterator<Item = &OrderedAir> {
    fleet.audit.iter().filter_map(|it| air_order(&it.action))
}

#[cfg(test)]
mod tests {
    use driftnet_release::Version;
    use driftnet_shore::History;
    use serde_json::json;

    use super::*;

    fn order(number: u32, allowance: Allowance, is_repeat: bool) -> OrderedAir {
        OrderedAir {
            epoch: None,
            is_heard: false,
            number,
            allowance,
            length_s: 0,
            until_unix_s: 0,
            is_repeat,
        }
    }

    /// A shore with this log, which shows its last order if it has the boats that have yet to confirm that.
    fn shore(log: &[OrderedAir], unconfirmed: Option<&[&str]>) -> FleetView {
        let entry = |&it: &OrderedAir| Entry {
            serial: it.number.into(),
            ..Entry::new(0, Version::FACTORY, AuditAction::OrderedAir(it))
        };
        let shown = log.last().zip(unconfirmed).map(|(last, unconfirmed)| {
            json!({
                "number": last.number, "allowance": last.allowance, "left_s": 0, "is_logged": true,
                "unconfirmed": unconfirmed, "unable": [], "ended": [],
            })
        });
        serde_json::from_value(json!({
            "track": "default", "unix_s": 0, "recovered": true, "restored": false, "alerts": [], "boats": [], "shores": [],
            "gateways": [], "history": History::default(), "audit": Vec::from_iter(log.iter().map(entry)), "air_order": shown,
        }))
        .unwrap()
    }

    /// How many boats are awaited and replaced, once the order numbered 2 has met this view.
    fn after(allowance: Allowance, view: &FleetView) -> (usize, usize) {
        let reply = shore(&[order(2, allowance, false)], Some(&["auk"]));
        let (mut followed, mut answers) = Followed::begin(&reply, allowance, Duration::ZERO).unwrap();
        followed.take_in(view, &mut answers);
        (answers.awaited.len(), answers.replaced.len())
    }

    #[test]
    fn only_the_orders_own_number_confirms_it() {
        for kind in [Allowance::Paused, Allowance::Usual] {
            let [earlier, own, later] = [1, 2, 3].map(|number| order(number, kind, false));
            for unconfirmed in [None, Some(&[][..])] {
                assert_eq!(after(kind, &shore(&[], unconfirmed)), (1, 0));
                assert_eq!(after(kind, &shore(&[earlier], unconfirmed)), (1, 0));
                assert_eq!(after(kind, &shore(&[earlier, own], unconfirmed)), (0, 0));
                assert_eq!(after(kind, &shore(&[own, later], unconfirmed)), (0, 1));
                assert_eq!(after(kind, &shore(&[own, order(3, kind, true)], unconfirmed)), (0, 0));
            }
        }
    }
}
