//! What both kinds of radio share: the time, who hears whom, and what each link does to a frame.

use std::{
    collections::{BTreeMap, VecDeque},
    hint::black_box,
    ops::Range,
};

use rand::{RngExt, SeedableRng};

use super::{
    AirUse, Arrival, Flips, InterfaceCounters, MAX_DATAGRAM, Queued,
    air::AirMeter,
    occupancy::Occupancy,
    other_traffic::{OtherTraffic, Record},
    sea::Sea,
    weather::Fade,
};
use crate::{
    scenario::{Point, RadioKind, RadioSettings, Scenario, Station},
    seed::{Dice, dice, shifted_dice},
    units::Micros,
};

/// The length of an 802.11 acknowledgement.
const ACKNOWLEDGEMENT_BYTES: usize = 14;

pub struct Medium {
    pub(super) shores: Vec<Station>,
    pub(super) settings: RadioSettings,
    pub(super) sea: Sea,
    /// How many times the stations have been placed, cut or healed.
    pub(super) placings: u64,
    /// The first radio's `placings`, when this one last followed it.
    followed: u64,
    /// For each station, in rising order, those in range.
    pub(super) hearers: Vec<Vec<Station>>,
    /// A copy of `hearers` in a quarter of the space, for the work on every frame.
    pub(super) short_hearers: Vec<Box<[u16]>>,
    /// For each station, those within carrier-sense distance.
    pub(super) sensers: Vec<Vec<Station>>,
    /// For each station, its link to each of its `hearers`.
    links: Vec<Vec<Link>>,
    /// Links whose ends have parted, kept for their byte counts and in case they meet again.
    parted: BTreeMap<(Station, Station), Link>,
    /// The mean loss of the frames that each station receives.
    loss: Vec<f64>,
    /// How many times as fast as the settings say each station sends.
    speeds: Vec<f64>,
    pub(super) meter: AirMeter,
    /// Measuring occupancy slows a run, so it is done only when there is a cap to hold to.
    pub(super) occupancy: Option<Occupancy>,
    pub(super) others: Option<Box<OtherTraffic>>,
    /// Other traffic is played twice, and must meet the same links both times. So if there is any, each link's loss and
    /// fades come from this, and not from the `dice` that every frame throws.
    link_seed: Option<u64>,
    pub(super) stale_at: Micros,
    pub(super) now: Micros,
    pub(super) dice: Dice,
    intact: Vec<Station>,
    corrupted: Vec<(Station, Flips)>,
}

/// One direction between two stations.
#[derive(Clone, Copy)]
struct Link {
    /// This link's loss less its receiver's mean.
    excess_loss: f64,
    fade: Fade,
    bytes: u64,
}

impl Link {
    /// Whether the link loses a frame that did not collide. `loss` is its receiver's mean.
    #[inline]
    fn loses(&mut self, now: Micros, loss: f64, burst: Micros, number: Option<u64>, dice: &mut Dice) -> bool {
        let loss = loss + self.excess_loss;
        match (burst, number) {
            (0, _) => dice.random::<f64>() < loss,
            (_, None) => self.fade.is_out(now, loss, burst, dice),
            (_, Some(number)) => self.fade.is_out_in_every_run(now, loss, burst, number),
        }
    }
}

/// A number of a link's own, far from that of any other.
#[inline]
fn link_number(seed: Option<u64>, from: Station, to: Station) -> Option<u64> {
    seed.map(|seed| seed ^ (from as u64) << 48 ^ (to as u64) << 32)
}

/// What can be done to the medium from outside.
#[derive(Clone)]
pub(super) enum Change {
    Cut(Vec<Station>),
    Heal(Vec<Station>),
    Switch(Vec<Station>, bool),
    Sail(Vec<Station>, Point, Micros),
    Put(Vec<Point>),
    SetLoss(Vec<Station>, f64),
    SetSpeed(Vec<Station>, f64),
    SetCounting(bool),
    StopCounting(Vec<Station>),
}

