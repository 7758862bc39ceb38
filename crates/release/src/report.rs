//! What a boat tells shore about itself. It is signed by the boat, so relays can neither alter nor invent one.

use std::fmt;

use bytes::Bytes;
use driftnet_base::Position;
use driftnet_verdict::{Measurements, Runs};
use serde::{Deserialize, Serialize};

use crate::{
    BoatId, Diagnosis, Licence, MaySwitch, Obedience, Public, Roster, Secret, Stamp, TrackName, Trust,
    Verified, VerifyError, Version,
    reach::{self, RadioReach},
    role,
    signed::{self, Statement, Tracked, kind},
};

/// Room for the most metrics that a stage can name. A report with one is about half of this.
pub const MAX_REPORT_SIZE: usize = 400;
/// The diagnosis's line is cut so that the rest of a report, but for its measurements, takes no more than this.
const MAX_WITHOUT_MEASUREMENTS: usize = 200;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// A boat reports on each track that it runs. The default track's name is not among the signed bytes.
    #[serde(skip)]
    pub track: TrackName,
    pub boat: BoatId,
    /// Drawn at each start of the daemon. No counter on a disk could be trusted never to go back.
    pub boot: u16,
    /// Rises within one boot, and keeps up with the seconds since that began.
    pub serial: u32,
    pub state: State,
    /// From when it heard of the newest release until it held as much as it does. Zero if it has gained none since it started.
    pub download_ms: u32,
    pub health: Health,
    /// How far it is from shore.
    pub hops: u8,
    /// `None` without a recent fix. The map uses it, and the verdict does to tell who shares the boat's weather.
    pub position: Option<Position>,
    /// A few boats in its range. The first is nearer to shore.
    pub neighbours: Vec<BoatId>,
    /// Empty if the boat has one radio. It travels at the end of `neighbours`.
    #[serde(skip)]
    pub radios: Vec<RadioReach>,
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
    /// The boat is on hold, or [waits for a safe moment](Health::may_switch).
    Held,
    LoadFailed,
    Repairing,
    /// A rollback found no fallback in time, so the detector was stopped. It has confirmed no version since.
    Stopped,
    /// A rollback found no fallback in time and `stop` failed, so the rolled-back version may still run.
    StopFailed,
    /// A stage includes the boat, but other boats are to switch first.
    Turn,
    /// The stage for everyone leaves it out for a while, so that shore has boats to compare the others with.
    HeldBack,
    /// The boat has gone back to its previous version, as the stage allows.
    SteppedBack,
    /// The boat is changing its program or config, and asks for [an answer](crate::MissingList::answered) from shore.
    Shore,
}

/// What a boat has measured. The boat draws no conclusion about the version from it: shore does.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Health {
    /// For people: the mean of its latest scores on the running version.
    pub score: Option<Score>,
    /// For people: how long it has run that version, over all its starts.
    pub watched_s: u32,
    /// The version that it ran last, while [`State::running`] is not known. See also [`Report::is_of_an_heir`].
    pub last_ran: Option<Version>,
    /// While that is known: the staged version that it is to load next, unless that is [`State::newest`]. It travels in
    /// the place of `last_ran`, which a reader then has no other use for.
    #[serde(skip)]
    pub bound_for: Option<Version>,
    /// Whether it runs a staged version and has got worse. Shore's lists repeat this, as a receipt for the alarm.
    pub is_low: bool,
    /// Whether its crew or shore has put it on `hold`.
    pub is_held: bool,
    /// A boat on hold waits for no moment. This travels at the end of [`Report::neighbours`].
    #[serde(skip)]
    pub may_switch: MaySwitch,
    /// The number of the last [`Hold`](crate::Hold) from shore that it has saved and obeyed.
    pub shore_hold: Option<u32>,
    /// It travels in the report's `neighbours`.
    #[serde(skip)]
    pub air_order: Obedience,
    pub stepped_back: Option<SteppedBack>,
    pub measurements: Measurements,
}

/// A boat whose own scores fell has gone back to its previous version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SteppedBack {
    pub from: Version,
    /// Whether that has clearly helped, so that the boat stays back. Until then it tries the two versions in turn.
    pub has_helped: bool,
}

/// What the `health` command prints, from 0 to 1, in steps of 0.0001.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Score(u16);

impl Score {
    const STEPS: f64 = 10_000.0;
    pub const SMALLEST_STEP: Self = Self(1);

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

impl Statement for Report {
    const KIND: u8 = kind::REPORT;
    type Signer = role::Boat;
}

impl Tracked for Report {
    const TRACK_KIND: u8 = kind::TRACK_REPORT;
}

impl State {
    /// What a boat says of a track that it has never run. Any other boat that names no model says why it is waiting.
    pub fn of_a_relay(newest: Version) -> Self {
        Self { running: None, newest, held_percent: 0, waiting: None, refused: None }
    }
}

impl Health {
    /// Whether the boat has got worse on a staged version, has left one for good, or could not load the one on trial.
    pub fn is_unhealthy(&self, state: &State) -> bool {
        self.is_low || self.stepped_back.is_some_and(|it| it.has_helped) || state.refused.is_some()
    }
}

impl Report {
    /// Whether the boat only relays the track, and yet answers for a detector that got a model of it under another name.
    /// Such a boat speaks once that detector is rid of every version that it knows to be forbidden, or `stop` has failed.
    pub fn is_of_an_heir(&self) -> bool {
        let relays = State { waiting: None, ..self.state } == State::of_a_relay(self.state.newest);
        relays
            && self.state.waiting.is_none_or(|it| it == Waiting::StopFailed)
            && self.health.last_ran.is_some()
    }

