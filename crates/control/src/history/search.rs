//! Answers a question from shore's database.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Result, ensure};
use driftnet_history::{Gap, Outline, Reading, Span, State, Timeline, When};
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
/// A boat may have had a version this long before any boat is known to have.
const VERSION_MARGIN_MS: u64 = 30 * 86_400_000;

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
    database: Database,
    period: When,
}

/// `data` is shore's data folder.
pub fn search(data: &Path, fleet: Fleet, question: &Question) -> Result<History> {
    let [at, since, until] =
        [question.at, question.since, question.until].map(|it| Some(it?.unix_s(fleet.now_s)));
    let (from_s, to_s) = (at.or(since).unwrap_or(0), at.or(until).unwrap_or(u64::MAX));
    let (track, now) = (fleet.track, date(fleet.now_s).unwrap_or_default());
    ensure!(from_s <= fleet.now_s, Unanswerable::InTheFuture(now));
    ensure!(from_s <= to_s, Unanswerable::Backwards);
    let period = When { earliest: from_s * 1000, latest: to_s.saturating_mul(1000) };
    let find = || {
        let database = Database::open_to_read(data)?.map_or_else(Database::empty, Ok)?;
        Search { question, track, database, period }.among(fleet.boats)
    };
    let boats = find().map_err(|error| match error.is::<Unanswerable>() {
        true => error,
        false => error.context(format!("cannot read {}", data.join(FILE).display())),
    })?;
    let [at, since, until] = [at, since, until].map(|it| it.and_then(date));
    Ok(History {
        track: track.to_string(),
        now,
        at,
        since,
        until,
        version: question.version.map(|it| it.0),
        boats,
    })
}

impl Search<'_> {
    fn among(mut self, mut boats: BTreeMap<BoatId, (String, bool)>) -> Result<Vec<BoatHistory>> {
        // A boat that has been revoked still has its past.
        for (boat, name) in self.database.boats()? {
            boats.entry(boat).or_insert((name, false));
        }
        let named = &self.question.boats;
        if let Some(name) = named.iter().find(|&name| boats.values().all(|it| it.0 != *name)) {
            return Err(Unanswerable::NoSuchBoat(name.clone()).into());
        }
        boats.retain(|_, (name, _)| named.is_empty() || named.contains(name));
        let outlines = boats.keys().map(|&boat| self.database.outlines(boat, self.track));
        let outlines = outlines.collect::<Result<Vec<_>>>()?;
        // A loss from long before any boat had the version is not worth listing.
        if let Some(version) =
            self.question.version.filter(|_| self.question.at.is_none() && named.is_empty())
        {
            let began =
                outlines.iter().flatten().filter(|it| it.versions.contains(&version)).map(|it| it.began_ms);
            let first = began.min().unwrap_or(0).saturating_sub(VERSION_MARGIN_MS);
            self.period.narrow(When::from(first));
        }
        let (mut found, mut rows) = (Vec::new(), 0);
        for ((boat, (name, runs_track)), outlines) in boats.into_iter().zip(outlines) {
            if runs_track || !named.is_empty() || !outlines.is_empty() {
                let history = self.of(boat, name, &outlines)?;
                rows += history.spans.len() + history.reports.len();
                ensure!(rows <= MOST_ROWS, Unanswerable::TooLong);
                found.push(history);
            }
        }
        Ok(found)
    }

    fn of(&self, id: BoatId, boat: String, outlines: &[Outline]) -> Result<BoatHistory> {
        let Self { question, period, .. } = *self;
        let over_time = question.version.filter(|_| question.at.is_none());
        let reported = over_time.map(|it| self.database.reported(id, self.track, it)).transpose()?.flatten();
        let runs = Outline::bearing_on(outlines, period, over_time);
        // A boat that fell back to a program with no journal may have reported the version far from any entry about it.
        let reach = runs.first().zip(runs.last()).map(|(first, last)| {
            let is_latest = outlines.last().is_some_and(|it| it.run == last.run);
            When { earliest: first.began_ms, latest: if is_latest { u64::MAX } else { last.ended.latest } }
        });
        let reaches_reports = reported
            .and_then(|it| it.meet(period))
            .is_none_or(|it| reach.and_then(|reach| reach.meet(it)) == Some(it));
        let chronicle = match question.boats.is_empty() && reaches_reports {
            true => self.database.runs(id, runs.iter().map(|it| it.run))?,
            false => self.database.chronicle(id)?,
        };
        let timeline = Timeline::new(chronicle, self.track);
        let mut spans =
            if question.at.is_some() { timeline.at(period.earliest) } else { timeline.during(period) };
        let is_known =
            |span: &Span| matches!(span.state, State::Running { is_confirmed: true, .. } | State::Stopped);
        let is_certain = question.at.map(|_| matches!(spans[..], [span] if is_known(span)));
        let is_open = spans.iter().any(|span| matches!(span.state, State::Unknown(_)));
        if let Some(version) = question.version {
            spans = self.about(version, reported, &timeline, spans);
        }
        let reports = match question.at {
            Some(_) if question.wants_health || is_open => self.nearest(id)?,
            None if question.wants_health => {
                self.database.readings(id, self.track, period.earliest / 1000..=period.latest / 1000)?
            }
            _ => Vec::new(),
        };
        let is_wanted = |it: &Reading| question.version.is_none_or(|version| it.running == Some(version));
        let known_until = outlines.iter().map(|it| it.ended.earliest).max().max(timeline.known_until());
        Ok(BoatHistory {
            boat,
            known_until: known_until.and_then(|unix_ms| date(unix_ms / 1000)),
            is_certain,
            spans: spans.into_iter().map(answer::Span::from).collect(),
            reports: reports.into_iter().filter(is_wanted).map(Into::into).collect(),
        })
    }

    /// The spans in which the boat had the version, or may have. Any gap may hide it. Over a period, though, only the gaps that
    /// border on it, have lost entries, or lie among the times when the boat `reported` it are listed, or every restart would be.
    fn about<'t>(
        &self,
        version: Version,
        reported: Option<When>,
        timeline: &'t Timeline,
        mut spans: Vec<&'t Span>,
    ) -> Vec<&'t Span> {
        let all = timeline.spans();
        let beside = all.windows(2).filter(|pair| pair.iter().any(|it| it.state.names(version))).flatten();
        let beside = Vec::from_iter(beside.filter(|it| matches!(it.state, State::Unknown(_))));
        let is_open = |span: &Span| match span.state {
            State::Unknown(gap) => {
                self.question.at.is_some()
                    || gap == Gap::Lost
                    || reported.is_some_and(|it| span.extent().meet(it).is_some())
                    || timeline.known_until().is_none()
                    || beside.iter().any(|&it| std::ptr::eq(it, span))
            }
            _ => false,
        };
        spans.retain(|span| span.state.names(version) || is_open(span));
        spans
    }

    /// The last report up to the time that is asked about, and the first after it.
    fn nearest(&self, boat: BoatId) -> Result<Vec<Reading>> {
        let at = self.period.earliest / 1000;
        let nearby = self.database.readings(boat, self.track, at.saturating_sub(NEARBY_S)..=at + NEARBY_S)?;
        let (before, after) = nearby.split_at(nearby.partition_point(|it| it.unix_s <= at));
        Ok(before.last().into_iter().chain(after.first()).copied().collect())
    }
}
