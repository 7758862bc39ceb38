//! The boats in range, and who among them hears whom. Each boat lists its neighbours while the air is idle, so that
//! hearing of a claim once is enough to know whom that claim would reach.

use driftnet_base::{BitSet, BoatId, BoatMap, Neighbours, Time, crowd};

use super::{
    Config, Delegate, Message, Subtree, answers::PaceAnswers, delegates::DelegateRole,
    interferers::Interferers, peer::Peer, phase, timers, timetable::Mooring,
};
use crate::{Class, Context, Payload};

/// This bounds a list's length, at several times the boats that should be speaking.
const MAX_PEERS: usize = 400;
/// A boat that is no delegate is remembered for this many rounds, with whatever it has wasted.
const FORGET_ROUNDS: u8 = 8;
/// After this many reviews, a boat that has started has heard most of the delegates around it.
const NEWCOMER_REVIEWS: u8 = 12;
/// A list is news once one part in this many has changed.
const CHANGE: usize = 20;
/// How many times a changed list or a resignation is sent.
const REPEATS: u8 = 4;
/// Under a cap the period is also at least this many of the gaps between adverts, since a list is long in a crowd.
const ADVERT_GAPS: u32 = 6;
/// Any list is told again after this many periods, for boats that have restarted.
const REFRESH_PERIODS: u8 = 16;

/// What the election knows of each neighbour that takes part in it.
#[derive(Default)]
pub(super) struct Topology {
    pub role: DelegateRole,
    pub interferers: Interferers,
    pub answers: PaceAnswers,
    pub mooring: Mooring,
    /// This boat's own subtree.
    subtree: Subtree,
    pub has_lone_relay: bool,
    /// This boat's part of all that the speakers around it say.
    voice: f64,
    /// Sorted by boat number.
    pub peers: Vec<Peer>,
    /// An index of `peers`. A search of the peers themselves would miss the processor's cache at every step.
    places: BoatMap<()>,
    /// Our own list and subtree when either last changed, and the periods since.
    listed: BitSet,
    told: Subtree,
    age: u8,
    list_at: Time,
    /// How many more times this boat will say that it is no delegate, once it has stepped down. A crowd's hellos are
    /// too rare for that: each boat would miss some, and then spend rounds on delegates that do not exist.
    resignations: u8,
    review_at: Time,
    /// How many reviews there have been since the boat started.
    reviews: u8,
}

impl Topology {
    pub fn get(&self, boat: BoatId) -> Option<&Peer> {
        self.places.place(boat).map(|at| &self.peers[at])
    }

    /// When there is no room, a newcomer takes the place of the peer that has been silent longest.
    pub fn entry(&mut self, boat: BoatId) -> &mut Peer {
        if self.peers.len() >= MAX_PEERS && !self.places.contains(boat) {
            let quietest = self.peers.iter().max_by_key(|peer| peer.silent).map(|peer| peer.id);
            self.peers.retain(|peer| Some(peer.id) != quietest);
            self.places.retain(|boat, ()| Some(boat) != quietest);
        }
        let at = self.places.place(boat).unwrap_or_else(|| {
            self.places.insert(boat, ());
            let at = self.peers.partition_point(|peer| peer.id < boat);
            self.peers.insert(at, Peer::new(boat));
            at
        });
        &mut self.peers[at]
    }

