//! One simulated station, boat or shore: a clock, a disk, and a daemon that can be killed or paused.

mod copies;
mod gate;
mod knowledge;
mod tampering;
mod upkeep;

use std::{
    collections::BTreeMap,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use driftnet_node::{
    Frame, HostClocks, Ledgers, OtherTraffic, Output, RadioNumber, Rests, Retention, Settings, Time,
    wire::{Body, Unsealed},
};
use driftnet_release::{BoatId, TrackName, Version, journal::BootId, verdict::Metric};
use driftnet_shore::{Event, backhaul};
use driftnet_store::{Done, Place, RECORDS, SECOND_RECORDS, Store};
use rand::RngExt;

use super::{
    captured,
    clock::Clock,
    daemon::{Daemon, Work},
    disk::MemoryDisk,
    errands::Errands,
    inspector::{Corrupted, Inspector},
    notes::Notebook,
    packet::{Incoming, Outgoing, Packet},
    shelves::Shelves,
    stand_in::StandIn,
    suspicion::Suspicion,
    wall_clock::WallClock,
    world::World,
};
use crate::{
    gnss::Gnss,
    history::{Happening, Life},
    hostile::{Attacker, Charge, Tactic, Tariff},
    scenario::{Scenario, Station, setups},
    seed::{Dice, dice, shifted_dice},
    sickness::{self, Weather},
    signer::{StationRole, key},
    units::{Micros, Shift},
};

/// Frames that wait for a paused daemon: about what Linux's default receive buffer holds.
const SOCKET_BUFFER: usize = 92;
/// One frame in this many is sealed and opened again as a check. Doing that to all takes a third of a run on links.
const SEALED_ONE_IN: u64 = 64;

pub(super) struct Boat {
    pub station: Station,
    /// The frames that the boat sent, and its lines for the history, since they were last taken.
    pub sent: Vec<Outgoing>,
    pub lines: Vec<(Micros, Happening)>,
    pub to_backhaul: Vec<(Micros, backhaul::Output)>,
    pub from_backhaul: Vec<backhaul::Input>,
    /// The rests that it has published since they were last taken, in true time.
    pub notices: Vec<(RadioNumber, Option<Rests>)>,
    told_the_gate_at: Time,
    pub notebook: Option<Box<Notebook>>,
    /// Whether the lab has changed the boat since its last turn.
    pub is_disturbed: bool,
    /// The boat under whose name this hull runs, if not its own.
    pub clone_of: Option<Station>,
    role: StationRole,
    now: Micros,
    frames_sent: u64,
    clock: Clock,
    wall_clock: WallClock,
    /// How often the computer has started, and what `clock` read when it last did.
    booted: (u32, Time),
    pub shelves: Shelves,
    gnss: Option<Gnss>,
    /// The [`World::placed_at`] of the boat's last fix.
    fixed_at: Option<Micros>,
    pub disk: Arc<MemoryDisk>,
    /// The boat's second place. Every fault of `disk` strikes here too, except corruption and faults that name one
    /// place.
    second: Arc<MemoryDisk>,
    /// A copy of both disks, with the bytes that were corrupt at the time.
    snapshot: Option<([MemoryDisk; 2], Corrupted)>,
    corruption_due: Vec<(PathBuf, u64)>,
    inspector: Inspector,
    pub stand_in: StandIn,
    knowledge: knowledge::Knowledge,
    daemon: Option<Box<Daemon>>,
    suspicions: Vec<Suspicion>,
    attacker: Option<Box<Attacker>>,
    /// The node's deadline, and the true time at which its timer will fire.
    timer: Option<(Time, Micros)>,
    paused_at: Option<Micros>,
    /// The total length of the pauses that have ended.
    paused_for: Micros,
    pub errands: Errands,
    seeds: Dice,
    /// When the detector first loaded each version, and the noise in its scores.
    loaded_at: BTreeMap<u32, Micros>,
    noise: Dice,
    score_offset: f64,
    pub weather: Weather,
}

impl Boat {
    /// A new boat is down until it is started.
    pub fn new(scenario: &Scenario, station: Station, role: StationRole, disk: MemoryDisk) -> Self {
        let disk = Arc::new(disk);
        Self {
            station,
            sent: Vec::new(),
            lines: Vec::new(),
            to_backhaul: Vec::new(),
            from_backhaul: Vec::new(),
            notices: Vec::new(),
            told_the_gate_at: Time(0),
            notebook: Notebook::new(station),
            is_disturbed: true,
            clone_of: None,
            role,
            now: 0,
            frames_sent: 0,
            clock: Clock::new(scenario.fleet.clock_ppm, dice(scenario.seed, "clock", station as u64)),
            wall_clock: WallClock::default(),
            booted: (0, Time(0)),
            shelves: Shelves::default(),
            gnss: Gnss::new(scenario, station),
            fixed_at: None,
            inspector: Inspector::new(disk.clone()),
            second: Arc::new(disk.blank()),
            disk,
            stand_in: StandIn::default(),
            snapshot: None,
            corruption_due: Vec::new(),
            knowledge: Default::default(),
            daemon: None,
            suspicions: scenario.tracks().map(Suspicion::new).collect(),
            attacker: None,
            timer: None,
            paused_at: None,
            paused_for: 0,
            errands: Errands::new(scenario.chart.has_several_shores() && scenario.chart.is_shore(station)),
            loaded_at: BTreeMap::new(),
            noise: dice(scenario.seed, "health", station as u64),
            score_offset: sickness::offset(scenario, station),
            weather: Weather::default(),
            seeds: shifted_dice(scenario.seed, "node", station as u64),
        }
    }

    pub fn set_life(&mut self, now: Micros, from: Life, to: Life, world: &World) {
        self.now = now;
        self.paused_for += self.paused_at.take().map_or(0, |since| now - since);
        match (from, to) {
            (_, Life::Paused) => self.paused_at = Some(now),
            (_, Life::Down) => self.kill(),
            (_, Life::Hostile { tactic, charge, acting }) => {
                self.kill();
                self.attacker = acting.then(|| self.capture(tactic, charge, world)).flatten();
            }
            (Life::Down, Life::Awake) => self.start(world),
            (_, Life::Awake) => {}
        }
        self.jot(|notebook, now| {
            notebook.take_events(now);
            notebook.interrupt(now, false);
        });
    }

    pub fn skew(&mut self, now: Micros, by: Shift, world: &World) {
        self.wall_clock.jump(by);
        let (time, unix_s) = (self.time(), self.wall_clock.unix_s(now.max(self.now), world.shore_keeps_time));
        self.daemon.iter_mut().for_each(|daemon| daemon.node.set_wall_clock(time, unix_s));
        self.read_clocks(world);
    }

    fn read_clocks(&mut self, world: &World) {
        let (time, unix_s) = (self.time(), self.wall_clock.unix_s(self.now, world.shore_keeps_time));
        let boot = BootId((self.station as u32) << 16 | self.booted.0);
        let clocks = HostClocks { boot, uptime: time - self.booted.1, unix_s };
        self.daemon.iter_mut().for_each(|daemon| daemon.node.handle_host_clocks(time, clocks));
    }

    pub fn ledgers(&self) -> Option<&Ledgers> {
        self.daemon.as_ref().map(|daemon| daemon.node.ledgers())
    }

    pub fn view(&self) -> Option<driftnet_shore::FleetView> {
        self.daemon.as_ref()?.node.fleet(self.time())
    }

    pub fn view_with_whole_log(&mut self) -> Option<driftnet_shore::FleetView> {
        let (mut view, time, node) = (self.view()?, self.time(), &mut self.daemon.as_mut()?.node);
        for track in node.ledgers().trust().tracks().into_iter().skip(1) {
            view.audit.extend(node.fleet_on(time, track)?.audit.into_iter().filter(|it| it.track == track));
        }
        Some(view)
    }

    pub fn holds(&self, track: TrackName, version: Version) -> f64 {
        let knowing = self.daemon.iter().filter(|daemon| daemon.node.ledgers().of(track).is_ok());
        let releases = knowing.flat_map(|daemon| daemon.node.status_of(track).releases);
        let mut held = releases.filter(|release| release.version == version);
        held.next().map_or(0.0, |release| release.held_bytes as f64 / release.delta_bytes as f64)
    }

    /// Goes through everything that happens to the boat in the window, and returns when the next thing does. A panic
    /// ends only this daemon, as it would at sea, and goes into the history.
    pub fn run(&mut self, window: Range<Micros>, inbox: &mut Vec<Incoming>, world: &World) -> Micros {
        self.now = window.start;
        inbox.sort_by_key(|incoming| incoming.at);
        if self.paused_at.is_some() {
            inbox.truncate(SOCKET_BUFFER);
            return Micros::MAX;
        }
        self.take_fix(world);
        let arriving = inbox.partition_point(|incoming| incoming.at < window.end);
        let frames = &inbox[..arriving];
        let own_turn = match &mut self.attacker {
            Some(attacker) => {
                Ok(captured::run(attacker, self.station, world, window, frames, &mut self.sent))
            }
            None => catch_unwind(AssertUnwindSafe(|| self.serve(frames, window.end, world))),
        };
        let own_turn = own_turn.unwrap_or_else(|_| {
            self.kill();
            self.note([Happening::Exited { reason: "it panicked; see standard error".into() }]);
            Micros::MAX
        });
        let own_turn = own_turn.min(self.tell_the_gate(world));
        inbox.drain(..arriving);
        self.jot(Notebook::take_events);
        inbox.first().map_or(own_turn, |incoming| own_turn.min(incoming.at))
    }

    /// A fix wakes nobody. A node is told the latest when it next has something to do, and could not use it sooner.
    fn take_fix(&mut self, world: &World) {
        if self.fixed_at.replace(world.placed_at) == Some(world.placed_at) {
            return;
        }
        let (time, fix) =
            (self.time(), self.gnss.as_mut().and_then(|gnss| gnss.fix(world.points[self.station])));
        // With no receiver, a computer's time of day agrees with nobody's.
        let time_of_day = self.gnss.as_ref().map_or(time.0, |gnss| self.now + gnss.time_lead);
        self.daemon.iter_mut().for_each(|daemon| daemon.node.handle_time_of_day(time, time_of_day));
        self.daemon.iter_mut().for_each(|daemon| daemon.node.handle_position(time, fix));
        self.attacker.iter_mut().for_each(|attacker| attacker.handle_position(Time(self.now), fix));
        for (radio, _) in &world.radios[self.station] {
            if let Some((daemon, counters)) = self.daemon.as_mut().zip(world.other_traffic.get(radio)) {
                daemon.node.handle_counters(time, *radio, counters[self.station]);
            }
        }
    }

    fn serve(&mut self, frames: &[Incoming], until: Micros, world: &World) -> Micros {
        let Some(mut daemon) = self.daemon.take() else { return Micros::MAX };
        if std::mem::take(&mut self.is_disturbed) || daemon.is_shore() {
            self.react(&mut daemon, world);
        }
        for input in std::mem::take(&mut self.from_backhaul) {
            daemon.node.handle_backhaul(self.time(), input);
            self.react(&mut daemon, world);
        }
        for &Incoming { at, ref packet, flips } in frames {
            self.catch_up(&mut daemon, at, world);
            self.now = self.now.max(at);
            if let Some(frame) = packet.frame.as_ref().filter(|_| flips.is_none()) {
                self.jot(|notebook, _| notebook.heard(frame));
            }
            let damaged = flips.zip(packet.datagram.as_ref()).map(|(flips, sent)| flips.apply(sent));
            match damaged.map(|damaged| Frame::open(daemon.node.keyring(), &damaged)) {
                None => packet
                    .frame
                    .iter()
                    .for_each(|frame| daemon.node.handle_frame(self.time(), packet.radio, frame)),
                Some(Ok(frame)) => daemon.node.handle_frame(self.time(), packet.radio, &frame),
                Some(Err(_)) => {}
            }
            // Nearly all frames are symbols, which reach no part of a boat but its transfer.
            match packet.frame {
                Some(Frame { body: Body::Symbol(..), .. }) if !daemon.is_shore() => {
                    self.take_outputs(&mut daemon, world);
                    self.set_timer(&daemon);
                }
                _ => self.react(&mut daemon, world),
            }
        }
        let next = self.catch_up(&mut daemon, until, world);
        self.daemon = Some(daemon);
        next
    }

    fn settings(&mut self, world: &World) -> Settings {
        let named = self.clone_of.unwrap_or(self.station);
        let id = world.chart.id(named);
        let retention = if id.is_shore() { Retention::SHORE } else { Retention::BOAT };
        // As in a config, a limit that is set holds for shore too.
        let shelved = if world.kept_deltas == retention.deltas { retention.shelved } else { 0 };
        Settings {
            id,
            key: key(world.seed, id),
            licence: world.licences[named].clone(),
            frame_key: world.frame_key.clone(),
            radios: setups(&world.radios[self.station], &world.transfer),
            sample_every: world.load_times.keys().map(|&track| (track, self.role.sample_every)).collect(),
            may_switch: world.load_times.keys().copied().filter(|_| world.has_may_switch).collect(),
            retention: Retention { deltas: world.kept_deltas, shelved, ..retention },
            seed: self.seeds.random(),
        }
    }

    fn capture(&mut self, tactic: Tactic, charge: Charge, world: &World) -> Option<Box<Attacker>> {
        let (_, contents) = Store::open(self.disk.clone(), world.math.clone()).ok()?;
        let tariff = Tariff::new(charge, &world.true_radio);
        Some(Box::new(Attacker::new(tactic, tariff, self.settings(world), contents, Time(self.now))))
    }

    fn start(&mut self, world: &World) {
        self.inspector.start();
        self.wall_clock.started = self.now;
        self.from_backhaul.clear();
        match Daemon::start(
            self.settings(world),
            self.role.credentials.clone(),
            [&self.disk, &self.second],
            self.time(),
            self.wall_clock.unix_s(self.now, world.shore_keeps_time),
            world,
        ) {
            Ok(mut daemon) => {
                if world.true_radio.unyielding.iter().any(|name| name == world.chart.name(self.station)) {
                    daemon.node.state_other_traffic(RadioNumber::FIRST, OtherTraffic::Absent);
                }
                let is_unwritable = self.disk.bars_writes_to(RECORDS[0], self.disk_time())
                    && self.second.bars_writes_to(SECOND_RECORDS, self.disk_time());
                self.note(is_unwritable.then_some(Happening::StartedUnwritable));
                self.daemon = Some(Box::new(daemon));
                self.read_clocks(world);
            }
            Err(error) => self.note([Happening::Exited { reason: error.to_string() }]),
        }
    }

    fn kill(&mut self) {
        self.disk.kill(self.disk_time());
        self.second.kill(self.disk_time());
        self.corrupt_what_waited();
        self.suspicions.iter_mut().for_each(Suspicion::outlive_the_daemon);
        self.errands.outlive_the_daemon(self.now);
        self.timer = None;
        if let Some(daemon) = self.daemon.take() {
            self.check_fallbacks(&daemon);
        }
    }

    fn check_fallbacks(&mut self, daemon: &Daemon) {
        let id = daemon.node.id();
        for ledger in
            daemon.node.ledgers().iter().filter(|it| id.is_shore() || it.trust().is_run_by(it.track(), id))
        {
            self.note(self.inspector.fallbacks(self.disk_time(), ledger).map(|it| it.on(ledger.track())));
        }
    }

    /// Ends the work and fires the timers that are due before `until`. Returns when the next one is due.
    fn catch_up(&mut self, daemon: &mut Daemon, until: Micros, world: &World) -> Micros {
        loop {
            let timer = self.timer.map_or(Micros::MAX, |(_, fires)| fires);
            let next = daemon.next_end().map_or(timer, |awake| timer.min(awake + self.paused_for));
            if next >= until {
                return next;
            }
            self.now = self.now.max(next);
            match daemon.finish(self.awake()) {
                Some(Work::Job(done)) => {
                    if matches!(done, Done::RemoveVersion(..) | Done::Build(..)) {
                        self.check_fallbacks(daemon);
                    }
                    if let Done::Assemble(chunk, Ok(())) | Done::SaveChunk(chunk, Ok(())) = &done {
                        self.inspector.fetched(chunk);
                        self.jot(|notebook, now| notebook.decoded(now, chunk));
                    }
                    daemon.node.handle_done(self.time(), done);
                }
                Some(Work::Seen(track, line)) => {
                    if let Happening::Running { version, .. } = line {
                        self.stand_in.has.insert(track, version);
                        self.loaded_at.entry(version).or_insert(self.now);
                    } else if line == Happening::Stopped {
                        self.stand_in.has.remove(&track);
                    }
                    self.note([line.on(track)]);
                }
                Some(Work::Answer { track, hook, answer }) => {
                    daemon.node.handle_detector(self.time(), track, hook, answer);
                    self.doubt_status(track, daemon);
                }
                // A job has paused.
                None if next < timer => {}
                None => {
                    self.timer = None;
                    daemon.node.handle_timeout(self.time());
                }
            }
            self.react(daemon, world);
        }
    }

    /// Does what the node asks for, and sets its timer.
    fn react(&mut self, daemon: &mut Daemon, world: &World) {
        self.errands.submit(self.time(), &mut daemon.node);
        self.suspicions.iter_mut().for_each(|it| it.follow(self.now, &mut daemon.node));
        self.take_outputs(daemon, world);
        self.doubt_knowledge(daemon);
        let can_write = |place| if place == Place::Data { &self.disk } else { &self.second }.takes_writes();
        self.shelves.serve(&mut daemon.node, can_write);
        while let Some(output) = daemon.node.poll_backhaul() {
            self.to_backhaul.push((self.now, output));
        }
        daemon
            .node
            .verifications_in_the_way()
            .for_each(|track| daemon.lanes.give_up_verifying(self.awake(), track));
        daemon.lanes.set_reverting(self.awake(), daemon.node.is_reverting());
        if !self.corruption_due.is_empty() && !daemon.is_about_to_load() {
            self.corrupt_what_waited();
        }
        self.jot(|notebook, now| notebook.review(now, daemon.node.ledger(), world.releases.keys().copied()));
        self.set_timer(daemon);
    }

    fn take_outputs(&mut self, daemon: &mut Daemon, world: &World) {
        while let Some(output) = daemon.node.poll_output() {
            match output {
                Output::Send { radio, to, datagram } => self.send(radio, to, datagram, daemon, world),
                Output::Job(job) => daemon.lanes.queue(self.awake(), job),
                Output::Detector(call) => {
                    daemon.await_detector(self.awake(), self.stand_in.call(call, &self.disk, world))
                }
                Output::AbortDetector(track) => daemon.abort_detector(track),
                Output::Sample(call) => daemon.node.handle_sample(
                    self.time(),
                    call.track,
                    &[(Metric::SCORE, self.score(call.version, world))],
                ),
                Output::Submitted { ticket, result } => {
                    let refusal = self.errands.finish(self.now, ticket, result);
                    self.note(refusal);
                    self.errands.submit(self.time(), &mut daemon.node);
                }
                Output::Event(track, event) => {
                    super::logs::answer(&event, &mut daemon.node);
                    self.witness(track, &event, daemon, world)
                }
            }
        }
        while let Some(log) = daemon.node.poll_boat_log() {
            daemon.node.handle_boat_log_saved(log.boat, true);
            self.note(Some(super::logs::check(&log, &world.chart)));
        }
    }

    fn set_timer(&mut self, daemon: &Daemon) {
        let deadline = daemon.node.poll_timeout();
        if self.timer.is_none_or(|(set_for, _)| set_for != deadline) {
            self.timer = Some((deadline, self.clock.fires(self.now, deadline.0)));
        }
    }

    /// Opening a datagram undoes its sealing, so both are left out unless the radio can flip its bits in between.
    /// Each boat checks that on a sample of its frames. Tests also check every frame but plain symbols, which are all alike.
    fn send(
        &mut self,
        radio: RadioNumber,
        to: Option<BoatId>,
        unsealed: Unsealed,
        daemon: &Daemon,
        world: &World,
    ) {
        let mut frame = unsealed.to_frame().expect("a node sends sound frames");
        let is_plain_symbol = matches!(&frame.body, Body::Symbol(_, symbol) if symbol.xor.is_empty());
        self.frames_sent += 1;
        if self.frames_sent % SEALED_ONE_IN == 1 || cfg!(debug_assertions) && !is_plain_symbol {
            let datagram = unsealed.seal();
            assert_eq!(datagram.len(), unsealed.datagram_size());
            assert_eq!(Frame::open(daemon.node.keyring(), &datagram).as_ref(), Ok(&frame));
        }
        let (length, datagram) = (unsealed.datagram_size(), world.corrupts.then(|| unsealed.seal()));
        let findings = [
            self.inspector.frame(&mut frame, world),
            self.inspector.rolled_back(self.disk_time(), &frame, world),
        ];
        self.note(findings.into_iter().flatten());
        self.jot(|notebook, _| notebook.sent(&frame));
        let to = to.map(|to| world.chart.station(to));
        let packet = Arc::new(Packet { radio, frame: Some(frame), datagram });
        self.sent.push(Outgoing { at: self.now, from: self.station, to, length, packet });
    }

    fn score(&mut self, version: Version, world: &World) -> f64 {
        let loaded_for = self.loaded_at.get(&version.0).map_or(0, |at| self.now - at);
        let shift = self.score_offset + self.weather.at(self.now);
        sickness::score(world.sicknesses.get(&version), self.station, loaded_for, shift, &mut self.noise)
    }

    fn witness(&mut self, track: TrackName, event: &Event, daemon: &Daemon, world: &World) {
        if matches!(event, Event::Node(driftnet_node::Event::Activated { .. })) {
            self.suspicions.iter_mut().filter(|it| it.track == track).for_each(Suspicion::remove);
        }
        let lines = self.inspector.event(self.disk_time(), daemon.node.ledger_of(track), event, world);
        self.note(lines.into_iter().flatten().map(|line| line.on(track)));
    }

    fn note(&mut self, events: impl IntoIterator<Item = Happening>) {
        self.lines
            .extend(events.into_iter().filter(|_| self.clone_of.is_none()).map(|event| (self.now, event)));
    }

    /// Does nothing unless the run is watched.
    fn jot(&mut self, write: impl FnOnce(&mut Notebook, Micros)) {
        if let Some(notebook) = &mut self.notebook {
            write(notebook, self.now);
        }
    }

    /// The present, on the boat's own clock.
    fn time(&self) -> Time {
        Time(self.clock.read(self.now))
    }

    /// The present, on a clock that stands still while the boat is paused.
    fn awake(&self) -> Micros {
        self.now - self.paused_for
    }

    fn disk_time(&self) -> Duration {
        Duration::from_micros(self.awake())
    }
}
