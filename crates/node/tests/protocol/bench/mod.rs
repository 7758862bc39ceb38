//! One boat on a real folder. The test decides when each job runs, and when and how the detector answers.

#![allow(dead_code, reason = "each test file uses its own share")]

#[path = "../../../../release/tests/common/mod.rs"]
pub mod fleet;

use std::{
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
    time::Duration,
};

use driftnet_node::{RadioNumber, RadioSetup, wire::*, *};
use driftnet_release::*;
use driftnet_store::*;
use driftnet_transfer::tdma::{self, Beacon, Params, Schedule};
use fleet::{Fleet, Published, noise, one_file, overwritten};
use tempfile::TempDir;

pub static FLEET: LazyLock<Fleet> = LazyLock::new(|| Fleet::new(one_file(&noise(0, 20_000))));

/// This file stands for a config that has the command, and so outlasts a restart.
const HAS_MAY_SWITCH: &str = "has-may-switch";
const NEIGHBOUR: BoatId = BoatId(2);
static NEIGHBOURS_KEY: LazyLock<Secret<role::Boat>> = LazyLock::new(|| Secret::from_seed([5; 32]));

/// `base` with a few bytes changed. No two calls with different arguments make the same model.
pub fn publish(version: u32, base: &Published) -> Published {
    let model = one_file(&overwritten(&base.model.blocks[0], version as usize * 1000, 500));
    let next = FLEET.publish(base, model);
    let (release, record) = FLEET.sign(&Manifest { version: Version(version), ..(*next.release).clone() });
    Published { release, records: vec![record], ..next }
}

pub struct Bench {
    pub node: Node,
    /// The command that the detector is running.
    pub call: Option<DetectorCall>,
    /// Set whenever the node asks for `health` to be run.
    pub wants_a_sample: bool,
    pub events: Vec<Event>,
    pub sent: Vec<bytes::Bytes>,
    /// Whom each frame so far was for, if not for everyone.
    pub addressed: Vec<Option<BoatId>>,
    /// Of the key that the neighbours send under.
    pub generation: Generation,
    pub now: Time,
    radio: Radio,
    /// The neighbours that have sent their licences, and will not again.
    pub licensed: BitSet,
    proofs: u64,
    store: Store,
    waiting: Vec<Job>,
    /// Jobs that have run, of which the node has not been told.
    pub ended: Vec<Done>,
    folder: TempDir,
}

impl Bench {
    /// Just started on the factory version, and not yet awake.
    pub fn new() -> Self {
        Self::on(RadioKind::Links)
    }

    pub fn on(kind: RadioKind) -> Self {
        Self::capped(kind, 1.0)
    }

    pub fn capped(kind: RadioKind, share: f64) -> Self {
        Self::with(Radio { kind, bits_per_second: 2_000_000, share })
    }

    pub fn with(radio: Radio) -> Self {
        let folder = TempDir::new().unwrap();
        Store::provision(&RealDisk::new(folder.path()), &FLEET.trust, &FLEET.factory.model).unwrap();
        let mut bench = Self::start(folder, radio, Time(0), None).in_earshot();
        bench.pass(1);
        bench
    }

    pub fn restart(self) -> Self {
        self.restart_alone().in_earshot()
    }

    /// From its next start on, the boat has a `may_switch` command.
    pub fn set_may_switch(&self) {
        std::fs::write(self.path(HAS_MAY_SWITCH), "").unwrap();
    }

    /// The boat hears no station until the test says so.
    pub fn restart_alone(self) -> Self {
        Self::start(self.folder, self.radio, self.now, None)
    }

    /// The daemon finds the last run's note of how long it has owed a `stop`.
    pub fn restart_owing(self, spent: Option<Duration>) -> Self {
        let edit = |contents: &mut Contents| contents.stop_owed_for = spent;
        Self::start_with(self.folder, self.radio, self.now, None, Default::default(), edit).in_earshot()
    }

    pub fn restart_awaiting_the_second_place(self) -> Self {
        let edit = |contents: &mut Contents| contents.second_is_unread = true;
        Self::start_with(self.folder, self.radio, self.now, None, Default::default(), edit).in_earshot()
    }

    pub fn resume_suspicion(&mut self, spent: Duration) {
        self.node.resume_suspicion(TrackName::DEFAULT, spent);
        self.carry_out();
    }

    /// A neighbour has the same records, and the boat has listened for long enough to believe it.
    pub fn woken(self) -> Self {
        self.woken_by(NEIGHBOUR)
    }