    /// The peers that are expected to send a beacon in each round.
    pub fn speakers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(|peer| !peer.is_gone())
    }

    fn delegates(&self) -> impl Iterator<Item = &Peer> {
        self.speakers().filter(|peer| peer.is_delegate)
    }

    /// Whether this boat is one of about `quota` delegates that say a thing which they all could.
    pub fn speaks(&self, cx: &mut Context, quota: f64) -> bool {
        self.role.is_delegate && crowd::speaks(cx.rng, quota, self.delegates().count())
    }

    /// This boat's part of a `quota` of beacons that every speaker has a reason to send. Few boats can pass word through
    /// a strait, and they are those with large subtrees. So they have a larger part.
    pub fn part_of(&self, quota: f64) -> f64 {
        quota * self.voice
    }

    pub fn greeting(&self, config: &Config, neighbours: &Neighbours) -> Message {
        let is_delegate = |boat| self.get(boat).is_some_and(|peer| peer.is_delegate && !peer.is_gone());
        let further_out = self.delegates().filter(|peer| peer.hops == neighbours.hops() + 1);
        let reach = further_out.map(|peer| u16::from(peer.subtree.importance)).fold(0, u16::saturating_add);
        let delegate = self.role.is_delegate.then(|| Delegate {
            hops: neighbours.hops(),
            subtree: self.subtree,
            has_one_feeder: phase::has_one_feeder(neighbours, &Vec::from_iter(self.delegates())),
            has_lone_relay: self.has_lone_relay,
            parents: self.role.names(config, neighbours, is_delegate),
        });
        Message::Greeting { reach, delegate }
    }

    /// Whether this boat has only just started, and may know few of its neighbours.
    pub fn is_new(&self) -> bool {
        self.reviews < NEWCOMER_REVIEWS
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

    pub fn hear(&mut self, cx: &Context, config: &Config, from: BoatId, message: &Message) {
        if let Message::Greeting { reach, .. } = *message {
            self.role.hear_reach(cx.neighbours, from, reach);
        }
        match (message, self.places.place(from)) {
            (Message::Neighbours(gaps), Some(at)) => {
                let next = |id: &mut u16, gap: &u16| id.checked_add(*gap).inspect(|next| *id = *next);
                self.peers[at].hear_list(gaps.iter().scan(0, next).collect());
            }
            (Message::Greeting { delegate: Some(delegate), reach }, _) => {
                let peer = self.entry(from);
                peer.is_delegate = true;
                peer.subtree = delegate.subtree;
                peer.hops = delegate.hops;
                peer.has_lone_relay = delegate.has_lone_relay;
                peer.has_one_feeder = delegate.has_one_feeder;
                peer.is_relay = *reach > 0;
                peer.names_us = delegate.parents.len() <= config.parents && delegate.parents.contains(&cx.id);
                if peer.names_us {
                    self.role.name(cx.now);
                }
            }
            (Message::Greeting { delegate: None, .. }, Some(at)) => self.peers[at].is_delegate = false,
            (&(Message::OnTime { sender, .. } | Message::Backlog { sender, .. }), _) => {
                self.answers.hear_answer(sender)
            }
            _ => {}
        }
    }

    /// Forgets the boats that have gone, and tells the rest whom we hear, if it is time.
    pub fn poll(&mut self, cx: &mut Context, config: &Config, in_schedule: bool) {
        if cx.now < self.review_at {
            return;
        }
        self.review_at = cx.now + timers::TOPOLOGY_REVIEW_INTERVAL;
        self.reviews = self.reviews.saturating_add(1);
        self.peers.retain_mut(|peer| {
            peer.silent = if in_schedule { peer.silent } else { 0 };
            cx.neighbours.contains(peer.id) && peer.is_delegate || in_schedule && peer.silent < FORGET_ROUNDS
        });
        if self.peers.len() < self.places.len() {
            self.places.retain(|boat, ()| self.peers.binary_search_by_key(&boat, |peer| peer.id).is_ok());
        }
        self.review_subtree(cx.neighbours.hops());
        let parts = |importance: f64| importance.powi(2).clamp(1.0, config.loudest_voice);
        let others: f64 = self.speakers().map(|peer| parts(peer.importance())).sum();
        let own = parts(self.subtree.importance());
        self.voice = own / (others + own);
        let list: BitSet = self.delegates().map(|peer| peer.id.0).collect();
        if self.peers.iter().any(|peer| peer.is_delegate && peer.names_us) {
            self.role.name(cx.now);
        }
        self.role.review(cx, config, list.iter().map(BoatId));
        let delegates: Vec<_> =
            self.peers.iter().filter(|peer| peer.is_delegate && !peer.is_gone()).collect();
        if self.role.consider_bridging(cx, &delegates) {
            note!(cx, "bridge", "");
            // At once, so that others which could bridge the same gap need not.
            cx.air.send(Class::Advert, None, self.introduction(config, cx.neighbours).into());
        }
        if self.role.is_delegate {
            self.resignations = REPEATS;
        }
        if cx.now >= self.list_at && self.resignations > 0 && !in_schedule {
            self.speak_while_idle(cx, config, list);
        }
    }

    fn review_subtree(&mut self, hops: u8) {
        let delegates: Vec<_> = self.delegates().collect();
        let has_lone_relay = delegates.iter().any(|peer| peer.hops > hops && peer.has_lone_relay)
            || self.role.is_delegate && phase::is_lone_relay(hops, &delegates);
        self.subtree = Subtree::count(hops, &delegates, self.is_new());
        self.has_lone_relay = has_lone_relay;
    }

    /// This boat's greeting and its list, which together are all that a neighbour needs in order to plan for it.
    pub fn introduction(&self, config: &Config, neighbours: &Neighbours) -> [Payload; 2] {
        [Payload::new(&self.greeting(config, neighbours)), self.list()]
    }

    /// The delegates that this boat hears. That includes any whose beacons have lately been drowned, since their
    /// symbols would still drown others.
    fn list(&self) -> Payload {
        let delegates = self.peers.iter().filter(|peer| peer.is_delegate);
        let gaps = delegates.scan(0, |last, peer| Some(peer.id.0 - std::mem::replace(last, peer.id.0)));
        Payload::new(&Message::Neighbours(gaps.collect()))
    }

    /// Sends a delegate's list, or the greeting of a boat that has stepped down.
    fn speak_while_idle(&mut self, cx: &mut Context, config: &Config, list: BitSet) {
        let changes = list.without(&self.listed).chain(self.listed.without(&list)).count();
        if changes * CHANGE > list.len() || self.subtree.differs_from(self.told) {
            self.listed = list.clone();
            self.told = self.subtree;
            self.age = 0;
        }
        let [greeting, neighbours] = self.introduction(config, cx.neighbours);
        // The share of the air is reckoned for the whole crowd, of which only the delegates send lists.
        let crowd = cx.neighbours.crowd().max(list.len()) + 1;
        let speakers = if self.role.is_delegate { list.len() + 1 } else { crowd };
        let period = cx.air.period(Class::Background, neighbours.frame_len()) * 2;
        let period = period
            .mul_f64(speakers as f64 / crowd as f64)
            .clamp(timers::MIN_LIST_INTERVAL, timers::MAX_LIST_INTERVAL);
        let period = period.max(cx.air.period(Class::Advert, 64) * ADVERT_GAPS);
        if !self.role.is_delegate {
            self.resignations -= 1;
            cx.air.send(Class::Background, None, vec![greeting]);
        } else if !list.is_empty() && (self.age < REPEATS || self.age.is_multiple_of(REFRESH_PERIODS)) {
            cx.air.send(Class::Background, None, vec![greeting, neighbours]);
        }
        self.age = self.age.checked_add(1).unwrap_or(REFRESH_PERIODS);
        self.list_at = cx.between(period / 2, period * 3 / 2);
    }
}
