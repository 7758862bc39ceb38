//! The simulated boats and their radios, moved on one window at a time.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result};
use driftnet_release::{Part, Version};
use driftnet_shore::{Order, Picks, Plan, Staging, Watch};
use driftnet_store::Disk;
use rayon::prelude::*;

use super::{
    backhaul::Backhaul,
    boat::Boat,
    clones::Clones,
    disk::MemoryDisk,
    errands::Errand,
    hindsight::Hindsight,
    notes::Note,
    packet::{Incoming, Outgoing, Packet},
    provision,
    world::World,
};
use crate::{
    checker::OVERREACH,
    director::{Fleet, Given, Outcome, Tamper},
    gnss::FIX_EVERY,
    history::{Answer, Happening, Life},
    misbehaviour::Misbehaviour,
    model::Model,
    moment::Reply,
    radio::{Arrival, Media, Radio},
    scenario::{RadioNumber, SHORE, Scenario, Station},
    sickness::Sickness,
    signer::FleetKeys,
    units::Micros,
};

/// The fewest boats that a thread takes at a time, so that a quiet window wakes no other thread.
const MIN_BOATS_PER_TASK: usize = 16;
/// The fewest lost frames that a thread frees at a time.
const MIN_FREES_PER_TASK: usize = 512;
const UNPOISONED: &str = "nothing panics while it fills an outbox";

pub(super) struct SimFleet {
    now: Micros,
    /// The least latency of any radio, or one tick if it has none.
    window: Micros,
    radios: BTreeMap<RadioNumber, Radio<Arc<Packet>>>,
    backhaul: Backhaul,
    world: World,
    signer: FleetKeys,
    /// What each disk holds at first, and after a wipe.
    provisioned: Vec<Arc<MemoryDisk>>,
    boats: Vec<Boat>,
    clones: Clones,
    /// One for each boat. They are kept apart from the boats, since the radio writes to them millions of times a
    /// second.
    inboxes: Vec<Vec<Incoming>>,
    /// When each boat next has something to do.
    due: Vec<Micros>,
    /// One for each thread.
    outboxes: Vec<Mutex<Outbox>>,
    sent: Vec<Outgoing>,
    /// Frames that reached nobody. All threads free them, since the radio has only one.
    lost: Vec<Arc<Packet>>,
    goes_backwards: bool,
}

/// What the boats of one thread leave in a window. Taking it while a boat is in the cache spares the radio's thread a visit.
#[derive(Default)]
#[repr(align(64))]
struct Outbox {
    sent: Vec<Outgoing>,
    /// The boats that have something for the history or the backhaul.
    with_news: Vec<Station>,
    notices: Vec<(Station, (RadioNumber, Option<driftnet_node::Rests>))>,
}

impl Outbox {
    fn collect_from(&mut self, boat: &mut Boat) {
        self.sent.append(&mut boat.sent);
        self.notices.extend(boat.notices.drain(..).map(|notice| (boat.station, notice)));
        if !boat.lines.is_empty() || !boat.to_backhaul.is_empty() {
            self.with_news.push(boat.station);
        }
    }
}

impl SimFleet {
    pub fn new(scenario: &Scenario, factory: &Model) -> Result<Self> {
        let mut world = World::new(scenario);
        let signer = FleetKeys::new(scenario, factory, &*world.math)?;
        world.licences =
            scenario.chart.stations().map(|station| signer.licence(scenario.chart.id(station))).collect();
        let provisioned = provision::disks(scenario, &signer, factory, &mut world)?;

        let stations = scenario.chart.stations();
        let boats = stations.clone().into_par_iter().map(|station| {
            let mut boat =
                Boat::new(scenario, station, signer.role(scenario, station), provisioned[station].fork());
            boat.set_life(0, Life::Down, Life::Awake, &world);
            boat
        });
        Ok(Self {
            now: 0,
            window: scenario.all_radios().map(|it| it.latency.0).fold(Micros::MAX, Micros::min).max(1),
            radios: scenario.all_radios().map(|it| (it.number, Radio::new(&scenario.seen_by(it)))).collect(),
            backhaul: Backhaul::new(scenario),
            boats: boats.collect(),
            clones: Clones::default(),
            inboxes: stations.clone().map(|_| Vec::new()).collect(),
            due: vec![0; stations.len()],
            outboxes: (0..rayon::current_num_threads()).map(|_| Mutex::default()).collect(),
            sent: Vec::new(),
            lost: Vec::new(),
            goes_backwards: false,
            provisioned,
            world,
            signer,
        })
    }