    pub fn woken_by(mut self, station: BoatId) -> Self {
        self.receive(station, Body::Messages(vec![Message::Hello(self.node.ledger().digest())]));
        self.wait(2.0);
        self
    }

    /// A frame that says nothing, so the boat is not alone, and waits its 20 s in vain for agreement.
    fn in_earshot(mut self) -> Self {
        self.receive(NEIGHBOUR, Body::Messages(Vec::new()));
        self
    }

    /// Restarts with a `health` command, which the test must answer.
    pub fn restart_sampling(self, every: Duration) -> Self {
        Self::start(self.folder, self.radio, self.now, Some(every)).in_earshot()
    }

    /// Restarts the boat as if the program that had used the folder were the first release, and had left this checkpoint.
    pub fn upgrade_sampling(
        self,
        every: Duration,
        release: &Release,
        checkpoint: driftnet_store::Checkpoint,
    ) -> Self {
        let edit = |contents: &mut Contents| {
            contents.measurements = None;
            contents.checkpoints.insert(release.id(), checkpoint);
        };
        Self::start_with(self.folder, self.radio, self.now, Some(every), Default::default(), edit)
            .in_earshot()
    }

    pub fn restart_signing_its_talk(self) -> Self {
        let mut config = transfer::Config::default();
        config.tdma.signed_talk = true;
        Self::start_with(self.folder, self.radio, self.now, None, config, |_| {}).in_earshot()
    }

    /// The second radio is like the first.
    pub fn restart_with_two_radios(self) -> Self {
        let setup = |number| RadioSetup::new(number, self.radio, &Default::default()).unwrap();
        let radios = RadioNumber::all().take(2).map(setup).collect();
        Self::start_on(self.folder, radios, self.now, None, |_| {}).in_earshot()
    }

    fn start(folder: TempDir, radio: Radio, now: Time, sample_every: Option<Duration>) -> Self {
        Self::start_with(folder, radio, now, sample_every, transfer::Config::default(), |_| {})
    }

    fn start_with(
        folder: TempDir,
        radio: Radio,
        now: Time,
        sample_every: Option<Duration>,
        config: transfer::Config,
        edit: impl FnOnce(&mut Contents),
    ) -> Self {
        let radios = vec![RadioSetup::new(RadioNumber::FIRST, radio, &config).unwrap()];
        Self::start_on(folder, radios, now, sample_every, edit)
    }

    fn start_on(
        folder: TempDir,
        radios: Vec<RadioSetup>,
        now: Time,
        sample_every: Option<Duration>,
        edit: impl FnOnce(&mut Contents),
    ) -> Self {
        let radio = radios[0].radio;
        let (key, disk) = (Secret::from_seed([4; 32]), Arc::new(RealDisk::new(folder.path())));
        let identity = Some(Identity { boat: BoatId(1), key: Some(key.public()) });
        let (store, mut contents) =
            Store::open_as(identity, disk, Arc::new(Direct), None, Remembered::default()).unwrap();
        edit(&mut contents);
        let node = Node::new(
            Settings {
                id: BoatId(1),
                key,
                licence: bytes::Bytes::new(),
                frame_key: FrameKey([0; 32]),
                radios,
                sample_every: sample_every.map(|every| (TrackName::DEFAULT, every)).into_iter().collect(),
                may_switch: Vec::from_iter(
                    folder.path().join(HAS_MAY_SWITCH).exists().then_some(TrackName::DEFAULT),
                ),
                retention: Retention::BOAT,
                seed: 1 + shift(),
            },
            contents,
            now,
        );
        let mut bench = Self {
            node,
            call: None,
            wants_a_sample: false,
            events: vec![],
            sent: vec![],
            addressed: vec![],
            generation: Generation::FOUNDING,
            now,
            radio,
            licensed: BitSet::default(),
            proofs: 0,
            store,
            waiting: vec![],
            ended: vec![],
            folder,
        };
        bench.carry_out();
        bench
    }

    pub fn hear(&mut self, record: &Verified<Record>) {
        let piece = Piece { record: record.id.into(), number: 0, count: 1, bytes: record.bytes.clone() };
        self.receive(NEIGHBOUR, Body::Messages(vec![Message::Piece(piece)]));
    }

