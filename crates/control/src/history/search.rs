//! Answers a question from shore's files. Each boat's answer comes from all of its runs, whichever other boats are asked about.

use std::time::Duration;

use anyhow::{Result, ensure};
use driftnet_history::{Leads, Reading, Span, State, Timeline, When};
use driftnet_host::history::{Files, Reader};
use driftnet_release::{BoatId, TrackName};
use driftnet_shore::{FleetView, Scope, Unproven};
use serde::{Deserialize, Serialize};

use super::{
    answer::{self, BoatHistory, History, date},
    question::Question,
    turns::Turn,
};

/// An answer has no more spans and reports than this, which take some 100 MB of memory.
const MOST_ROWS: usize = 200_000;
/// Where the journal leaves a time open, the answer quotes a report from this near. Shore keeps one about every hour.
const NEARBY_S: u64 = 2 * 3600;
/// A place that takes longer over one read is left out of the answer, which says so.
const PATIENCE: Duration = Duration::from_secs(8);

/// What a search needs to know of the present.
pub struct Fleet {
    pub track: TrackName,
    pub now_s: u64,
    /// For the version that is asked about, if there is one.
    pub scope: Scope,
    /// Why shore may not know all that bears on the question, as clauses.
    pub doubts: Vec<String>,
}

impl Fleet {
    /// `unproven` says why shore may lack some orders, if it may.
    pub fn new(view: &FleetView, scope: Scope, unproven: Option<Unproven>, question: &Question) -> Self {
        // A shore that lacks a stage cannot tell which boats it included.
        let lacks_stages = question.version.and(unproven).map(|why| why.to_string());
        let doubts = is_behind(view).into_iter().chain(lacks_stages).collect();
        Self { track: view.track, now_s: view.unix_s, scope, doubts }
    }
}

/// Why this shore may lack some history that the others have, as a clause.
pub fn is_behind(view: &FleetView) -> Option<String> {
    let awaited = Vec::from_iter(view.shores.iter().filter(|it| it.is_history_awaited).map(|it| &*it.name));
    (!awaited.is_empty())
        .then(|| format!("this shore has yet to fetch the history of {}", awaited.join(" and ")))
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
    fleet: &'a Fleet,
    reader: Reader,
    period: When,
}

pub fn search(files: &Files, fleet: &Fleet, question: &Question) -> Result<History> {
    let [at, since, until] =
        [question.at, question.since, question.until].map(|it| Some(it?.unix_s(fleet.now_s)));
    let (from_s, to_s) = (at.or(since).unwrap_or(0), at.or(until).unwrap_or(u64::MAX));
    let now = date(fleet.now_s).unwrap_or_default();
    ensure!(from_s <= fleet.now_s, Unanswerable::InTheFuture(now));
    ensure!(from_s <= to_s, Unanswerable::Backwards);
    let latest = to_s.saturating_mul(1000).saturating_add(if at.is_some() { 0 } else { 999 });
    let period = When { earliest: from_s * 1000, latest };

    let _turn = Turn::wait(if question.boats.is_empty() { usize::MAX } else { question.boats.len() });
    let mut search = Search { question, fleet, reader: Reader::new(files, PATIENCE), period };
    let boats = search.each_boat();
    search.reader.ensure_any()?;
    let unsaved = files.are_failing().then(|| "shore cannot save what the boats send".into());
    let causes = search.reader.faults().into_iter().chain(unsaved).chain(fleet.doubts.clone());
    let [at, since, until] = [at, since, until].map(|it| it.and_then(date));
    Ok(History {
        track: fleet.track.to_string(),
        now,
        at,
        since,
        until,
        version: question.version.map(|it| it.0),
        boats: boats?,
        warnings: causes
            .map(|why| format!("Warning: this answer may be incomplete, because {why}."))
            .collect(),
    })
}

impl Search<'_> {
    fn each_boat(&mut self) -> Result<Vec<BoatHistory>> {
        let (named, Fleet { track, scope, .. }) = (&self.question.boats, self.fleet);
        let mut boats = scope.boats.clone();
        for (boat, name) in self.reader.names() {
            boats.entry(boat).or_insert((name, false));
        }
        if let Some(name) = named.iter().find(|&name| boats.values().all(|it| it.0 != *name)) {
            return Err(Unanswerable::NoSuchBoat(name.clone()).into());
        }
        boats.retain(|_, (name, _)| named.is_empty() || named.contains(name));
        let (mut found, mut rows) = (Vec::new(), 0);
        for (boat, (name, is_on_track)) in boats {
            let chronicle = self.reader.chronicle(boat);
            if is_on_track
                || !named.is_empty()
                || scope.could_get.contains(&boat)
                || chronicle.runs().any(|run| run.tells_of(*track))
                || self.reader.has_reports(boat, *track)
            {
                let history = self.of(boat, name, &Timeline::new(chronicle, *track));
                rows += history.spans.len() + history.reports.len();
                ensure!(rows <= MOST_ROWS, Unanswerable::TooLong);
                found.push(history);
            }
        }
        Ok(found)
    }

    fn of(&mut self, id: BoatId, boat: String, timeline: &Timeline) -> BoatHistory {
        let Self { question, period, fleet: Fleet { track, scope, .. }, .. } = *self;
        let mut spans = match (question.at, question.version) {
            (Some(_), _) => timeline.at(period.earliest),
            (None, None) => timeline.during(period),
            (None, Some(version)) => timeline.following(Leads {
                version,
                reported: self.reader.reported(id, *track, version),
                could_get: scope.could_get.contains(&id),
                staged_after_ms: scope.staged_after_s.map(|it| it * 1000),
                recalled: &scope.recalled,
            }),
        };
        spans.retain(|span| span.extent().meet(period).is_some());
        let is_known =
            |span: &Span| matches!(span.state, State::Running { is_confirmed: true, .. } | State::Stopped);
        let is_certain = question.at.map(|_| matches!(spans[..], [span] if is_known(span)));
        let is_open = spans.iter().any(|span| matches!(span.state, State::Unknown(_)));
        if let Some(version) = question.version {
            spans.retain(|span| span.state.names(version) || span.state.gap().is_some());
        }
        let reports = match question.at {
            Some(_) if question.wants_health || is_open => self.nearest(id),
            None if question.wants_health => {
                self.reader.readings(id, *track, period.earliest / 1000..=period.latest / 1000)
            }
            _ => Vec::new(),
        };
        let is_wanted = |it: &Reading| question.version.is_none_or(|version| it.running == Some(version));
        BoatHistory {
            boat,
            known_until: timeline.known_until().and_then(|unix_ms| date(unix_ms / 1000)),
            is_certain,
            spans: spans.into_iter().map(answer::Span::from).collect(),
            reports: reports.into_iter().filter(is_wanted).map(Into::into).collect(),
        }
    }

    /// The last report up to the time that is asked about, and the first after it.
    fn nearest(&mut self, boat: BoatId) -> Vec<Reading> {
        let at = self.period.earliest / 1000;
        let nearby =
            self.reader.readings(boat, self.fleet.track, at.saturating_sub(NEARBY_S)..=at + NEARBY_S);
        let (before, after) = nearby.split_at(nearby.partition_point(|it| it.unix_s <= at));
        before.last().into_iter().chain(after.first()).copied().collect()
    }
}