    pub fn now(&self) -> Micros {
        self.now
    }

    /// The fleet as shore sees it.
    pub fn view(&self) -> Option<driftnet_shore::FleetView> {
        self.boats[SHORE].view()
    }

    /// The mean share of the version's delta that the boats hold.
    pub fn share_held(&self, version: Version) -> f64 {
        let boats = &self.boats[self.world.chart.boats()];
        boats.iter().map(|boat| boat.holds(self.world.track_of(version.0), version)).sum::<f64>()
            / boats.len() as f64
    }

    pub fn refusals(&self) -> impl Iterator<Item = String> {
        self.boats
            .iter()
            .flat_map(|boat| &boat.errands.refusals)
            .map(|why| format!("a record was refused: {why}"))
    }

    /// Judges the history in each place of each shore.
    pub fn check_histories(&self, scenario: &Scenario, Outcome { report, history }: &mut Outcome) {
        let hindsight = Hindsight::new(scenario, &self.world, history);
        for shelf in self.world.chart.shores().flat_map(|shore| &self.boats[shore].shelves.now) {
            let (mut violations, coverage) = hindsight.check(shelf);
            violations.retain(|it| !report.violations.contains(it));
            report.violations.extend(violations);
            report.histories.push(coverage);
        }
    }

    /// What the boats have noted since the last call, in time order.
    pub fn take_notes(&mut self) -> Vec<Note> {
        let notebooks = self.boats.iter_mut().filter_map(|boat| boat.notebook.as_mut());
        let mut notes: Vec<_> = notebooks.flat_map(|notebook| notebook.notes.drain(..)).collect();
        notes.sort_by_key(|note| note.at);
        notes
    }

    /// Moves time on to `until`, skipping the windows in which nothing happens.
    pub fn run(
        &mut self,
        until: Micros,
        mut record: impl FnMut(Micros, Station, Happening),
        mut tap: impl FnMut(&Outgoing),
    ) {
        while self.now < until {
            let next = self
                .due
                .iter()
                .copied()
                .chain(self.radios.values().filter_map(Radio::next_change))
                .chain(self.backhaul.next_change())
                .min();
            let start = next.map_or(until, |next| next.clamp(self.now, until));
            self.now = until.min(start + self.window);
            self.place_boats(start);
            while let Some((station, input)) = self.backhaul.poll(start) {
                self.boats[station].from_backhaul.push(input);
                self.due[station] = start;
            }
            self.run_boats(start, &mut record);
            self.clones.readdress(&mut self.sent, &media(&mut self.radios));
            self.sent.iter().for_each(&mut tap);
            self.run_radio();
            self.tell_the_gates();
        }
    }

    fn place_boats(&mut self, now: Micros) {
        if now >= self.world.placed_at + FIX_EVERY {
            self.world.placed_at = now - now % FIX_EVERY;
            self.world.points.copy_from_slice(media(&mut self.radios).first().points());
            self.world.other_traffic.clear();
            for (&number, radio) in &mut self.radios {
                let counters =
                    (0..self.boats.len()).map(|station| radio.medium().interface_counters(station));
                self.world.other_traffic.insert(number, counters.collect());
                let gates = (0..self.boats.len()).map(|station| radio.medium().gate_works(station));
                self.world.working_gates.insert(number, gates.collect());
            }
        }
    }