    /// Three neighbours keep a schedule for the delta, in rounds of 2.7 s, and say that so much of this one has arrived.
    pub fn hear_beacons(&mut self, version: &Published, delivery: Fraction) {
        let schedule = self.schedule(version);
        let beacon = Beacon {
            tag: schedule.tag(),
            clock: self.now.0 / Beacon::TICK,
            is_delegate: true,
            ttl: 2,
            idle: 0,
            delivery,
            worst_delivery: Fraction::ONE,
            needs: tdma::Needs { chunks: BitSet::full(1), partial: Vec::new() },
            own: tdma::Claim::default(),
            one_hop: Vec::new(),
            two_hop: Vec::new(),
            gap: None,
            schedule: Some(schedule),
        };
        for boat in [2, 3, 4] {
            self.receive(
                BoatId(boat),
                Body::Messages(vec![tdma::Message::Beacon(Box::new(beacon.clone())).into()]),
            );
        }
    }

    pub fn schedule(&self, version: &Published) -> Schedule {
        let stream = stream_id(version.release.id(), Part::Delta);
        let params = Params {
            from: 0,
            frame_time: 6000,
            delay: 30_000,
            delivery: Fraction(204),
            frames: 400,
            overhead: 0,
            duty: Fraction::ONE,
            short_rests: None,
            has_long_steps: false,
            phase: None,
        };
        let expires = self.now.0 + 60_000_000;
        Schedule { stream, coordinator: BoatId::SHORE, latency: 0, expires, params, next: None }
    }

    /// Symbols enough for the whole part. The boat takes them only if it wants them.
    pub fn hear_part(&mut self, version: &Published, part: Part) {
        let chunks = match part {
            Part::Delta => version.chunks.iter().map(|chunk| chunk.bytes.clone()).collect(),
            Part::Index => vec![Index::of(&version.model, &Direct).unwrap().bytes().clone()],
            Part::Model => version.model.blocks.clone(),
        };
        for (number, chunk) in (0..).zip(chunks) {
            let id = ChunkId { stream: stream_id(version.release.id(), part), number };
            let code = version.release.layout(part).code(number);
            for symbol in code.encode(&chunk, 0..code.needed()) {
                self.receive(NEIGHBOUR, Body::Symbol(id, symbol));
            }
        }
    }

    /// The manifest, the delta and a stage arrive and are saved. No other lane moves.
    pub fn deliver(&mut self, version: &Published) {
        self.hear(&version.records[0]);
        self.hear(&FLEET.stage(&version.release, 100.0));
        self.work(&[Lane::Records]);
        self.hear_part(version, Part::Delta);
        self.work(&[Lane::Chunks]);
    }

    /// Runs the lane's next job, and says whether there was one. `Swaps` takes in `Verifies` and `Marks`, and so stands for all
    /// the jobs of a change of version, in the order that they were asked for.
    pub fn run_job(&mut self, lane: Lane) -> bool {
        let is_of_a_change = |job: &Job| matches!(job.lane(), Lane::Verifies | Lane::Marks);
        let next = self
            .waiting
            .iter()
            .position(|job| job.lane() == lane || lane == Lane::Swaps && is_of_a_change(job));
        self.ended.extend(next.map(|at| self.store.run(self.waiting.remove(at))));
        next.is_some()
    }

    pub fn is_waiting_to_build(&self) -> bool {
        self.waiting.iter().any(|job| matches!(job, Job::Build { .. }))
    }

    /// Fails every job that is waiting to change `current`, as a read-only disk would.
    pub fn fail_swaps(&mut self) {
        let refused = || Err(JobError::Disk(std::io::ErrorKind::ReadOnlyFilesystem.into()));
        for job in std::mem::take(&mut self.waiting) {
            match job {
                Job::Swap(release) => self.ended.push(Done::Swap(release, refused())),
                Job::Unlink(release) => self.ended.push(Done::Unlink(release, refused())),
                other => self.waiting.push(other),
            }
        }
    }

    /// Answers the verification that is waiting as a read error would.
    pub fn fail_to_read(&mut self) {
        let at =
            self.waiting.iter().position(|job| job.verifies().is_some()).expect("a verification is waiting");
        let Job::Verify(release) = self.waiting.remove(at) else { panic!("it is the factory version's") };
        let (error, if_lasting) = (std::io::Error::other("input/output error"), JobError::Damaged.into());
        self.ended.push(Done::Verify(release, Err(JobError::Unreadable { error, if_lasting })));
        self.report_jobs();
    }

    /// What `driftnet recover` would choose.
    pub fn recover(&self) -> Result<Version, JobError> {
        let (store, contents) =
            Store::open(Arc::new(RealDisk::new(self.folder.path())), Arc::new(Direct)).unwrap();
        store.recover(&contents, || false).map(|release| release.version)
    }

