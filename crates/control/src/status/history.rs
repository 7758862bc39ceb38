//! The history in words.

use std::fmt::{self, Display, Formatter};

use jiff::Timestamp;

use super::words;
use crate::history::{BoatHistory, History, Range, Reported, Span, State, Why};

/// The boat's own clock is worth quoting only where shore's range is wider than this.
const VAGUE_S: i64 = 120;

impl Display for History {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let period = [("at", &self.at), ("from", &self.since), ("until", &self.until)];
        let period =
            period.iter().filter_map(|(word, time)| Some(format!(" {word} {}", plain(time.as_ref()?))));
        let version = self.version.map(|it| format!(" of version {it}")).unwrap_or_default();
        let track =
            if self.track == "default" { String::new() } else { format!(" on the track {}", self.track) };
        write!(
            f,
            "The history{version}{track}{}. Times are in UTC, by shore's clock.",
            String::from_iter(period)
        )?;
        let shown =
            Vec::from_iter(self.boats.iter().filter(|it| !it.spans.is_empty() || !it.reports.is_empty()));
        for boat in &shown {
            if self.at.is_some() { boat.write_one_time(f)? } else { boat.write_period(f)? }
        }
        if shown.is_empty() {
            write!(f, "\n\nNo boat is known to have had it.")?;
        }
        let known = self.boats.iter().filter_map(|it| Some((it.known_until.as_ref()?, &it.boat))).min();
        if let Some((time, boat)) = known.filter(|_| self.version.is_some() && self.at.is_none()) {
            write!(
                f,
                "\n\nOther boats may have had it while no daemon ran, or since they were last heard. The longest unheard is {}, \
                 since {}.",
                words::shown(boat),
                plain(time)
            )?;
        }
        let silent = Vec::from_iter(
            self.boats.iter().filter(|it| it.known_until.is_none()).map(|it| words::shown(&it.boat)),
        );
        if !silent.is_empty() {
            write!(
                f,
                "\n\nShore has no journal of this track from {}: {}. A boat on driftnet 0.3.0 or earlier keeps none, so only its \
                 reports are known, which --health shows.",
                words::boats(silent.len()),
                words::names(silent.into_iter())
            )?;
        }
        self.warnings.iter().try_for_each(|warning| write!(f, "\n\n{warning}"))
    }
}

impl BoatHistory {
    fn write_one_time(&self, f: &mut Formatter) -> fmt::Result {
        let line = |span: &Span| match (&span.began.latest, &span.ended.latest) {
            (Some(_), Some(_)) => format!("{span} (began {}; ended {})", span.beginning(), span.ended),
            (Some(_), None) => format!("{span} (began {})", span.beginning()),
            (None, Some(_)) => format!("{span} (ended {})", span.ended),
            (None, None) => span.to_string(),
        };
        write!(f, "\n{}: ", words::shown(&self.boat))?;
        match &self.spans[..] {
            [span] if self.is_certain.is_some_and(|it| it) || span.state != State::Running => {
                f.write_str(&line(span))?
            }
            spans => {
                f.write_str("not certain; the time may lie in any of these")?;
                spans.iter().try_for_each(|span| write!(f, "\n    {}", line(span)))?;
            }
        }
        self.reports.iter().try_for_each(|report| write!(f, "\n    at {} it {report}", plain(&report.time)))
    }

    /// The spans leave no moment out, unless only one version's are shown. So each needs only its beginning.
    fn write_period(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "\n\n{}", words::shown(&self.boat))?;
        for (at, span) in self.spans.iter().enumerate() {
            write!(f, "\n  {:31}  {span}", span.beginning())?;
            let is_followed = self.spans.get(at + 1).is_some_and(|next| next.began == span.ended);
            if !is_followed && span.ended.latest.is_some() {
                write!(f, "\n  {:31}  (that ended)", span.ended.to_string())?;
            }
        }
        self.reports.iter().try_for_each(|report| write!(f, "\n  {:31}  {report}", plain(&report.time)))
    }
}

impl Span {
    fn beginning(&self) -> String {
        let unix_s = |time: &Option<String>| Some(time.as_ref()?.parse::<Timestamp>().ok()?.as_second());
        let (earliest, latest) = (unix_s(&self.began.earliest), unix_s(&self.began.latest));
        let is_vague = earliest.zip(latest).is_none_or(|(from, to)| to - from > VAGUE_S);
        match self.boats_clock.as_ref().filter(|_| is_vague) {
            Some(time) => format!("{}, or {} by the boat's clock", self.began, plain(time)),
            None if earliest.is_none() && latest.is_none() => "at first".into(),
            None => self.began.to_string(),
        }
    }
}

impl Display for Span {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let (version, digest) = (words::or_dash(self.version), self.digest.as_deref().unwrap_or_default());
        match self.state {
            State::Running => write!(f, "version {version}, digest {digest:.12}")?,
            State::Unconfirmed => {
                write!(f, "version {version}, digest {digest:.12}, {}", words::NO_ACTIVATE)?
            }
            State::Stopped => f.write_str("stopped")?,
            State::Unsure if self.may_have.is_empty() => {
                f.write_str("unsure: the detector had confirmed nothing")?
            }
            State::Unsure => {
                let versions = Vec::from_iter(self.may_have.iter().map(u32::to_string)).join(", then ");
                write!(f, "unsure: the detector had been given version {versions}")?
            }
            State::Unknown => f.write_str("unknown")?,
        }
        f.write_str(match self.why {
            None => "",
            Some(_) if self.state == State::Unsure => ", and may still have had an earlier one",
            Some(Why::Start) => ", at a start",
            Some(Why::Switch) => ", by a switch",
            Some(Why::Revert) => ", by a revert",
            Some(Why::Reload) => ", loaded again",
            Some(Why::NoModel) => ", since the track had no model yet",
            Some(Why::BeforeJournal) => ": shore has no entry this early",
            Some(Why::Restart) => ": the daemon was down, starting, or too old to keep a journal",
            Some(Why::Lost) => ": entries are missing",
            Some(Why::Unheard) if self.began.latest.is_none() => ": shore has no journal from the boat",
            Some(Why::Unheard) => ": nothing later has come from the boat",
        })
    }
}

impl Display for Range {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match (self.earliest.as_deref().map(plain), self.latest.as_deref().map(plain)) {
            (Some(from), Some(to)) if from[..10] == to[..10] => write!(f, "{from} to {}", &to[11..]),
            (Some(from), Some(to)) => write!(f, "{from} to {to}"),
            (Some(from), None) => write!(f, "{from} or later"),
            (None, Some(to)) => write!(f, "{to} or earlier"),
            (None, None) => f.write_str("not yet"),
        }
    }
}

impl Display for Reported {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match self.version {
            Some(version) => write!(f, "reported version {version}")?,
            None => f.write_str("reported no confirmed version")?,
        }
        self.score.iter().try_for_each(|score| write!(f, ", health {score:.3}"))?;
        f.write_str(if self.is_unhealthy { ", unhealthy" } else { "" })
    }
}

fn plain(time: &str) -> String {
    time.trim_end_matches('Z').replace('T', " ")
}
