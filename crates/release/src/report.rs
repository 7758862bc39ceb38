//! What a boat tells shore about itself. It is signed by the boat, so relays can neither alter nor invent one.

use std::{fmt, time::Duration};

use bytes::Bytes;
use driftnet_base::Position;
use serde::{Deserialize, Serialize};

use crate::{
    BoatId, Diagnosis, Licence, Roster, Secret, Stamp, Trust, Verified, VerifyError, Version, role,
    signed::{self, Statement, kind},
};

/// Twice the usual size.
pub const MAX_REPORT_SIZE: usize = 200;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub boat: BoatId,
    /// Drawn at each start of the daemon. No counter on a disk could be trusted never to go back.
    pub boot: u16,
    /// Rises within one boot, and keeps up with the seconds since that began. An older program only counts its reports.
    pub serial: u32,
    pub state: State,
    /// From when it heard of the newest release until it held as much as it does. Zero if it has gained none since it started.
    pub download_ms: u32,
    pub health: Health,
    /// How far it is from shore.
    pub hops: u8,
    /// `None` without a recent fix. Only the map uses it.
    pub position: Option<Position>,
    /// A few boats in its range. The first is nearer to shore.
    pub neighbours: Vec<BoatId>,
    /// The latest missing-report list that it had heard, which proves the report to be no older than that. An answer to
    /// a [`Question`](crate::Question) names that instead.
    pub stamp: Stamp,
    pub diagnosis: Diagnosis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// What its detector has confirmed. `None` if that is not known.
    pub running: Option<Version>,
    /// The newest version that it knows of and that is not rolled back.
    pub newest: Version,
    pub held_percent: u8,
    /// Why it does not run `newest`.
    pub waiting: Option<Waiting>,
    /// The newest staged version, if the detector would not load it, or the boat keeps restarting as it tries.
    pub refused: Option<Version>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Waiting {
    Downloading,
    NoStage,
    Installing,
    Held,
    LoadFailed,
    Repairing,
    /// A rollback found no fallback in time, so the detector was stopped. It has confirmed no version since.
    Stopped,
    /// The same, but `stop` failed, so the rolled-back version may still run.
    StopFailed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// The mean of its latest samples of the running version. If it is unhealthy, only of those since the fall began.
    pub score: Option<Score>,
    /// The newest staged version in whose trial its score has fallen, or else the newest that it knows of. The rest is
    /// about that version's rollout.
    pub trial: Option<Version>,
    /// Its mean on an older version, when the trial began or since it last rose.
    pub baseline: Option<Score>,
    /// How long its samples of the running version cover.
    pub watched_s: u32,
    /// If its score has fallen, and is low still: what `watched_s` was when it fell, or just more than a soak that it had ended well
    /// before a restart. Zero if it fell on an earlier version; see also [`Health::carried_over`].
    pub fell_at_s: Option<u32>,
}

/// What the `health` command prints, from 0 to 1, in steps of 0.0001.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Score(u16);

impl Score {
    const STEPS: f64 = 10_000.0;

    pub fn new(value: f64) -> Self {
        Self((value.clamp(0.0, 1.0) * Self::STEPS).round() as u16)
    }

    pub fn value(self) -> f64 {
        f64::from(self.0) / Self::STEPS
    }
}

impl fmt::Display for Score {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{:.3}", self.value()))
    }
}

/// How a stage is judged. Boats know it too, so that they need speak only when they have something to say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watch {
    /// How long each boat of the stage is watched.
    pub soak_s: u32,
    /// The smallest fall in a boat's score that matters.
    pub drop: Score,
}

impl Watch {
    pub fn soak(&self) -> Duration {
        Duration::from_secs(self.soak_s.into())
    }

    /// Whether the second score is more than the drop below the first.
    pub fn is_drop(&self, from: Score, to: Score) -> bool {
        from.0.saturating_sub(to.0) > self.drop.0
    }

    /// Whether a fall may be under way, though it has not yet added up to one.
    pub fn is_sagging(&self, health: &Health) -> bool {
        let is_low = health.baseline.zip(health.score).is_some_and(|(from, to)| self.is_drop(from, to));
        is_low && health.fell_at_s.is_none()
    }
}

