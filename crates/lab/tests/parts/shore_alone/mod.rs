//! The shore station on a disk whose power can be cut. The test plays the boats: 200, on four islands.

#![allow(dead_code, reason = "each test file uses its own share")]

pub use crate::common::fleet;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use driftnet_lab::sim::disk::MemoryDisk;
use driftnet_node::{RadioNumber, RadioSetup, wire::*, *};
use driftnet_release::{
    TrackName,
    verdict::{Clock, Logbook, Metric},
    *,
};
use driftnet_shore::{Event, *};
use driftnet_store::{Job, Noted, Store};
use fleet::{Fleet, Published, noise, one_file};

pub const BOATS: u16 = 200;
pub const ISLAND: u16 = 50;
pub const MOST_RELEASES: usize = 4;
pub const VOLUMES_KEPT: u32 = 2;
pub const NEW: Version = Version(2);

pub static FLEET: LazyLock<Fleet> = LazyLock::new(|| Fleet::new(one_file(&noise(0, 2000))));
pub static RELEASE: LazyLock<Published> =
    LazyLock::new(|| FLEET.publish(&FLEET.factory, one_file(&noise(1, 2000))));
static SHORE: LazyLock<Credentials> = LazyLock::new(|| credentials(vec![FLEET.rollout_key.clone()]));

pub fn credentials(keys: Vec<Secret<role::Rollout>>) -> Credentials {
    let member = |boat| Member { id: BoatId(boat), name: format!("boat{boat}"), key: key(boat).public() };
    let roster = Roster { boats: (1..=BOATS).map(member).collect() }.sign(&FLEET.root, &FLEET.trust);
    Credentials::new(keys, Roster::verify(&roster, &FLEET.trust).unwrap())
}

pub fn key(boat: u16) -> Secret<role::Boat> {
    Secret::from_seed(Hash::of(&boat.to_le_bytes()).0)
}

/// An island's first boat is its strait.
pub fn way_to_shore(boat: u16) -> BoatId {
    let strait = (boat - 1) / ISLAND * ISLAND + 1;
    BoatId(if boat == strait { 0 } else { strait })
}

/// The live releases that have stages, oldest first.
pub fn staged_releases(ledger: &Ledger) -> Vec<(Version, Vec<verdict::Stage<'_>>)> {
    let stages = |release| ledger.stages(release).iter().filter(|it| it.retry == 0).map(Stage::for_verdict);
    let mut releases: Vec<_> = ledger.staged().map(|(it, _)| (it.version, stages(it).collect())).collect();
    releases.reverse();
    releases
}

pub fn follow(logbook: &mut Logbook, now: Time, ledger: &Ledger) {
    let releases = staged_releases(ledger);
    logbook.follow(
        now,
        &Vec::from_iter(releases.iter().map(|(version, stages)| (version.0.into(), &stages[..]))),
    );
}

pub fn health_of(logbook: &Logbook, now: Time) -> Health {
    let measurements = logbook.measurements(now);
    let (score, watched_s) = (measurements.latest(Metric::SCORE).map(Score::new), measurements.ran_s);
    Health { score, watched_s, is_low: logbook.is_low(now), measurements, ..Health::default() }
}

/// The name under which every order is given.
pub const OPERATOR: &str = "ada";

/// The signer of a rollout key that shore does not hold.
#[derive(Default)]
pub struct OutsideSigner {
    pub mood: Mood,
    pub calls: usize,
    unanswered: Vec<SigningRequest>,
}

#[derive(Default, PartialEq)]
pub enum Mood {
    #[default]
    Signs,
    Hangs,
    Fails,
    Lies,
}