impl Medium {
    pub(super) fn new(scenario: &Scenario, others: Option<OtherTraffic>) -> Self {
        let stations = scenario.chart.stations().len();
        let mut medium = Self {
            settings: scenario.radio.clone(),
            shores: scenario.chart.shores().collect(),
            sea: Sea::new(scenario, dice(scenario.seed, "drift", 0)),
            placings: 0,
            followed: 0,
            hearers: vec![Vec::new(); stations],
            short_hearers: vec![Box::default(); stations],
            sensers: Vec::new(),
            links: vec![Vec::new(); stations],
            parted: BTreeMap::new(),
            loss: vec![scenario.radio.loss.0; stations],
            speeds: vec![1.0; stations],
            meter: AirMeter::new(stations),
            occupancy: scenario.radio.share.map(|_| Occupancy::new(stations)),
            link_seed: others.as_ref().map(|_| shifted_dice(scenario.seed, "links", 0).random()),
            others: others.map(Box::new),
            stale_at: 0,
            now: 0,
            dice: shifted_dice(scenario.seed, "radio", 0),
            intact: Vec::new(),
            corrupted: Vec::new(),
        };
        medium.relink();
        medium
    }

    /// From now on these stations hear only each other.
    pub fn cut(&mut self, stations: &[Station]) {
        self.apply(Change::Cut(stations.into()));
    }

    pub fn heal(&mut self, stations: &[Station]) {
        self.apply(Change::Heal(stations.into()));
    }

    /// A radio that is off neither sends nor hears.
    pub fn switch(&mut self, stations: &[Station], is_on: bool) {
        self.apply(Change::Switch(stations.into(), is_on));
    }

    pub fn is_cut(&self, station: Station) -> bool {
        self.sea.is_cut(station)
    }

    pub fn sail(&mut self, stations: &[Station], by: Point, over: Micros) {
        self.apply(Change::Sail(stations.into(), by, over));
    }

    /// Has a further radio's stations be where the first radio has them.
    pub fn follow(&mut self, first: &Self) {
        if std::mem::replace(&mut self.followed, first.placings) != first.placings
            && self.points() != first.points()
        {
            self.apply(Change::Put(first.points().into()));
        }
    }

    /// Sets the mean loss of the frames that these stations receive.
    pub fn set_loss(&mut self, stations: &[Station], loss: f64) {
        self.apply(Change::SetLoss(stations.into(), loss));
    }

    /// These stations send this many times as fast as the settings say.
    pub fn set_speed(&mut self, stations: &[Station], times: f64) {
        self.apply(Change::SetSpeed(stations.into(), times));
    }

    pub(super) fn apply(&mut self, change: Change) {
        self.others.iter_mut().for_each(|others| others.note_change(self.now, change.clone()));
        match change {
            Change::Cut(stations) => self.sea.cut(&stations),
            Change::Heal(stations) => self.sea.heal(&stations),
            Change::Switch(stations, is_on) => self.sea.switch(&stations, is_on),
            Change::Sail(stations, by, over) => self.sea.sail(self.now, &stations, by, over),
            Change::Put(points) => self.sea.put(points),
            Change::SetLoss(stations, loss) => return self.change_loss(&stations, loss),
            Change::SetSpeed(stations, times) => {
                return stations.iter().for_each(|&it| self.speeds[it] = times);
            }
            Change::SetCounting(counting) => return self.meter.counting = counting,
            Change::StopCounting(stations) => return self.leave_out(&stations),
        }
        self.relink();
    }

    fn change_loss(&mut self, stations: &[Station], loss: f64) {
        stations.iter().for_each(|&station| self.loss[station] = loss);
        // A spell drawn for the old loss could last for hours.
        for (hearers, links) in self.hearers.iter().zip(&mut self.links) {
            for (_, link) in hearers.iter().zip(links).filter(|(to, _)| stations.contains(to)) {
                link.fade = Fade::default();
            }
        }
    }