    pub fn report_jobs(&mut self) {
        for done in std::mem::take(&mut self.ended) {
            self.node.handle_done(self.now, done);
            self.carry_out();
        }
    }

    /// Runs these lanes until they are idle.
    pub fn work(&mut self, lanes: &[Lane]) {
        self.report_jobs();
        while lanes.iter().any(|&lane| self.run_job(lane)) {
            self.report_jobs();
        }
    }

    pub fn answer(&mut self, ok: bool) {
        self.answer_with(Answer::of(ok));
    }

    pub fn answer_with(&mut self, answer: Answer) {
        let call = self.call.take().expect("the detector is running a command");
        self.node.handle_detector(self.now, TrackName::DEFAULT, call.hook, answer);
        self.carry_out();
    }

    /// Time passes, and nothing else happens.
    pub fn wait(&mut self, seconds: f64) {
        self.now += Duration::from_secs_f64(seconds);
        self.node.handle_timeout(self.now);
        self.carry_out();
    }

    /// Time passes, every lane works, and the detector takes any model that is there.
    pub fn pass(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.work(&Lane::ALL);
            while let Some(call) = &self.call {
                self.answer(self.path(&call.folder).exists());
                self.work(&Lane::ALL);
            }
            self.wait(1.0);
        }
    }

    /// The messages that the boat has sent since this was last called.
    pub fn take_said(&mut self) -> Vec<Message> {
        let messages =
            |datagram: bytes::Bytes| match Frame::open(self.node.keyring(), &datagram).unwrap().body {
                Body::Messages(messages) => messages,
                Body::Symbol(..) => Vec::new(),
            };
        self.sent.drain(..).flat_map(messages).collect()
    }

    pub fn path(&self, path: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(path)
    }

    /// Whether `folder` holds this version's model.
    pub fn holds(&self, folder: impl AsRef<Path>, version: &Published) -> bool {
        std::fs::read(self.path(folder).join("model.bin")).is_ok_and(|bytes| bytes == version.model.blocks[0])
    }

    pub fn runs(&self, version: &Published) -> bool {
        self.node.status().running == Some(version.release.version) && self.holds(CURRENT, version)
    }

    /// Talk on a channel is signed for its sender, whose licence comes with the first of it. Route adverts get a proof.
    pub fn receive(&mut self, sender: BoatId, mut body: Body) {
        if let Body::Messages(messages) = &mut body
            && !messages.iter().any(|message| matches!(message, Message::Proof(_)))
        {
            let needs_one = messages.iter().any(|message| matches!(message, Message::Search(_)));
            if needs_one
                || self.radio.kind == RadioKind::Channel && messages.iter().any(Message::can_be_signed)
            {
                self.proofs += 1;
                let (key, serial) = (&*NEIGHBOURS_KEY, self.proofs << u16::BITS);
                let licence = (needs_one || self.licensed.insert(sender.0))
                    .then(|| Licence { station: sender, key: key.public() }.sign(&FLEET.root, &FLEET.trust));
                let proof =
                    Proof::new(messages, serial, key, licence.unwrap_or_default(), FLEET.trust.fleet());
                messages.push(Message::Proof(proof));
            }
        }
        self.receive_as_it_is(sender, body);
    }

    pub fn receive_as_it_is(&mut self, sender: BoatId, body: Body) {
        self.node.handle_frame(
            self.now,
            RadioNumber::FIRST,
            &Frame { radio: RadioNumber::FIRST, sender, generation: self.generation, body, is_floor: false },
        );
        self.carry_out();
    }

    fn carry_out(&mut self) {
        while let Some(output) = self.node.poll_output() {
            match output {
                Output::Job(job) => self.waiting.push(job),
                Output::Detector(call) => assert_eq!(self.call.replace(call), None, "one call at a time"),
                Output::AbortDetector(_) => self.call = None,
                Output::Event(_, event) => self.events.push(event),
                Output::Send { to, datagram, .. } => {
                    self.sent.push(datagram.seal());
                    self.addressed.push(to);
                }
                Output::Sample(_) => self.wants_a_sample = true,
                Output::Submitted { .. } => {}
            }
        }
    }
}

/// `DRIFTNET_SHIFT` gives the node other dice, as it does in the lab.
fn shift() -> u64 {
    std::env::var("DRIFTNET_SHIFT").map_or(0, |it| it.parse().unwrap())
}

/// A boat that runs version 2.
pub fn on_second() -> (Bench, Published) {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.deliver(&second);
    bench.pass(30);
    assert!(bench.runs(&second));
    (bench, second)
}
