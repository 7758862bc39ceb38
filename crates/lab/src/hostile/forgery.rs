//! Things that look right and are not: symbols, records, reports and messages.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use driftnet_node::{Ledger, Time, wire::Message};
use driftnet_release::{
    BoatId, Charter, Chunk, Code, Direct, Epoch, Hash, Health, Manifest, Math, Record, Report, Rollback,
    SYMBOL_SIZE, Score, Secret, Stage, Stamp, State, Symbol, TrackName, Verified, Version,
    verdict::{Clock, Logbook, Metric},
};
use rand::{RngExt, seq::IndexedRandom};

use crate::{
    seed::{Dice, dice},
    sickness::WELL,
};

pub(super) fn noise(dice: &mut Dice, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    dice.fill(&mut bytes[..]);
    bytes.into()
}

pub(super) fn wrong_bytes(seed: u64) -> Bytes {
    noise(&mut dice(seed, "wrong bytes", 0), SYMBOL_SIZE)
}

/// Only a verified symbol can be sealed, so the arithmetic that makes one is swapped for a liar's.
pub(super) fn pass_off(symbol: Symbol) -> Verified<Symbol> {
    struct Liar(Symbol);
    impl Math for Liar {
        fn encode(&self, _: Code, _: &Bytes, _: Range<u16>) -> Vec<Symbol> {
            vec![self.0.clone()]
        }
    }
    let nothing = Chunk::verify(Bytes::new(), Hash::of(&[]), &Direct).expect("it has its own hash");
    nothing.encode(Code::new(0, 2), 0..1, Default::default(), &[], &Liar(symbol)).remove(0)
}

/// A manifest for the next version, or a stage or rollback for a true release, under keys of the forger's own.
pub(super) fn record(ledger: &Ledger, dice: &mut Dice) -> Option<Verified<Record>> {
    let (root, release_key, rollout_key) = (key(dice), key(dice), key(dice));
    let (release, rollout) = (release_key.public(), rollout_key.public());
    let charter = Charter { root: root.public(), release, rollout, ..*ledger.trust().charter() };
    let (trust, newest) = (charter.sign(&root).ok()?, ledger.live().next()?);
    let (release, version, epoch) = (newest.id(), newest.version, Epoch::FIRST);
    match dice.random_range(0..3) {
        0 => Manifest { version: Version(version.0 + 1), epoch, ..(**newest).clone() }
            .sign(&release_key, &trust),
        1 => Stage::for_all(release, version, epoch).sign(&rollout_key, &trust),
        _ => Rollback { track: TrackName::DEFAULT, version, epoch }.sign(&rollout_key, &trust),
    }
    .ok()
}

fn key<R: driftnet_release::Role>(dice: &mut Dice) -> Secret<R> {
    Secret::from_seed(dice.random())
}

/// Says that `boat` was well, has run the version on trial for a whole soak, and has this score on it. The measurements
/// end at `clock`, and come from a true logbook that is given a made-up past.
pub(super) fn report(
    ledger: &Ledger,
    boat: BoatId,
    serial: u32,
    (stamp, clock): (Stamp, Clock),
    score: f64,
) -> Option<Report> {
    const EVERY: Duration = Duration::from_secs(10);
    const SAMPLES: u32 = 33;
    let (release, stage) = ledger.on_trial()?;
    let stages: Vec<_> = ledger.stages(release).iter().map(Stage::for_verdict).collect();
    let sample = |logbook: &mut Logbook, from: Time, score: f64| {
        (1..=SAMPLES).for_each(|at| logbook.note_sample(from + EVERY * at, &[(Metric::SCORE, score)]));
        from + EVERY * SAMPLES
    };
    let mut logbook = Logbook::new(Time(0), boat, Some(EVERY), Default::default());
    logbook.note_load(Time(0), Version::FACTORY.0.into());
    let switched = sample(&mut logbook, Time(0), WELL);
    logbook.follow(switched, &[(release.version.0.into(), &stages)]);
    logbook.note_load(switched, release.version.0.into());
    let soak = Duration::from_secs(stage.plan.soak_s.into());
    let now = sample(&mut logbook, switched + soak.saturating_sub(EVERY * SAMPLES), score);
    logbook.set_clock(now, clock);

    let measurements = logbook.measurements(now);
    let (running, newest) = (Some(release.version), release.version);
    let state = State { running, newest, held_percent: 100, waiting: None, refused: None };
    let (is_low, watched_s) = (score < WELL, measurements.ran_s);
    let health =
        Health { score: Some(Score::new(score)), watched_s, is_low, measurements, ..Health::default() };
    Some(Report { serial, health, stamp, ..Report::new(boat, state) })
}

/// The message with a few of its bytes changed, if that is still a message.
pub(super) fn mutated(message: &Message, dice: &mut Dice) -> Option<Message> {
    let mut bytes = postcard::to_stdvec(message).ok()?;
    for _ in 0..dice.random_range(1..=3) {
        let at = dice.random_range(..bytes.len());
        let changes = [bytes[at] ^ 1 << dice.random_range(0..8), dice.random(), 0, 0x7f];
        bytes[at] = *changes.choose(dice)?;
    }
    bytes.extend(noise(dice, 32));
    postcard::from_bytes(&bytes).ok()
}