    /// The stations in range of this one and not cut off from it, in rising order.
    pub fn neighbours(&self, station: Station) -> &[Station] {
        &self.hearers[station]
    }

    /// Where each station is now.
    pub fn points(&self) -> &[Point] {
        self.sea.points()
    }

    /// Whether this station loses every frame.
    pub fn is_deaf(&self, station: Station) -> bool {
        self.loss[station] - self.settings.loss_spread.0 >= 1.0
    }

    /// The most hops from shore to any station that it can reach.
    pub fn hops(&self) -> usize {
        self.hop_counts().into_iter().flatten().max().unwrap_or(0)
    }

    /// Each station's hops from the nearest shore, if any can reach it.
    pub fn hop_counts(&self) -> Vec<Option<usize>> {
        hop_counts(&self.shores, self.hearers.len(), |station| &self.hearers[station])
    }

    /// The bytes that this station has put on the air since the run began.
    pub fn sent_by(&self, station: Station) -> u64 {
        self.meter.sent_by[station]
    }

    /// Starts or stops the count behind [`air_use`](Self::air_use).
    pub fn set_counting(&mut self, counting: bool) {
        if counting != self.meter.counting {
            self.apply(Change::SetCounting(counting));
        }
    }

    pub(super) fn is_counting(&self) -> bool {
        self.meter.counting
    }

    /// Leaves these stations out of that count from now on.
    pub fn stop_counting(&mut self, stations: &[Station]) {
        self.apply(Change::StopCounting(stations.into()));
    }

    pub(super) fn is_left_out(&self, station: Station) -> bool {
        self.meter.left_out[station]
    }

    fn leave_out(&mut self, stations: &[Station]) {
        for &station in stations {
            self.meter.left_out[station] = true;
            self.occupancy.iter_mut().for_each(|occupancy| occupancy.leave_out(station));
        }
    }

    /// What was counted, in copies of `copy` bytes.
    pub fn air_use(&self, copy: u64) -> AirUse {
        let busiest_share = self.occupancy.as_ref().map(Occupancy::busiest_share);
        AirUse {
            busiest_share,
            ..AirMeter::read(&[&self.meter], self.bytes_by_link().map(|(_, bytes)| bytes), copy)
        }
    }

    /// The bytes that were counted from one station to another, for each pair that has ever been in range.
    pub(super) fn bytes_by_link(&self) -> impl Iterator<Item = ((Station, Station), u64)> {
        let ends =
            self.hearers.iter().enumerate().flat_map(|(from, near)| near.iter().map(move |&to| (from, to)));
        let parted = self.parted.iter().map(|(&ends, link)| (ends, link));
        ends.zip(self.links.iter().flatten()).chain(parted).map(|(ends, link)| (ends, link.bytes))
    }

    /// What has become of other traffic so far, if there is any.
    pub fn other_traffic(&self) -> Option<Record> {
        self.others.as_ref().map(|others| others.record(self.now))
    }

    /// All that the station's host could know of other traffic.
    pub fn interface_counters(&self, station: Station) -> InterfaceCounters {
        self.others.as_ref().map(|others| others.counters(station)).unwrap_or_default()
    }

    /// Tells the station's gate of its rests, in the radio's time. Other traffic that is played alone meets no rests.
    pub fn publish_rests(&mut self, station: Station, rests: Option<driftnet_base::Rests>) {
        self.others.iter_mut().for_each(|others| others.gates.publish(self.now, station, rests));
    }

    /// A gate that is off holds nothing more, as if it had been killed or never installed.
    pub fn switch_gates(&mut self, stations: &[Station], is_on: bool) {
        if let Some(others) = &mut self.others {
            stations.iter().for_each(|&station| others.gates.switch(self.now, station, is_on));
        }
    }

    pub fn gate_works(&self, station: Station) -> bool {
        self.others.as_ref().is_some_and(|others| others.gates.works(station))
    }

