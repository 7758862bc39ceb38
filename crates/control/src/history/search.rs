//! Answers a question from shore's database.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result, ensure};
use driftnet_history::{Gap, Reading, Span, State, Timeline, When};
use driftnet_host::history::{Database, FILE};
use driftnet_release::{BoatId, TrackName, Version};
use driftnet_shore::FleetView;
use serde::{Deserialize, Serialize};

use super::{
    answer::{self, BoatHistory, History, date},
    question::Question,
};

/// An answer has no more spans and reports than this, which take some 100 MB of memory.
const MOST_ROWS: usize = 200_000;
/// Where the journal leaves a time open, the answer quotes a report from this near. Shore keeps one about every hour.
const NEARBY_S: u64 = 2 * 3600;

/// What a search needs to know of the present.
pub struct Fleet {
    pub track: TrackName,
    pub now_s: u64,
    /// Each boat's name, and whether it runs the track.
    pub boats: BTreeMap<BoatId, (String, bool)>,
}

impl From<FleetView> for Fleet {
    fn from(view: FleetView) -> Self {
        let boats = view.boats.into_iter().map(|it| (it.id, (it.name, !it.is_off_track))).collect();
        Self { track: view.track, now_s: view.unix_s, boats }
    }
}

/// What is wrong with a question, that only shore can tell.
#[derive(Debug, thiserror::Error, Serialize, Deserialize)]
pub enum Unanswerable {
    #[error("the fleet has no boat {0:?}; `driftnet status --boats` lists them")]
    NoSuchBoat(String),
    #[error("that time is still to come; shore's clock reads {0}")]
    InTheFuture(String),
    #[error("the period ends before it begins")]
    Backwards,
    #[error("the answer would have over {MOST_ROWS} rows; name some boats, or a shorter period")]
    TooLong,
}

struct Search<'a> {
    question: &'a Question,
    track: TrackName,
    /// `None` until the first boat has sent something.
    database: Option<Database>,
    /// The first and the last second that the question is about.
    period: (u64, u64),
}

/// `data` is shore's data folder.
pub fn search(data: &Path, mut fleet: Fleet, question: &Question) -> Result<History> {
    let [at, since, until] =
        [question.at, question.since, question.until].map(|it| Some(it?.unix_s(fleet.now_s)));
    let (now, period) = (
        date(fleet.now_s).unwrap_or_default(),
        (at.or(since).unwrap_or(0), at.or(until).unwrap_or(u64::MAX)),
    );
    ensure!(period.0 <= fleet.now_s, Unanswerable::InTheFuture(now));
    ensure!(period.0 <= period.1, Unanswerable::Backwards);
    let unreadable = || format!("cannot read {}", data.join(FILE).display());
    let database = Database::open_to_read(data).with_context(unreadable)?;
    // A boat that has been revoked still has its past.
    for (boat, name) in
        database.as_ref().map(Database::boats).transpose().with_context(unreadable)?.into_iter().flatten()
    {
        fleet.boats.entry(boat).or_insert((name, false));
    }
    if let Some(name) = question.boats.iter().find(|&name| fleet.boats.values().all(|it| it.0 != *name)) {
        return Err(Unanswerable::NoSuchBoat(name.clone()).into());
    }
    let (search, mut boats, mut rows) =
        (Search { question, track: fleet.track, database, period }, Vec::new(), 0);
    for (boat, (name, runs_track)) in fleet.boats {
        let is_named = question.boats.contains(&name);
        if is_named || question.boats.is_empty() {
            let found = search.of(boat, name).with_context(unreadable)?;
            rows += found.spans.len() + found.reports.len();
            ensure!(rows <= MOST_ROWS, Unanswerable::TooLong);
            boats.extend((is_named || runs_track || found.known_until.is_some()).then_some(found));
        }
    }
    let [at, since, until] = [at, since, until].map(|it| it.and_then(date));
    Ok(History {
        track: fleet.track.to_string(),
        now,
        at,
        since,
        until,
        version: question.version.map(|it| it.0),
        boats,
    })
}

impl Search<'_> {
    fn of(&self, id: BoatId, boat: String) -> Result<BoatHistory> {
        let chronicle = self.database.as_ref().map(|it| it.chronicle(id)).transpose()?;
        let timeline = Timeline::new(chronicle.unwrap_or_default(), self.track);
        let period =
            When { earliest: self.period.0.saturating_mul(1000), latest: self.period.1.saturating_mul(1000) };
        let mut spans = match self.question.at {
            Some(_) => timeline.at(period.earliest),
            None => timeline.during(period),
        };
        let is_known =
            |span: &Span| matches!(span.state, State::Running { is_confirmed: true, .. } | State::Stopped);
        let is_certain = self.question.at.map(|_| matches!(spans[..], [span] if is_known(span)));
        let is_open = spans.iter().any(|span| matches!(span.state, State::Unknown(_)));
        if let Some(version) = self.question.version {
            spans = self.about(version, &timeline, spans);
        }
        let reports = match self.question.at {
            Some(_) if self.question.wants_health || is_open => self.nearest(id)?,
            None if self.question.wants_health => self.readings(id, self.period)?,
            _ => Vec::new(),
        };
        let is_wanted =
            |it: &Reading| self.question.version.is_none_or(|version| it.running == Some(version));
        Ok(BoatHistory {
            boat,
            known_until: timeline.known_until().and_then(|unix_ms| date(unix_ms / 1000)),
            is_certain,
            spans: spans.into_iter().map(answer::Span::from).collect(),
            reports: reports.into_iter().filter(is_wanted).map(Into::into).collect(),
        })
    }

    /// The spans in which the boat had the version, or may have. Any gap may hide it. Over a period, though, only the gaps that
    /// border on it or have lost entries are listed, or every restart of every boat would be.
    fn about<'t>(&self, version: Version, timeline: &'t Timeline, mut spans: Vec<&'t Span>) -> Vec<&'t Span> {
        let all = timeline.spans();
        let beside = all.windows(2).filter(|pair| pair.iter().any(|it| it.state.names(version))).flatten();
        let beside = Vec::from_iter(beside.filter(|it| matches!(it.state, State::Unknown(_))));
        let is_open = |span: &Span| match span.state {
            State::Unknown(gap) => {
                self.question.at.is_some()
                    || gap == Gap::Lost
                    || timeline.known_until().is_none()
                    || beside.iter().any(|&it| std::ptr::eq(it, span))
            }
            _ => false,
        };
        spans.retain(|span| span.state.names(version) || is_open(span));
        spans
    }

    fn readings(&self, boat: BoatId, (from, to): (u64, u64)) -> Result<Vec<Reading>> {
        Ok(self
            .database
            .as_ref()
            .map(|it| it.readings(boat, self.track, from..=to))
            .transpose()?
            .unwrap_or_default())
    }

    /// The last report up to the time that is asked about, and the first after it.
    fn nearest(&self, boat: BoatId) -> Result<Vec<Reading>> {
        let at = self.period.0;
        let nearby = self.readings(boat, (at.saturating_sub(NEARBY_S), at + NEARBY_S))?;
        let (before, after) = nearby.split_at(nearby.partition_point(|it| it.unix_s <= at));
        Ok(before.last().into_iter().chain(after.first()).copied().collect())
    }
}