pub struct ShoreAlone {
    /// The number that shore has at its next start, and how fast its wall clock is then.
    pub id: BoatId,
    pub clock_lead_s: u64,
    /// How far ahead the boats take shore's clock to be.
    pub heard_lead_s: u32,
    pub signer: OutsideSigner,
    pub node: Station,
    pub disk: Arc<MemoryDisk>,
    /// Every cohort that was ever let out to sea, with its percent.
    pub cohorts: Vec<(f64, BTreeSet<BoatId>)>,
    /// The power is cut in the middle of the job after this many more.
    pub jobs_until_cut: usize,
    /// While this is set, no job ends.
    pub disk_hangs: bool,
    /// The disk begins to hang when it is next given a stage.
    pub disk_hangs_from_a_stage: bool,
    /// The records that shore has sent a piece of.
    pub sent: BTreeSet<RecordTag>,
    /// The latest list that shore has sent.
    pub missing_list: MissingList,
    pub signed_missing_list: Bytes,
    /// Every question that shore has sent.
    pub questions: Vec<Question>,
    /// What each boat last said. If it is polled, it says so again.
    pub reports: BTreeMap<BoatId, Report>,
    store: Store,
    jobs: VecDeque<Job>,
    pub answers: Vec<(Ticket, Result<(), String>)>,
    now: Duration,
    serial: u32,
    /// Everything that has entered the audit log, in any start.
    logged: Vec<AuditAction>,
    /// The last list whose poll the boats have answered.
    answered: Stamp,
}

impl ShoreAlone {
    /// Makes a shore that holds the release, and has heard nobody.
    pub fn new() -> Self {
        let disk = Arc::new(MemoryDisk::new(Arc::default(), 100_000_000));
        Store::provision(&*disk, &FLEET.trust, &FLEET.factory.model).unwrap();
        let (node, store) = start(&disk, (Duration::ZERO, 0), BoatId::SHORE, SHORE.clone());
        let (cohorts, missing_list, reports, answers, now, serial) = Default::default();
        let mut station = Self {
            id: BoatId::SHORE,
            clock_lead_s: 0,
            heard_lead_s: 0,
            signer: OutsideSigner::default(),
            node,
            disk,
            cohorts,
            jobs_until_cut: usize::MAX,
            disk_hangs: false,
            disk_hangs_from_a_stage: false,
            sent: BTreeSet::new(),
            jobs: VecDeque::new(),
            missing_list,
            signed_missing_list: Bytes::new(),
            questions: Vec::new(),
            reports,
            store,
            answers,
            now,
            serial,
            logged: Vec::new(),
            answered: Stamp::default(),
        };
        station.publish(&RELEASE);
        station.tick();
        station
    }

    /// The next start is that of a new station.
    pub fn lose_disk(&mut self) {
        self.disk = Arc::new(MemoryDisk::new(Arc::default(), 100_000_000));
        Store::provision(&*self.disk, &FLEET.trust, &FLEET.factory.model).unwrap();
        self.store = Store::open(self.disk.clone(), Arc::new(Direct)).unwrap().0;
    }

    pub fn restart(&mut self) {
        self.restart_as(SHORE.clone());
    }

    pub fn restart_without_its_key(&mut self) {
        self.restart_as(credentials(Vec::new()));
    }

    pub fn restart_with_the_next_key(&mut self, next: Secret<role::Rollout>) {
        self.restart_as(credentials(vec![FLEET.rollout_key.clone(), next]));
    }

    pub fn restart_with_an_outside_key(&mut self) {
        self.restart_as(credentials(Vec::new()).with_outside_keys(vec![FLEET.rollout_key.public()], [9; 32]));
    }

    /// The test must then serve the shared log.
    pub fn restart_among_several(&mut self) {
        self.restart_as_member(Membership { name: "shore".into(), is_founder: true });
    }

    pub fn restart_as_member(&mut self, membership: Membership) {
        self.restart_as(SHORE.clone().among_several(membership));
    }

    /// Returns whether the signer has answered a request.
    fn serve_signer(&mut self) -> bool {
        while let Some(request) = self.node.poll_signing_request() {
            self.signer.calls += 1;
            self.signer.unanswered.push(request);
        }
        let Some(&request) = self.signer.unanswered.last() else { return false };
        let answer = match self.signer.mood {
            Mood::Signs => Ok(FLEET.rollout_key.sign_name(request.name).unwrap()),
            Mood::Hangs => return false,
            Mood::Fails => Err("it is out of reach".into()),
            Mood::Lies => Ok([7; 64]),
        };
        self.signer.unanswered.pop();
        self.node.handle_signature(self.time(), request, answer);
        true
    }

