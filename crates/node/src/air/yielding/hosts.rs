//! What each neighbour has said of its own host: how much air that takes, whether its gate works, and whether it
//! takes halves of symbols.

use driftnet_base::{BoatId, BoatMap, Neighbours, Time};

use super::timers;
use crate::wire::{Gates, TrafficWord};

/// [`TrafficWord::own_load`] is in this many parts of the air.
pub(super) const LOAD_PARTS: f64 = 10_000.0;

/// More names than this are made up, and are not kept.
const MOST_HOSTS: usize = 2048;

#[derive(Default)]
pub(super) struct Hosts(BoatMap<Host>);

struct Host {
    load: u16,
    gates: Gates,
    heard_at: Time,
    /// Since when it has spoken without saying that it takes halves.
    without_halves_since: Option<Time>,
}

impl Hosts {
    /// A station that has nothing to say, or is too old to, greets with no `word`. It has no gate.
    pub fn hear(&mut self, now: Time, from: BoatId, word: Option<&TrafficWord>) {
        let (load, gates) = word.map_or((0, Gates::None), |it| (it.own_load, it.gates));
        let without_halves_since = match word.and_then(|it| it.takes_halves) {
            Some(()) => None,
            None => self.0.get(from).and_then(|host| host.without_halves_since).or(Some(now)),
        };
        if self.0.len() < MOST_HOSTS || self.0.contains(from) {
            self.0.insert(from, Host { load, gates, heard_at: now, without_halves_since });
        }
    }

    pub fn forget_all_but(&mut self, neighbours: &Neighbours) {
        self.0.retain(|boat, _| neighbours.contains(boat));
    }

    /// The air that all of them take.
    pub fn load(&self) -> f64 {
        self.0.iter().map(|(_, host)| f64::from(host.load)).sum::<f64>() / LOAD_PARTS
    }

    /// The one that takes the most.
    pub fn busiest(&self) -> Option<BoatId> {
        self.0.iter().max_by_key(|(_, host)| host.load).map(|(boat, _)| boat)
    }

    /// The least that any of them says of the gates.
    pub fn least_gates(&self, now: Time) -> Gates {
        let counts =
            |host: &&Host| host.gates == Gates::None || now - host.heard_at < timers::GATES_BEYOND_LIFETIME;
        let hosts = self.0.iter().map(|(_, host)| host);
        hosts.filter(counts).map(|host| host.gates).min().unwrap_or(Gates::AllInRange)
    }

    /// A station that has just started has yet to hear of the traffic, and gets the benefit of the doubt.
    pub fn all_take_halves(&self) -> bool {
        let is_new = |host: &Host, since| host.heard_at - since < timers::HALVES_PRESUMED;
        self.0.iter().all(|(_, host)| host.without_halves_since.is_none_or(|since| is_new(host, since)))
    }

    /// Whether some neighbour may have a neighbour that sends long spells.
    pub fn any_is_among_gates(&self) -> bool {
        self.0.iter().any(|(_, host)| host.gates == Gates::AllInRange)
    }
}
