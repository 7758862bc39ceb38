//! What a boat has measured that a restart must not cost it, and its way to the disk.
//!
//! The file is replaced whole. A boat that cannot read or write it carries on, and measures again.

use std::time::Duration;

use bytes::Bytes;
use driftnet_base::{Time, seconds};
use driftnet_release::{Hash, Version, verdict};
use driftnet_store::{Contents, Job};
use serde::{Deserialize, Serialize};

use super::{
    timers::{MAX_WAIT_SAVE_INTERVAL, MIN_WAIT_SAVE_INTERVAL, SAVE_RETRY_DELAY},
    turns::Waited,
};
use crate::{install::Installed, ledger::Ledger, output::Outputs};

/// The first byte of the file. A hash of the rest follows it.
const FORMAT: u8 = 1;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Saved {
    /// An orderly end clears this, so a start that finds it set follows a crash.
    pub is_running: bool,
    pub logbook: verdict::Saved,
    pub trials: verdict::Trials,
    pub waited: Waited,
    /// The version that waits for a safe moment, and for how long it has.
    #[serde(skip)]
    pub put_off: Option<(Version, Duration)>,
}

impl Saved {
    pub fn open(contents: &Contents, ledger: &Ledger, installed: &Installed) -> Self {
        let Some(file) = &contents.measurements else {
            return Self {
                logbook: from_checkpoint(contents, ledger, installed).unwrap_or_default(),
                ..Self::default()
            };
        };
        Self::decode(file).unwrap_or_default()
    }

    fn decode(file: &[u8]) -> Option<Self> {
        let (hash, body) = file.strip_prefix(&[FORMAT])?.split_first_chunk()?;
        let (mut saved, rest) = postcard::take_from_bytes::<Self>(body).ok()?;
        let (past, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        (saved.logbook.past, saved.put_off) = (past, postcard::from_bytes(rest).ok());
        (Hash::of(body) == Hash(*hash)).then_some(saved)
    }

    /// The time is rounded down, by a tenth at most once it is long, so that a night's wait makes few writes.
    pub fn note_wait(&mut self, put_off: Option<(Version, Duration)>) {
        self.put_off = put_off.map(|(version, waited)| {
            let is_long = waited >= 10 * MAX_WAIT_SAVE_INTERVAL;
            let step_s = if is_long { MAX_WAIT_SAVE_INTERVAL } else { MIN_WAIT_SAVE_INTERVAL }.as_secs();
            (version, seconds(waited.as_secs() / step_s * step_s))
        });
    }

    /// An earlier release ignores what follows the fields that it knows.
    fn encode(&self) -> Vec<u8> {
        let body = match (&self.logbook.past, self.put_off) {
            (past, Some(put_off)) => postcard::to_stdvec(&(self, past, put_off)),
            (past, None) if *past == Default::default() => postcard::to_stdvec(self),
            (past, None) => postcard::to_stdvec(&(self, past)),
        };
        body.expect("a Vec always has room")
    }
}

/// A boat that is upgraded in the middle of a rollout keeps its baseline, which it could not measure again.
fn from_checkpoint(contents: &Contents, ledger: &Ledger, installed: &Installed) -> Option<verdict::Saved> {
    let ((release, stage), running) = (ledger.on_trial()?, installed.last_known_good(ledger)?);
    let is_live = |version| ledger.live().any(|release| release.version == version);
    let checkpoint =
        contents.checkpoints.get(&release.id()).filter(|it| it.measured_on.is_none_or(is_live))?;
    let (score, ran_s) = (checkpoint.baseline.value(), checkpoint.soaked_s);
    Some(verdict::Saved::from_score(stage.plan.signed_at, score, running.version.0.into(), ran_s))
}

/// Writes one version of the file at a time, so that a slow disk gets no queue of them.
#[derive(Default)]
pub(super) struct Saver {
    /// The body that is on the disk, or on its way there.
    written: Vec<u8>,
    is_writing: bool,
    retry_at: Time,
}

impl Saver {
    /// Does nothing if the disk has this already.
    pub fn save(&mut self, now: Time, out: &mut Outputs, saved: &Saved) {
        if self.is_writing || now < self.retry_at {
            return;
        }
        let body = saved.encode();
        if body != self.written {
            out.job(Job::SaveMeasurements(
                out.track,
                Bytes::from([&[FORMAT], &Hash::of(&body).0[..], &body].concat()),
            ));
            self.written = body;
            self.is_writing = true;
        }
    }

    pub fn handle_saved(&mut self, now: Time, is_saved: bool) {
        self.is_writing = false;
        if !is_saved {
            self.written.clear();
            self.retry_at = now + SAVE_RETRY_DELAY;
        }
    }

    pub fn is_writing(&self) -> bool {
        self.is_writing
    }
}