    fn run_boats(&mut self, start: Micros, record: &mut impl FnMut(Micros, Station, Happening)) {
        let (window, world) = (start..self.now, &self.world);
        let all = self.boats.iter_mut().zip(&mut self.inboxes).zip(&mut self.due);
        let mut busy: Vec<_> = all.filter(|(_, due)| **due < window.end).collect();
        // The fleet does not fit in the processor's cache. Turning back at each end finds some of it still there.
        self.goes_backwards ^= true;
        if self.goes_backwards {
            busy.reverse();
        }
        let outboxes = &self.outboxes;
        busy.par_iter_mut().with_min_len(MIN_BOATS_PER_TASK).for_each(|((boat, inbox), due)| {
            **due = boat.run(window.clone(), inbox, world);
            let thread = rayon::current_thread_index().unwrap_or(0);
            outboxes[thread].lock().expect(UNPOISONED).collect_from(boat);
        });
        let mut with_news = Vec::new();
        for outbox in self.outboxes.iter_mut().map(|outbox| outbox.get_mut().expect(UNPOISONED)) {
            self.sent.append(&mut outbox.sent);
            with_news.append(&mut outbox.with_news);
        }
        // The sorts undo the order in which the threads happened to take the boats.
        self.sent.par_sort_by_key(|sent| (sent.at, sent.from));
        with_news.sort_unstable();
        for station in with_news {
            let boat = &mut self.boats[station];
            boat.to_backhaul.drain(..).for_each(|(at, output)| self.backhaul.send(at, boat.station, output));
            for (at, event) in boat.lines.drain(..) {
                if let Happening::HeardRollback { version } = event {
                    self.world.rolled_back.insert(version);
                }
                record(at, boat.station, event);
            }
        }
    }

    fn run_radio(&mut self) {
        if self.sent.len() > self.boats.len() / 2 {
            self.radios.values().for_each(Radio::prefetch);
        }
        let mut deliver = |arrival: Arrival<Arc<Packet>>| {
            if arrival.reaches_nobody() {
                return self.lost.push(arrival.frame);
            }
            let Arrival { at, frame, intact, corrupted, .. } = arrival;
            let corrupted = corrupted.iter().map(|&(to, flips)| (to, Some(flips)));
            let packets = std::iter::repeat_n(frame, intact.len() + corrupted.len());
            for ((to, flips), packet) in intact.iter().map(|&to| (to, None)).chain(corrupted).zip(packets) {
                self.inboxes[to].push(Incoming { at, packet, flips });
                self.due[to] = self.due[to].min(at);
            }
        };
        for Outgoing { at, from, to, length, packet } in self.sent.drain(..) {
            let radio = self.radios.get_mut(&packet.radio).expect("a station has only the scenario's radios");
            radio.run_with_losses(at, &mut deliver);
            radio.send(from, to, length, packet);
        }
        self.radios.values_mut().for_each(|radio| radio.run_with_losses(self.now, &mut deliver));
        media(&mut self.radios).follow_the_first();
        self.lost.par_drain(..).with_min_len(MIN_FREES_PER_TASK).for_each(drop);
    }

    /// A gate hears of rests at the end of the window in which they were published, and so never before that.
    fn tell_the_gates(&mut self) {
        for outbox in self.outboxes.iter_mut().map(|outbox| outbox.get_mut().expect(UNPOISONED)) {
            for (station, (radio, rests)) in outbox.notices.drain(..) {
                media(&mut self.radios)
                    .of(Some(radio))
                    .for_each(|medium| medium.publish_rests(station, rests));
            }
        }
    }

    /// Lends a boat out for a change from outside. The boat gets a turn in the next window to act on it.
    fn disturb(&mut self, station: Station) -> (&mut Boat, &World) {
        self.due[station] = self.now;
        self.boats[station].is_disturbed = true;
        (&mut self.boats[station], &self.world)
    }
}

fn media(radios: &mut BTreeMap<RadioNumber, Radio<Arc<Packet>>>) -> Media<'_> {
    Media::new(radios.values_mut().map(Radio::medium))
}

impl SimFleet {
    /// The order, as a second person gives it once the scenario has required one.
    fn approved(&self, version: u32, order: Order) -> Errand {
        let order = if self.world.has_two_people {
            Order::Approve(self.digest(version), order.into())
        } else {
            order
        };
        Errand::Order(self.world.track_of(version), order)
    }

