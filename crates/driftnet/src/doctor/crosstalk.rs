//! Whether a station's radios drown each other, as they do if they are near in frequency or their antennas are close.
//!
//! Each radio is tried while the others send. They may carry vessel control, so they send only in short bursts: during one
//! train of probes, and while an answer is awaited.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use driftnet_host::probe::{Kind, Notes};
use driftnet_node::{Radio, RadioNumber, wire::MAX_DATAGRAM};

use super::{
    Findings,
    survey::{RadioPath, Survey, TRAIN},
    timers,
};

/// A station is asked this many times at most. Where a fifth of the frames are lost, 64% of the askings are answered.
const ASKINGS: usize = 12;
/// With this many answers, the radio can hear. A sound one at that loss falls short once in 150 tests.
const ENOUGH_ANSWERS: usize = 4;
/// One that falls short is deafened only if it does this many times better alone, since its path may just be poor.
const DEAFENED: usize = 3;
/// Two radios that take turns need twice the time. This much is taken as proof.
const SLOWED: f64 = 1.5;
/// The others begin this many frames early. A small frame and its answer would otherwise be over before they are on the air.
const LEAD_FRAMES: u32 = 4;
const ADVICE: &str = "put the radios in different bands, and their antennas further apart";

/// A radio that works alone, and its way to one station.
pub struct Trial {
    survey: Survey,
    path: RadioPath,
    /// How long a full frame takes, by the config or as measured, whichever is longer.
    frame: Duration,
}

pub fn examine(working: BTreeMap<RadioNumber, Trial>, findings: &mut Findings) {
    let mut working = Vec::from_iter(working);
    for _ in 0..working.len() {
        let [(number, tried), others @ ..] = &mut working[..] else { return };
        if others.is_empty() {
            return;
        }
        let tested = tried.beside(others).map_err(|error| error.context(format!("radio {number}")));
        findings
            .check("crosstalk", tested.map(|()| format!("radio {number}: it works while the others send")));
        working.rotate_left(1);
    }
}

type Others = [(RadioNumber, Trial)];

impl Trial {
    pub fn new(survey: Survey, path: RadioPath, nominal: Radio) -> Self {
        let measured = Duration::from_micros(path.train.frame_time(TRAIN / 4).unwrap_or(0.0) as u64);
        Self { survey, path, frame: measured.max(nominal.bare_airtime(MAX_DATAGRAM)) }
    }

    fn beside(&mut self, others: &mut Others) -> Result<()> {
        let session = while_sending(others, || {
            let session =
                self.survey.send_probes(&self.path.by, &[Kind::Train; TRAIN as usize], Duration::ZERO);
            // A train that has to take turns is on the air for twice as long.
            thread::sleep(self.frame * 2 * u32::from(TRAIN));
            session
        })?;
        let mut answers = self.ask(session, others, ENOUGH_ANSWERS)?;
        if let heard @ ..ENOUGH_ANSWERS = answers.len() {
            let proof = DEAFENED * heard.max(1);
            answers.extend(self.ask(session, &mut [], proof)?);
            ensure!(answers.len() < heard + proof, "few or no answers come while the others send; {ADVICE}");
        }
        let (train, alone) = (answers.pop().unwrap_or_default(), self.path.train.heard);
        ensure!(
            train.heard > alone / 2,
            "{} of its {TRAIN} frames arrive while the others send, and {alone} when it is alone; {ADVICE}",
            train.heard
        );
        let slowdown = train.frame_time(TRAIN / 4).unwrap_or(0.0) / self.frame.as_micros() as f64;
        ensure!(
            slowdown < SLOWED,
            "its frames take {slowdown:.1} times as long while the others send; {ADVICE}"
        );
        Ok(())
    }

    /// Asks until it has had the `wanted` number of answers, or has asked often enough.
    fn ask(&mut self, session: u32, others: &mut Others, wanted: usize) -> Result<Vec<Notes>> {
        let ask = |_| {
            thread::sleep(timers::ANSWER_INTERVAL);
            while_sending(others, || self.survey.ask(&self.path, session)).transpose()
        };
        (0..ASKINGS).filter_map(ask).take(wanted).collect()
    }

    /// Keeps the radio busy, and its queue short.
    fn send_until(&mut self, is_over: &AtomicBool) -> Result<()> {
        let mut next = Instant::now();
        while !is_over.load(Ordering::Relaxed) {
            self.survey.send_filler(&self.path)?;
            next += self.frame;
            thread::sleep(next.saturating_duration_since(Instant::now()));
        }
        Ok(())
    }
}

fn while_sending<T>(others: &mut Others, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let is_over = &AtomicBool::new(false);
    let lead = others.iter().map(|(_, it)| it.frame * LEAD_FRAMES).max().unwrap_or_default();
    thread::scope(|scope| {
        let senders = Vec::from_iter(others.iter_mut().map(|(_, it)| scope.spawn(|| it.send_until(is_over))));
        thread::sleep(lead);
        let result = work();
        is_over.store(true, Ordering::Relaxed);
        senders.into_iter().try_for_each(|sender| sender.join().expect("sending does not panic")).and(result)
    })
}