    /// The first report of a boat next to shore, with nothing to say beyond its state.
    pub fn new(boat: BoatId, state: State) -> Self {
        Self {
            track: TrackName::DEFAULT,
            boat,
            boot: 0,
            serial: 1,
            state,
            download_ms: 0,
            health: Health::default(),
            hops: 1,
            position: None,
            neighbours: Vec::new(),
            radios: Vec::new(),
            stamp: Stamp::default(),
            diagnosis: Diagnosis::default(),
        }
    }

    pub fn is_unhealthy(&self) -> bool {
        self.health.is_unhealthy(&self.state)
    }

    /// The version that the report is an alarm about, if it is one.
    pub fn accused(&self) -> Option<Version> {
        let Self { state, health, .. } = self;
        let left = health.stepped_back.filter(|it| it.has_helped).map(|it| it.from);
        state.refused.or(left).or(state.running.or(health.last_ran).filter(|_| health.is_low))
    }

    /// What the boat runs, as the verdict on this version sees it.
    pub fn runs(&self, version: Version) -> Runs {
        // A boat that has just started does not yet know what runs, and must still answer for its crashes.
        let running = self.state.running.or(self.health.last_ran);
        match self.health.stepped_back.filter(|it| it.from == version) {
            _ if running > Some(version) => Runs::Newer,
            Some(SteppedBack { has_helped: true, .. }) => Runs::Rejected,
            Some(_) => Runs::Testing,
            None if self.state.refused == Some(version) => Runs::Rejected,
            None if running == Some(version) => Runs::This,
            None if self.health.is_held => Runs::Held,
            None if self.health.may_switch.is_waiting() => Runs::Waiting,
            None => Runs::Older,
        }
    }

    /// Cuts the diagnosis's line, if the report would be too large with all of it.
    pub fn sign(&self, key: &Secret<role::Boat>, trust: &Trust) -> Bytes {
        let mut report = self.clone();
        report.health.last_ran = self.state.running.and(self.health.bound_for).or(self.health.last_ran);
        report.health.is_held |= self.health.may_switch.is_waiting();
        report.neighbours.extend(self.health.may_switch.as_neighbours());
        report.neighbours.extend(self.health.air_order.as_neighbours());
        report.neighbours.extend(reach::as_neighbour(&self.radios));
        let size =
            signed::size(&report) + if self.track.is_default() { 0 } else { 1 + self.track.as_str().len() };
        let measured =
            postcard::experimental::serialized_size(&self.health.measurements).expect("plain data");
        report
            .diagnosis
            .shorten(size.saturating_sub(MAX_REPORT_SIZE.min(MAX_WITHOUT_MEASUREMENTS + measured)));
        report.sign_on(self.track, key, trust.fleet()).expect("a secret always signs")
    }

    /// What the bytes say, true or not. It spares checking a signature twice.
    pub fn claimed(bytes: &[u8]) -> Result<Self, VerifyError> {
        if bytes.len() > MAX_REPORT_SIZE {
            return Err(VerifyError::Malformed);
        }
        let (track, mut report) = Self::peek_on(bytes)?;
        report.health.bound_for = report.health.last_ran.take_if(|_| report.state.running.is_some());
        report.radios = reach::take_from(&mut report.neighbours);
        report.health.air_order = Obedience::take_from(&mut report.neighbours);
        report.health.may_switch = MaySwitch::take_from(&mut report.neighbours);
        report.health.is_held &= !report.health.may_switch.is_waiting();
        report.health.measurements.check().map_err(VerifyError::Invalid)?;
        Ok(Self { track, ..report })
    }

    /// For a boat, which has no roster.
    pub fn verify_licensed(
        bytes: &[u8],
        licence: &[u8],
        trust: &Trust,
    ) -> Result<Verified<Self>, VerifyError> {
        let claimed = Self::claimed(bytes)?;
        let licence = Licence::verify(licence, trust)?;
        let report = claimed.confirm(bytes, &licence.key, trust)?;
        let own = report.boat == licence.station;
        own.then_some(report).ok_or(VerifyError::Invalid("it speaks for another boat"))
    }

    pub fn verify(bytes: &[u8], roster: &Roster, trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        let claimed = Self::claimed(bytes)?;
        let member =
            roster.member(trust, claimed.boat).ok_or(VerifyError::Invalid("no such boat is enrolled"))?;
        claimed.confirm(bytes, &member.key, trust)
    }

    /// Checks the `bytes` that this report was read from.
    fn confirm(
        self,
        bytes: &[u8],
        key: &Public<role::Boat>,
        trust: &Trust,
    ) -> Result<Verified<Self>, VerifyError> {
        trust.factory_of(self.track).ok_or(VerifyError::UnknownTrack(self.track))?;
        Self::verify_on(bytes, key, trust.fleet()).map(|_| Verified(self))
    }
}