    fn digest(&self, version: u32) -> String {
        self.world.releases.get(&Version(version)).map(|it| it.model.index.to_string()).unwrap_or_default()
    }
}

impl Fleet for SimFleet {
    fn with_media<T>(&mut self, act: impl FnOnce(&mut Media) -> T) -> T {
        act(&mut media(&mut self.radios))
    }

    fn publish(
        &mut self,
        given: Given,
        version: u32,
        base: u32,
        model: &Model,
        refused_by: &[Station],
    ) -> Result<()> {
        let version = Version(version);
        let hops = self.boats[SHORE].view().map_or(driftnet_node::transfer::USUAL_HOPS, |view| view.depth());
        let (release, bundle) = self.signer.publish(
            self.world.track_of(version.0),
            version,
            Version(base),
            model,
            self.world.true_radio.as_told(),
            hops,
        )?;
        self.world.add_model(&release, self.signer.model(&release), model.hash())?;
        self.world.codewords.add(
            &release,
            Part::Delta,
            bundle.chunks.iter().map(|chunk| chunk.bytes.clone()),
        );
        refused_by.iter().for_each(|&boat| self.boats[boat].stand_in.duds.push(version.0));
        self.disturb(given.via).0.errands.add(Errand::Submit(bundle), Some(given));
        Ok(())
    }

    fn sicken(&mut self, version: u32, sickness: Sickness) -> Result<()> {
        self.world.sicknesses.insert(Version(version), sickness);
        Ok(())
    }

    fn set_weather(&mut self, boat: Station, by: f64, over: Micros) -> Result<()> {
        self.boats[boat].weather.turn(self.now, by, over);
        Ok(())
    }

    fn skew(&mut self, station: Station, by: crate::units::Shift) {
        let now = self.now;
        let (boat, world) = self.disturb(station);
        boat.skew(now, by, world);
    }

    fn misbehave(&mut self, boat: Station, misbehaviour: Misbehaviour) -> Result<()> {
        self.boats[boat].stand_in.misbehaviour = Some(misbehaviour);
        Ok(())
    }

    fn set_reply(&mut self, boat: Station, reply: Reply) -> Result<()> {
        self.boats[boat].stand_in.reply = reply;
        Ok(())
    }

    fn stage(&mut self, given: Given, version: u32, percent: f64, step_back: bool) -> Result<()> {
        let watch = Watch { step_back, ..Watch::default() };
        let staging =
            Staging { version: Version(version), percent, watch, picks: Picks::default(), named: None };
        let order = self.approved(version, Order::Stage(staging));
        self.disturb(given.via).0.errands.add(order, Some(given));
        Ok(())
    }

    fn rollout(&mut self, given: Given, version: u32, plan: Plan) -> Result<()> {
        let order = self.approved(version, Order::Begin(Version(version), plan));
        self.disturb(given.via).0.errands.add(order, Some(given));
        Ok(())
    }

    fn overreach(&mut self, via: Station, version: u32) -> Result<()> {
        let (track, plan) =
            (self.world.track_of(version), Plan { stages: vec![OVERREACH], ..Plan::default() });
        let stage = Order::Stage(plan.staging(Version(version), OVERREACH));
        let own = Order::Approve(self.digest(version), stage.clone().into());
        for order in [stage, own, Order::Begin(Version(version), plan)] {
            self.disturb(via).0.errands.add(Errand::Overreach(track, order), None);
        }
        Ok(())
    }

    fn pause_rollout(&mut self, given: Given, version: u32) -> Result<()> {
        let order = Errand::Order(self.world.track_of(version), Order::Pause(Version(version)));
        self.disturb(given.via).0.errands.add(order, Some(given));
        Ok(())
    }

    fn resume_rollout(&mut self, given: Given, version: u32) -> Result<()> {
        let order = Errand::Order(self.world.track_of(version), Order::Resume(Version(version)));
        self.disturb(given.via).0.errands.add(order, Some(given));
        Ok(())
    }

