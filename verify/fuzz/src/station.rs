//! A node with no disk: its jobs end at once.

use std::{sync::LazyLock, time::Duration};

use bytes::Bytes;
use driftnet_node::{RadioNumber, RadioSetup, wire::*, *};
use driftnet_release::*;
use driftnet_shore::{Credentials, Membership};
use driftnet_store::{Mark, *};

use crate::{FLEET, SECOND, boat_key, roster};

/// Enough chunks and symbols for a schedule. The bytes are all zero, and so are the symbols.
const CHUNK_SIZE: usize = 64 * SYMBOL_SIZE;
const CHUNKS: u16 = 6;

static CHUNK: LazyLock<Verified<Chunk>> = LazyLock::new(|| {
    let bytes = Bytes::from(vec![0; CHUNK_SIZE]);
    Chunk::verify(bytes.clone(), Hash::of(&bytes), &Direct).unwrap()
});

/// The station holds two thirds of it.
pub static MOVING: LazyLock<(Release, Verified<Record>)> = LazyLock::new(|| {
    let delta = Delta {
        base: FLEET.factory.release.id(),
        len: CHUNK_SIZE as u64 * u64::from(CHUNKS),
        cut: Cut { chunk_size: CHUNK_SIZE as u32, expansion: 4 },
        chunks: vec![CHUNK.hash; CHUNKS.into()],
    };
    FLEET.sign(&Manifest { delta: Some(delta), ..(*SECOND.release).clone() })
});

static SHORE: LazyLock<Credentials> = LazyLock::new(|| {
    let roster = Roster::verify(&roster().sign(&FLEET.root, &FLEET.trust), &FLEET.trust).unwrap();
    Credentials::new(vec![FLEET.rollout_key.clone()], roster)
});
pub static LICENCE: LazyLock<Bytes> =
    LazyLock::new(|| Licence { station: BoatId(1), key: KEYS[1].public() }.sign(&FLEET.root, &FLEET.trust));
static KEYS: LazyLock<[Secret<role::Boat>; 2]> = LazyLock::new(|| [0, 1].map(BoatId).map(boat_key));

pub struct Station {
    pub node: driftnet_shore::Station,
    pub now: Time,
    /// The entries that shore has saved.
    pub notes: Vec<Bytes>,
}

impl Station {
    /// Awake, and in the middle of a download.
    pub fn new(id: BoatId, kind: RadioKind) -> Self {
        Self::with_radios(id, kind, 1.0, 1)
    }

    pub fn with_radios(id: BoatId, kind: RadioKind, share: f64, radios: usize) -> Self {
        Self::start_as(id, credentials(id), kind, share, radios, Self::downloading())
    }

    pub fn among_several_shores() -> Self {
        let credentials = SHORE.clone().among_several(Membership { name: "shore".into(), is_founder: true });
        Self::start_as(BoatId::SHORE, Some(credentials), RadioKind::Links, 1.0, 1, Self::downloading())
    }

    pub fn downloading() -> Contents {
        let (release, record) = MOVING.clone();
        Contents {
            preloaded: Default::default(),
            unproven: Default::default(),
            is_the_daemons_own: false,
            runs_from_memory: false,
            stop_owed_for: Default::default(),
            factory: FLEET.factory.release.clone(),
            tracks: Vec::new(),
            countdowns: None,
            has_run: true,
            is_inherited: false,
            only_relays: false,
            highest_start: None,
            journal: None,
            service: None,
            short_starts: 0,
            is_planned_start: false,
            slowest_load_s: 0,
            trust: FLEET.trust.clone(),
            records: vec![record],
            deltas: vec![(release, BitSet::full(4))],
            built: vec![FLEET.factory.release.clone()],
            marks: vec![(FLEET.factory.release.clone(), Mark::Loaded)],
            detector_may_have: vec![FLEET.factory.release.clone()],
            unfinished: Vec::new(),
            loose_blocks: Vec::new(),
            checkpoints: Default::default(),
            measurements: None,
            hold: driftnet_store::Reading::Absent,
            holds_in_second: Vec::new(),
            latest_summary: None,
            summaries: Vec::new(),
            notes: Vec::new(),
            current_fallback: None,
            is_unsettled: false,
            from_second: None,
            second_is_unread: false,
            shores_checkpoint: [None, None],
            second_is_blank: false,
        }
    }