    pub fn restart_as(&mut self, credentials: Credentials) {
        (self.node, self.store) = start(&self.disk, (self.now, self.clock_lead_s), self.id, credentials);
        self.answers.clear();
        self.jobs.clear();
        self.tick();
    }

    /// The notes of the audit log, as a second place would hold them.
    pub fn notes(&self) -> Vec<Bytes> {
        Store::open(Arc::new(self.disk.fork()), Arc::new(Direct)).unwrap().1.notes
    }

    /// Starts again, with these notes from a second place.
    pub fn restart_with(&mut self, notes: Vec<Bytes>) {
        self.add_notes(notes);
        self.restart();
    }

    /// Only the next start finds them.
    pub fn add_notes(&mut self, notes: Vec<Bytes>) {
        let sure = notes.into_iter().map(|note| Noted { record: None, note: Some(note) }).collect();
        self.store.run(Job::SaveOrders { sure, refusable: Vec::new() });
    }

    /// Only the next start finds it.
    pub fn add_record(&mut self, record: Verified<Record>) {
        self.store.run(Job::SaveRecords(vec![record]));
    }

    /// `None` if the power was cut before the answer.
    pub fn order(&mut self, order: Order) -> Option<Result<(), String>> {
        self.answers.clear();
        let ticket = self.node.order_as(self.time(), TrackName::DEFAULT, order, Some(OPERATOR.into()));
        self.answer(ticket)
    }

    pub fn publish(&mut self, version: &Published) -> Option<Result<(), String>> {
        let bundle = BundlePart { records: version.records.clone(), chunks: version.chunks.clone() };
        self.hand_in(bundle)
    }

    fn hand_in(&mut self, bundle: BundlePart) -> Option<Result<(), String>> {
        let now = self.time();
        let ticket = self.node.submit(now, bundle);
        self.answer(ticket)
    }

    pub fn submit(&mut self, record: &Verified<Record>) -> Option<Result<(), String>> {
        self.hand_in(BundlePart { records: vec![record.clone()], chunks: vec![] })
    }

    fn answer(&mut self, ticket: Ticket) -> Option<Result<(), String>> {
        self.carry_out();
        for _ in 0..60 {
            if let Some((_, result)) = self.answers.iter().find(|(answered, _)| *answered == ticket) {
                return Some(result.clone());
            }
            self.wait(1);
        }
        None
    }