    fn rollback(&mut self, version: u32, via: Station) -> Result<()> {
        let bundle =
            self.signer.rollback(self.world.track_of(version), Version(version), self.world.chart.id(via))?;
        self.disturb(via).0.errands.add(Errand::Submit(bundle), None);
        Ok(())
    }

    fn rotate(&mut self, via: Station) -> Result<()> {
        if !self.signer.has_export {
            self.export(via)?;
        }
        let bundle = self.signer.rotate()?;
        self.disturb(via).0.errands.add(Errand::Submit(bundle), None);
        Ok(())
    }

    fn export(&mut self, from: Station) -> Result<()> {
        self.signer
            .take_export(self.boats[from].ledgers().context("the station is down, and cannot export")?);
        Ok(())
    }

    fn inspect(&mut self, shore: Station) -> Result<crate::checker::Standing> {
        self.boats[shore].standing().context("shore is down")
    }

    fn vouch(&mut self, via: Station) -> Result<()> {
        self.disturb(via).0.errands.add(Errand::Order(Default::default(), Order::Vouch), None);
        Ok(())
    }

    fn instruct(&mut self, given: Given, order: Order) -> Result<()> {
        self.world.has_two_people |= matches!(order, Order::RequireTwoPeople(true));
        let track = order.version().map(|version| self.world.track_of(version.0)).unwrap_or_default();
        self.disturb(given.via).0.errands.add(Errand::Order(track, order), Some(given));
        Ok(())
    }

    fn revoke(&mut self, via: Station, boats: &[Station]) -> Result<()> {
        let bundle = self.signer.revoke(boats)?;
        self.disturb(via).0.errands.add(Errand::Submit(bundle), None);
        Ok(())
    }

    fn take_answers(&mut self) -> Vec<(Micros, Given, Answer)> {
        self.world
            .chart
            .shores()
            .flat_map(|shore| std::mem::take(&mut self.boats[shore].errands.answers))
            .collect()
    }

    fn view_from(&mut self, shore: Station) -> Result<driftnet_shore::FleetView> {
        self.boats[shore].view_with_whole_log().context("it is down")
    }

    fn set_backhaul_side(&mut self, stations: &[Station], side: usize) {
        self.backhaul.set_side(self.now, stations, side);
    }

    fn destroy(&mut self, station: Station) {
        self.backhaul.lose_disk(station);
    }

    fn set_life(&mut self, station: Station, from: Life, to: Life) {
        let now = self.now;
        self.backhaul.set_life(now, station, to);
        let (boat, world) = self.disturb(station);
        boat.set_life(now, from, to, world);
    }

    fn disk(&self, station: Station) -> Arc<dyn Disk> {
        self.boats[station].disk.clone()
    }

    fn tamper(&mut self, station: Station, tamper: Tamper) -> Result<()> {
        if tamper.replaces_data() {
            self.backhaul.lose_disk(station);
        }
        if let Tamper::CopyData(sister) = tamper {
            let image = self.boats[sister].image(self.now);
            self.boats[station].take_data_folder(&image);
        }
        let is_a_backup = tamper == Tamper::RestoreBackup;
        self.boats[station].tamper(self.now, tamper, &self.provisioned[station]);
        if is_a_backup {
            self.boats[station].mark_restored(&self.world)?;
        }
        Ok(())
    }

    fn start_clone(&mut self, boat: Station, hull: Station) -> Result<()> {
        let image = self.boats[boat].image(self.now);
        self.boats[hull].become_a_clone(boat, &image);
        self.clones.add(boat, hull);
        self.set_life(hull, Life::Down, Life::Awake);
        Ok(())
    }

    fn lose_clones(&mut self, boat: Station) {
        self.clones.remove(boat).into_iter().for_each(|hull| self.set_life(hull, Life::Awake, Life::Down));
    }

    fn lacks_manifest(&self, station: Station, version: u32) -> bool {
        self.boats[station]
            .ledgers()
            .is_some_and(|all| all.iter().all(|ledger| ledger.release(Version(version)).is_none()))
    }

    fn holds(&mut self, station: Station, version: u32) -> f64 {
        self.boats[station].holds(self.world.track_of(version), Version(version))
    }
}