    /// Lends out other traffic, which there must be.
    pub(super) fn with_others<T>(&mut self, act: impl FnOnce(&mut OtherTraffic, &Self) -> T) -> T {
        let mut others = self.others.take().expect("there is other traffic");
        let result = act(&mut others, self);
        self.others = Some(others);
        result
    }

    /// The honest boats that shore reaches only through a captured boat, or over a link on which such boats spoil half
    /// of the symbols. They do that where the listener hears them and the sender does not sense them.
    pub fn drowned(&self) -> Vec<Station> {
        let is_captured = &self.meter.left_out;
        let is_clear = |from: Station, to: Station| {
            let near = self.hearers[to].iter().filter(|&&boat| is_captured[boat]);
            let hidden =
                near.filter(|boat| self.sensers.get(from).is_some_and(|sensed| !sensed.contains(boat)));
            hidden.map(|&boat| 1.0 - self.meter.shadows[boat].share()).product::<f64>() > 0.5
        };
        let (mut reached, mut left) =
            (self.shores.clone(), Vec::from_iter((0..is_captured.len()).filter(|&it| !is_captured[it])));
        left.retain(|station| !self.shores.contains(station));
        while let Some(from) = reached.pop() {
            reached.extend(left.extract_if(.., |&mut to| self.in_range(from, to) && is_clear(from, to)));
        }
        if is_captured.contains(&true) { left } else { Vec::new() }
    }

    pub(super) fn advance(&mut self, now: Micros) {
        self.now = self.now.max(now);
        if self.now >= self.stale_at {
            self.sea.place(self.now);
            self.relink();
        }
    }

    #[inline]
    pub(super) fn in_range(&self, a: Station, b: Station) -> bool {
        self.sea.are_within(1.0, a, b)
    }

    /// Where `to` is among the hearers of `from`, or an empty range.
    pub(super) fn towards(&self, from: Station, to: Station) -> Range<usize> {
        self.short_hearers[from].binary_search(&(to as u16)).map_or(0..0, |at| at..at + 1)
    }

    /// Reads these links into the processor's cache.
    pub(super) fn prefetch(&self, links: impl Iterator<Item = (Station, Station)>) {
        self.short_hearers.iter().for_each(|it| _ = black_box((it.first().copied(), it.last().copied())));
        let links = Vec::from_iter(links.flat_map(|(from, to)| &self.links[from][self.towards(from, to)]));
        links.iter().for_each(|link| _ = black_box((link.bytes, link.excess_loss)));
    }

    pub(super) fn airtime(&self, from: Station, length: usize) -> Micros {
        self.at_speed_of(from, self.settings.airtime(length))
    }

    pub(super) fn other_airtime(&self, from: Station) -> Micros {
        self.airtime(from, self.settings.other_traffic.size.0 as usize)
    }

    pub(super) fn acknowledgement_airtime(&self, from: Station) -> Micros {
        self.at_speed_of(from, self.settings.bare_airtime(ACKNOWLEDGEMENT_BYTES))
    }

    fn at_speed_of(&self, station: Station, airtime: Micros) -> Micros {
        let preamble = self.settings.preamble.0;
        preamble + ((airtime - preamble) as f64 / self.speeds[station]) as Micros
    }

    /// Whether a frame of other traffic, which did not collide, gets to its addressee.
    pub(super) fn passes(&mut self, from: Station, to: Station) -> bool {
        let (towards, number) = (self.towards(from, to), link_number(self.link_seed, from, to));
        let (link, burst) = (self.links[from][towards].first_mut(), self.settings.loss_burst.0);
        link.is_some_and(|link| !link.loses(self.now, self.loss[to], burst, number, &mut self.dice))
    }