    /// The boats that shore polls meanwhile say again what they last said.
    pub fn wait(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.pass_a_second();
            if std::mem::replace(&mut self.answered, self.missing_list.stamp) == self.missing_list.stamp {
                continue;
            }
            for boat in self.missing_list.polled.clone() {
                if let Some(mut last) = self.reports.get(&boat).cloned() {
                    self.serial += 1;
                    (last.serial, last.stamp) = (self.serial, self.missing_list.stamp);
                    last.health.measurements.until = self.clock();
                    self.deliver(last.sign(&key(boat.0), &FLEET.trust));
                }
            }
        }
    }

    pub fn pass_a_second(&mut self) {
        self.now += Duration::from_secs(1);
        self.tick();
    }

    pub fn skip_to(&mut self, time: Time) {
        self.now = time - Time(0);
    }

    /// Shore's wall clock began with the test.
    pub fn clock(&self) -> Clock {
        Clock(self.now.as_secs() as u32 + self.heard_lead_s)
    }

    pub fn has_logged(&self, test: impl Fn(&AuditAction) -> bool) -> bool {
        self.logged.iter().any(test)
    }

    pub fn last_finding(&self) -> Finding {
        let finding = |entry: Entry| match entry.action {
            AuditAction::Judged { finding, .. } => Some(*finding),
            _ => None,
        };
        self.view().audit.into_iter().rev().find_map(finding).expect("shore has judged a version")
    }

    pub fn view(&self) -> FleetView {
        self.node.fleet(self.time()).unwrap()
    }

    pub fn percent(&self) -> f64 {
        self.node.ledger().staged_percent(&RELEASE.release)
    }

    pub fn is_rolled_back(&self) -> bool {
        self.node.ledger().is_rolled_back(&RELEASE.release)
    }

    /// A boat in range has the same records.
    pub fn meet_a_boat(&mut self) {
        self.receive(Message::Hello(self.node.ledger().digest()));
    }

    /// These boats report that they are well, each as `amend` has it, and shore has a look.
    pub fn hear(&mut self, boats: impl IntoIterator<Item = u16>, amend: impl Fn(&mut Report)) {
        let reports = boats.into_iter().map(|boat| self.report(boat)).collect();
        self.hear_reports(reports, amend);
    }

    /// Every boat reports, and those that run the new version have fallen.
    pub fn hear_a_sickness(&mut self) {
        let reports = (1..=BOATS).map(|boat| self.sick_report(boat)).collect();
        self.hear_reports(reports, |_| {});
    }

    fn hear_reports(&mut self, reports: Vec<Report>, amend: impl Fn(&mut Report)) {
        self.meet_a_boat();
        for mut report in reports {
            let boat = report.boat;
            amend(&mut report);
            self.deliver(report.sign(&key(boat.0), &FLEET.trust));
            self.reports.insert(report.boat, report);
        }
        self.wait(6);
    }

    /// The boat is well, and has soaked on whatever the stages let it run.
    pub fn report(&mut self, boat: u16) -> Report {
        self.report_scoring(boat, 0.95)
    }

    /// The boat has fallen, if the stages let it run the new version.
    pub fn sick_report(&mut self, boat: u16) -> Report {
        self.report_scoring(boat, 0.5)
    }

    fn report_scoring(&mut self, boat: u16, on_new: f64) -> Report {
        self.serial += 1;
        let staged = self.node.ledger().allows(&RELEASE.release, BoatId(boat));
        let (running, score) = if staged { (NEW, on_new) } else { (Version::FACTORY, 0.95) };
        let state =
            State { running: Some(running), newest: NEW, held_percent: 100, waiting: None, refused: None };
        Report {
            serial: self.serial,
            health: self.health_after_a_soak(boat, running, score),
            hops: 2,
            neighbours: vec![way_to_shore(boat)],
            stamp: self.missing_list.stamp,
            ..Report::new(BoatId(boat), state)
        }
    }

    /// What a boat's logbook says if it scored 0.95 until it heard of the stages, and `score` for a whole soak since.
    fn health_after_a_soak(&self, boat: u16, running: Version, score: f64) -> Health {
        let at = |seconds| Time(0) + Duration::from_secs(seconds);
        let mut logbook =
            Logbook::new(at(0), BoatId(boat), Some(Duration::from_secs(10)), Default::default());
        let sample =
            |logbook: &mut Logbook, time, score| logbook.note_sample(at(time), &[(Metric::SCORE, score)]);
        logbook.note_load(at(0), Version::FACTORY.0.into());
        (10..=120).step_by(10).for_each(|time| sample(&mut logbook, time, 0.95));
        follow(&mut logbook, at(120), self.node.ledger());
        if running != Version::FACTORY {
            logbook.note_load(at(120), running.0.into());
        }
        (130..=420).step_by(10).for_each(|time| sample(&mut logbook, time, score));
        logbook.set_clock(at(420), self.clock());
        health_of(&logbook, at(420))
    }

    pub fn deliver(&mut self, report: Bytes) {
        self.serial += 1;
        let envelopes = vec![Envelope { priority: Priority::Soon, report }];
        self.receive(Message::Reports(Batch {
            to: BoatId::SHORE,
            number: self.serial as u16,
            hops: 1,
            envelopes,
        }));
    }

    pub fn receive(&mut self, message: Message) {
        let (now, body) = (self.time(), Body::Messages(vec![message]));
        let generation = self.node.keyring().generation();
        self.node.handle_frame(
            now,
            RadioNumber::FIRST,
            &Frame { radio: RadioNumber::FIRST, sender: BoatId(1), generation, body, is_floor: false },
        );
        self.carry_out();
    }

    pub fn time(&self) -> Time {
        Time(0) + self.now
    }

    fn tick(&mut self) {
        let now = self.time();
        self.node.handle_timeout(now);
        self.carry_out();
    }

    fn overhear(&mut self, datagram: &[u8]) {
        let Body::Messages(messages) = Frame::open(self.node.keyring(), datagram).unwrap().body else {
            return;
        };
        match &messages[..] {
            [Message::MissingList(bytes)] => {
                (self.missing_list, self.signed_missing_list) =
                    (MissingList::claimed(bytes).unwrap(), bytes.clone());
            }
            [Message::Question(bytes)] => {
                self.questions.push(Question::claimed(bytes).unwrap());
                self.questions.dedup();
            }
            others => self.sent.extend(others.iter().filter_map(|message| match message {
                Message::Piece(piece) => Some(piece.record),
                _ => None,
            })),
        }
    }

    pub fn carry_out(&mut self) {
        loop {
            while let Some(output) = self.node.poll_output() {
                match output {
                    Output::Job(job) => {
                        self.disk_hangs |= self.disk_hangs_from_a_stage && saves_a_stage(&job);
                        self.jobs.push_back(job)
                    }
                    Output::Send { datagram, .. } => self.overhear(&datagram.seal()),
                    Output::Submitted { ticket, result } => {
                        self.answers.push((ticket, result.map_err(|it| it.to_string())))
                    }
                    Output::Event(_, Event::Audit { entry }) => self.logged.push(entry.action),
                    Output::Event(_, Event::Cohort { percent, boats, .. }) => {
                        self.cohorts.push((percent, boats.into_iter().collect()));
                    }
                    _ => {}
                }
            }
            if self.serve_signer() {
                continue;
            }
            if self.disk_hangs || !self.jobs.pop_front().is_some_and(|job| self.run(job)) {
                return;
            }
        }
    }

    /// Returns whether the power stayed on.
    fn run(&mut self, job: Job) -> bool {
        let (done, usage) = self.disk.timed(self.now, || self.store.run(job));
        self.jobs_until_cut = self.jobs_until_cut.wrapping_sub(1);
        let cut = self.jobs_until_cut == usize::MAX;
        if cut {
            self.disk.power_cut(self.now + usage.took * (self.serial % 5) / 4, self.serial.into());
        }
        self.now += usage.took;
        if cut {
            self.restart()
        } else {
            let now = self.time();
            self.node.handle_done(now, done)
        }
        !cut
    }
}