    pub fn start(id: BoatId, kind: RadioKind, share: f64, contents: Contents) -> Self {
        Self::start_as(id, credentials(id), kind, share, 1, contents)
    }

    fn start_as(
        id: BoatId,
        credentials: Option<Credentials>,
        kind: RadioKind,
        share: f64,
        radios: usize,
        contents: Contents,
    ) -> Self {
        let radio = Radio { kind, bits_per_second: 2_000_000, share };
        let setup = |number| RadioSetup::new(number, radio, &Default::default()).unwrap();
        let settings = Settings {
            id,
            key: KEYS[usize::from(id.0)].clone(),
            licence: LICENCE.clone(),
            frame_key: FrameKey([0; 32]),
            radios: RadioNumber::all().take(radios).map(setup).collect(),
            may_switch: Vec::new(),
            sample_every: Default::default(),
            retention: Retention::BOAT,
            seed: 1,
        };
        let mut node = driftnet_shore::Station::new(settings, credentials, contents, Time(0), 0);
        node.handle_host_clocks(Time(0), HostClocks { boot: journal::BootId(2), uptime: Duration::ZERO, unix_s: 0 });
        let mut station = Self { node, now: Time(0), notes: Vec::new() };
        station.wait(Duration::from_secs(21));
        station
    }

    pub fn hear(&mut self, sender: BoatId, body: Body) {
        self.hear_on(RadioNumber::FIRST, sender, body);
    }

    pub fn hear_on(&mut self, radio: RadioNumber, sender: BoatId, body: Body) {
        let frame = Frame { radio, sender, generation: Generation::FOUNDING, body, is_floor: false };
        self.node.handle_frame(self.now, radio, &frame);
        self.carry_out();
    }

    /// Shore signs nothing until it has.
    pub fn meet_a_boat(&mut self) {
        self.hear(BoatId(1), Body::Messages(vec![Message::Hello(self.node.ledger().digest())]));
        self.wait(Duration::from_secs(1));
    }

    /// Its timers fire late, as after a stall, and then on time for a while.
    pub fn wait(&mut self, span: Duration) {
        self.now += span;
        for _ in 0..4 {
            self.node.handle_timeout(self.now);
            self.carry_out();
            self.now = self.node.poll_timeout().min(self.now + span);
        }
    }

    fn carry_out(&mut self) {
        while let Some(output) = self.node.poll_output() {
            let done = match output {
                Output::Job(Job::SaveRecords(records)) => Done::SaveRecords(records, Ok(())),
                Output::Job(Job::SaveOrders { sure, refusable }) => {
                    self.notes.extend(sure.into_iter().chain(refusable).filter_map(|it| it.note));
                    Done::SaveOrders(Ok(()))
                }
                Output::Job(Job::SaveJournal(_)) => Done::SaveJournal(Ok(())),
                Output::Job(Job::Assemble(chunk, symbols)) => {
                    let sound = symbols.iter().all(|symbol| symbol.bytes[0] == 0);
                    Done::Assemble(chunk, sound.then_some(()).ok_or(JobError::Damaged))
                }
                Output::Job(Job::Encode(chunk, xor, numbers)) => {
                    let others = vec![CHUNK.clone(); xor.chunks().len()];
                    let code = chunk.release.layout(chunk.part).code(chunk.number);
                    Done::Encode(chunk, Ok(CHUNK.encode(code, numbers, xor, &others, &Zeros)))
                }
                _ => continue,
            };
            self.node.handle_done(self.now, done);
        }
    }
}

fn credentials(id: BoatId) -> Option<Credentials> {
    id.is_shore().then(|| SHORE.clone())
}

struct Zeros;

impl Math for Zeros {
    fn encode(&self, _: Code, _: &Bytes, wanted: std::ops::Range<u16>) -> Vec<Symbol> {
        wanted
            .map(|number| Symbol { number, xor: XorSet::NONE, half: None, bytes: CHUNK.bytes.slice(..SYMBOL_SIZE) })
            .collect()
    }

    fn encode_sum(&self, _: Code, _: &[&Bytes], numbers: &[u16]) -> Vec<Bytes> {
        vec![CHUNK.bytes.slice(..SYMBOL_SIZE); numbers.len()]
    }
}