impl Default for Watch {
    /// The drop lies well above the noise in a mean of a dozen samples, and well under the 0.05 that must be
    /// caught. journal/18 has the measurements.
    fn default() -> Self {
        Self { soak_s: 300, drop: Score::new(0.03) }
    }
}

impl Statement for Report {
    const KIND: u8 = kind::REPORT;
    type Signer = role::Boat;
}

impl Health {
    /// Its score has fallen, or the version on trial would not load.
    pub fn is_unhealthy(&self, state: &State) -> bool {
        self.fell_at_s.is_some() || state.refused.is_some()
    }

    /// The form of a fall that the running version cannot be blamed for, because the boat has not been well since a
    /// revert or a restart: from before the version, and from no baseline.
    pub fn carried_over(self) -> Self {
        Self { baseline: None, fell_at_s: Some(0), ..self }
    }

    pub fn is_carried_over(&self) -> bool {
        *self == self.carried_over()
    }

    /// What it says of one version's trial. A fall since a newer one was staged is also a fall since this one was.
    pub fn about(self, version: Version) -> Self {
        if self.trial >= Some(version) {
            Self { trial: Some(version), ..self }
        } else {
            Self { fell_at_s: None, ..self }
        }
    }
}

impl Report {
    /// The serial number of a start notice. It only says that this boot has begun, and what the boat last ran.
    pub const START_NOTICE: u32 = 0;

    /// `starts` is this one and those just before it that ended before they had reported what they ran. A notice
    /// tells of no download, so the count has that field.
    pub fn start_notice(boat: BoatId, last_ran: State, starts: u32) -> Self {
        Self { serial: Self::START_NOTICE, download_ms: starts, ..Self::new(boat, last_ran) }
    }

    /// Of a start notice. Earlier programs give none, which reads as zero.
    pub fn starts(&self) -> u32 {
        self.download_ms
    }

    /// The first report of a boat next to shore, with nothing to say beyond its state.
    pub fn new(boat: BoatId, state: State) -> Self {
        Self {
            boat,
            boot: 0,
            serial: 1,
            state,
            download_ms: 0,
            health: Health::default(),
            hops: 1,
            position: None,
            neighbours: Vec::new(),
            stamp: Stamp::default(),
            diagnosis: Diagnosis::default(),
        }
    }

    pub fn is_unhealthy(&self) -> bool {
        self.health.is_unhealthy(&self.state)
    }

    /// Cuts the diagnosis's line, if the report would be too large with all of it.
    pub fn sign(&self, key: &Secret<role::Boat>, trust: &Trust) -> Bytes {
        let mut report = self.clone();
        report.diagnosis.shorten(signed::size(self).saturating_sub(MAX_REPORT_SIZE));
        signed::sign(&report, key, trust.fleet())
    }

    /// What the bytes say, true or not. It spares checking a signature twice.
    pub fn claimed(bytes: &[u8]) -> Result<Self, VerifyError> {
        signed::peek(
            Some(bytes).filter(|bytes| bytes.len() <= MAX_REPORT_SIZE).ok_or(VerifyError::Malformed)?,
        )
    }

    /// For a boat, which has no roster.
    pub fn verify_licensed(
        bytes: &[u8],
        licence: &[u8],
        trust: &Trust,
    ) -> Result<Verified<Self>, VerifyError> {
        let licence = Licence::verify(licence, trust)?;
        let (report, _) = signed::verify::<Self>(bytes, &licence.key, trust.fleet())?;
        let own = report.boat == licence.station;
        own.then_some(Verified(report)).ok_or(VerifyError::Invalid("it speaks for another boat"))
    }

    pub fn verify(bytes: &[u8], roster: &Roster, trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        let claimed = Self::claimed(bytes)?;
        let member =
            roster.member(trust, claimed.boat).ok_or(VerifyError::Invalid("no such boat is enrolled"))?;
        Ok(Verified(signed::verify(bytes, &member.key, trust.fleet())?.0))
    }
}