fn saves_a_stage(job: &Job) -> bool {
    let Job::SaveOrders { refusable, .. } = job else { return false };
    let mut entries = refusable.iter().flat_map(|it| it.note.as_ref().map(Entry::from_note));
    entries.any(|entry| matches!(entry.action, AuditAction::Staged { .. }))
}

fn start(
    disk: &Arc<MemoryDisk>,
    (now, lead_s): (Duration, u64),
    id: BoatId,
    credentials: Credentials,
) -> (Station, Store) {
    let (store, contents) = Store::open(disk.clone(), Arc::new(Direct)).unwrap();
    let settings = settings(id, key(0), now.as_secs());
    (Station::new(settings, Some(credentials), contents, Time(0) + now, now.as_secs() + lead_s), store)
}

pub fn settings(id: BoatId, key: Secret<role::Boat>, seed: u64) -> Settings {
    Settings {
        id,
        licence: Licence { station: id, key: key.public() }.sign(&FLEET.root, &FLEET.trust),
        key,
        frame_key: FrameKey([0; 32]),
        radios: vec![
            RadioSetup::new(
                RadioNumber::FIRST,
                Radio { kind: RadioKind::Links, bits_per_second: 2_000_000, share: 1.0 },
                &Default::default(),
            )
            .unwrap(),
        ],
        sample_every: Default::default(),
        may_switch: Vec::new(),
        retention: Retention {
            releases: MOST_RELEASES,
            audit_volumes: VOLUMES_KEPT.try_into().unwrap(),
            ..Retention::SHORE
        },
        seed: seed + 1000 * driftnet_lab::seed::shift() + (u64::from(id.0) << 32),
    }
}
