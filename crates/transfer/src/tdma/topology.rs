//! The boats in range, and who among them hears whom. Each boat lists its neighbours while the air is idle, so that
//! hearing of a claim once is enough to know whom that claim would reach.

use std::time::Duration;

use driftnet_base::{BitSet, BoatId, Neighbours, Time, seconds};

use super::{Message, peer::Peer};
use crate::{Class, Context, Payload};

/// As many as one frame can list.
const MOST_LISTED: usize = 600;
/// Once one part in this many of a list has changed, it is told a few times.
const CHANGE: usize = 20;
const REPEATS: u8 = 4;
/// Lists take half of the background's share of the air, within these periods.
const SHORTEST_PERIOD: Duration = seconds(10);
const LONGEST_PERIOD: Duration = seconds(30);
/// Under a cap the period is also at least this many of the gaps between adverts, since a list is long in a crowd.
const ADVERT_GAPS: u32 = 6;
/// Any list is told again after this many periods, for boats that have restarted. In a schedule it is told in every
/// other period, which puts right one that was forged.
const REFRESH_AFTER: u8 = 16;

/// What the election knows of each boat in the node's table of neighbours.
#[derive(Default)]
pub(super) struct Topology {
    /// By rising number.
    pub peers: Vec<Peer>,
    /// Our own list when it last changed, and the periods since.
    listed: BitSet,
    age: u8,
    list_at: Time,
}

impl Topology {
    pub fn get(&self, boat: BoatId) -> Option<&Peer> {
        self.find(boat).ok().map(|at| &self.peers[at])
    }

    /// `None` unless the boat is a neighbour.
    pub fn entry(&mut self, neighbours: &Neighbours, boat: BoatId) -> Option<&mut Peer> {
        let at = match self.find(boat) {
            Ok(at) => at,
            Err(at) => {
                neighbours.contains(boat).then(|| self.peers.insert(at, Peer::new(boat))).map(|()| at)?
            }
        };
        Some(&mut self.peers[at])
    }

    /// Whether two boats are known to hear each other.
    pub fn are_adjacent(&self, a: BoatId, b: BoatId) -> bool {
        let hears = |one, other| self.get(one).is_some_and(|one| one.hears(other));
        hears(a, b) || hears(b, a)
    }

    /// The share of our neighbours that hear this boat.
    pub fn overlap(&self, other: BoatId) -> f64 {
        self.peers.iter().filter(|peer| peer.hears(other)).count() as f64 / self.peers.len().max(1) as f64
    }

    pub fn hear(&mut self, neighbours: &Neighbours, from: BoatId, message: &Message) {
        match (message, self.entry(neighbours, from)) {
            (Message::Neighbours(gaps), Some(peer)) => {
                let next = |id: &mut u16, gap: &u16| id.checked_add(*gap).inspect(|next| *id = *next);
                peer.hear_list(gaps.iter().scan(0, next).collect());
            }
            (&Message::Subtree(subtree), Some(peer)) => peer.subtree = subtree,
            _ => {}
        }
    }

    /// Forgets the boats that have gone, and tells the rest whom we hear, if it is time.
    pub fn poll(&mut self, cx: &mut Context, in_schedule: bool) {
        if cx.now < self.list_at {
            return;
        }
        self.peers.retain(|peer| cx.neighbours.contains(peer.id));
        let list: BitSet = cx.neighbours.iter().take(MOST_LISTED).map(|(boat, _)| boat.0).collect();
        let changes = list.without(&self.listed).chain(self.listed.without(&list)).count();
        if changes * CHANGE > list.len() {
            (self.listed, self.age) = (list.clone(), 0);
        }
        let gaps = list.iter().scan(0, |last, boat| Some(boat - std::mem::replace(last, boat)));
        let message = Payload::new(&Message::Neighbours(gaps.collect()));
        let period = (cx.air.period(Class::Background, message.frame_len()) * 2)
            .clamp(SHORTEST_PERIOD, LONGEST_PERIOD);
        let period =
            period.max(cx.air.period(Class::Advert, 64) * ADVERT_GAPS) * if in_schedule { 2 } else { 1 };
        if !list.is_empty() && (in_schedule || self.age < REPEATS || self.age.is_multiple_of(REFRESH_AFTER)) {
            cx.air.send(Class::Background, None, vec![message]);
        }
        self.age = self.age.checked_add(1).unwrap_or(REFRESH_AFTER);
        self.list_at = cx.between(period / 2, period * 3 / 2);
    }

    fn find(&self, boat: BoatId) -> Result<usize, usize> {
        self.peers.binary_search_by_key(&boat, |peer| peer.id)
    }
}