    /// Decides the fate of a frame that leaves the air. Of `hearers[from][towards]`, those that are `clear` of
    /// collisions may get it.
    pub(super) fn carry<F>(
        &mut self,
        from: Station,
        towards: Range<usize>,
        Queued { frame, length }: Queued<F>,
        clear: impl Fn(Station) -> bool,
        arrive: &mut impl FnMut(Arrival<'_, F>),
    ) {
        let Self { settings, dice, intact, corrupted, .. } = self;
        let bytes = self.meter.note(from, length);
        if self.meter.left_out[from] && self.meter.counting {
            self.meter.shadows[from]
                .note(self.now, settings.airtime(length) + settings.airtime(MAX_DATAGRAM));
        }
        intact.clear();
        corrupted.clear();
        for (&to, link) in
            self.short_hearers[from][towards.clone()].iter().zip(&mut self.links[from][towards])
        {
            let to = Station::from(to);
            link.bytes += if self.meter.left_out[to] { 0 } else { bytes };
            if !clear(to) {
                continue;
            }
            let number = link_number(self.link_seed, from, to);
            if link.loses(self.now, self.loss[to], settings.loss_burst.0, number, dice) {
                continue;
            }
            if settings.corrupt.0 > 0.0 && dice.random_bool(settings.corrupt.0) {
                corrupted.push((to, Flips(dice.random())));
            } else {
                intact.push(to);
            }
        }
        let is_lost = intact.is_empty() && corrupted.is_empty();
        let delay = if is_lost { 0 } else { settings.delay(dice) };
        arrive(Arrival { at: self.now + delay, from, frame, intact, corrupted });
    }

    pub(super) fn has_interference(&self) -> bool {
        self.settings.interference > 0.0
    }

    /// Whether the other `senders` together drown a frame `from` one of them. Power falls with the fourth power of
    /// distance, as it does far over water.
    pub(super) fn is_drowned(&self, from: Station, to: Station, senders: &[Station]) -> bool {
        let reach = self.settings.interference.powi(2) * self.sea.square_distance(from, to);
        let others = senders.iter().filter(|&&other| other != from);
        others.map(|&other| (reach / self.sea.square_distance(other, to)).powi(2)).sum::<f64>() > 1.0
    }

    fn relink(&mut self) {
        let hearers = self.sea.within(1.0);
        for (from, now) in hearers.iter().enumerate().filter(|&(from, now)| *now != self.hearers[from]) {
            self.short_hearers[from] = now.iter().map(|&to| to as u16).collect();
            let before = self.hearers[from].iter().map(|&to| (from, to));
            self.parted.extend(before.zip(self.links[from].drain(..)));
            self.links[from].extend(now.iter().map(|&to| {
                self.parted.remove(&(from, to)).unwrap_or_else(|| {
                    let mut own_dice =
                        link_number(self.link_seed, from, to).map(|it| Dice::seed_from_u64(!it));
                    let throw = own_dice.as_mut().unwrap_or(&mut self.dice).random_range(-1.0..=1.0);
                    Link { excess_loss: self.settings.loss_spread.0 * throw, fade: Fade::default(), bytes: 0 }
                })
            }));
        }
        if self.settings.kind == RadioKind::Channel {
            self.sensers = self.sea.within(self.settings.sense);
        }
        self.hearers = hearers;
        self.placings += 1;
        self.stale_at = self.sea.stale_at();
    }
}

/// Each of so many stations' hops from the nearest shore, if any can reach it.
pub(super) fn hop_counts<Near: AsRef<[Station]>>(
    shores: &[Station],
    stations: usize,
    neighbours: impl Fn(Station) -> Near,
) -> Vec<Option<usize>> {
    let mut counts = vec![None; stations];
    let mut queue = VecDeque::from_iter(shores.iter().map(|&shore| (shore, 0)));
    shores.iter().for_each(|&shore| counts[shore] = Some(0));
    while let Some((station, hops)) = queue.pop_front() {
        for &next in neighbours(station).as_ref() {
            if counts[next].is_none() {
                counts[next] = Some(hops + 1);
                queue.push_back((next, hops + 1));
            }
        }
    }
    counts
}
