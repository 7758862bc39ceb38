//! The overview as text, as `driftnet status` prints it at shore.

use std::{
    collections::BTreeMap,
    fmt::{self, Display},
    time::{Duration, UNIX_EPOCH},
};

use driftnet_shore::{Entry, FleetView};
use humantime::format_rfc3339_seconds;

use super::{
    Boat, Overview,
    words::{self, or_dash},
};

/// The end of the year 9999. A clock that was set later than that cannot be printed.
pub(super) const LAST_DATE_S: u64 = 253_402_300_799;

/// The summary gives the trouble of this many boats.
const TROUBLES_SHOWN: usize = 10;

pub struct Boats<'a>(pub &'a [&'a Boat<'a>]);
pub struct AuditLog<'a>(pub Vec<&'a Entry>);

impl<'a> AuditLog<'a> {
    /// The entries of all these tracks. Each track's keep their order, which their numbers need not show.
    pub fn of(mut tracks: impl Iterator<Item = &'a FleetView>) -> Self {
        let mut entries = Vec::from_iter(tracks.next().into_iter().flat_map(|first| &first.audit));
        for fleet in tracks {
            let mut at = 0;
            for entry in fleet.audit.iter().filter(|entry| entry.track == fleet.track) {
                at += entries[at..].iter().take_while(|earlier| earlier.serial <= entry.serial).count();
                entries.insert(at, entry);
                at += 1;
            }
        }
        Self(entries)
    }
}

impl Display for Overview<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.caveats.iter().try_for_each(|caveat| writeln!(f, "{caveat}"))?;
        self.alerts.iter().try_for_each(|alert| writeln!(f, "{alert}."))?;
        self.recall.iter().try_for_each(|recall| writeln!(f, "{recall} {}", recall.outcome))?;
        let lines = (self.unreverted.iter().map(|group| group.text.as_str()))
            .chain(self.progress.as_deref())
            .chain(self.arrival.as_ref().and_then(|arrival| arrival.forecast.as_deref()))
            .chain(self.verdict.as_deref());
        lines.into_iter().try_for_each(|line| writeln!(f, "{line}"))?;
        self.health.grounds.iter().chain(&self.health.lists).try_for_each(|line| writeln!(f, "  {line}"))?;
        self.instructions.iter().chain(&self.radios).try_for_each(|line| writeln!(f, "{line}"))?;
        let troubles: Vec<_> =
            self.boats.iter().filter_map(|boat| Some((boat.name, boat.why.as_ref()?))).collect();
        troubles
            .iter()
            .take(TROUBLES_SHOWN)
            .try_for_each(|(name, why)| writeln!(f, "Boat {name}: {why}."))?;
        if troubles.len() > TROUBLES_SHOWN {
            writeln!(f, "{} more report trouble: see `--boats`.", troubles.len() - TROUBLES_SHOWN)?;
        }
        let mut states = BTreeMap::<_, Vec<_>>::new();
        self.boats.iter().for_each(|boat| states.entry(&boat.state).or_default().push(boat.heard_s_ago));
        write!(f, "{:>12}  BOATS  STATE", "HEARD WITHIN")?;
        states.iter().try_for_each(|(state, ages)| {
            let oldest = or_dash(ages.iter().flatten().copied().max().map(words::span));
            write!(f, "\n{oldest:>12}  {:5}  {state}", ages.len())
        })
    }
}

impl Display for Boats<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let width = self.0.iter().map(|boat| boat.name.len()).fold(4, usize::max);
        write!(f, "{:width$}  {:>10}  DAEMON  HOPS  HELD  HEALTH  STATE", "BOAT", "HEARD")?;
        for boat in self.0 {
            let heard = or_dash(boat.heard_s_ago.map(|ago| format!("{ago} s ago")));
            let (daemon, hops, score) =
                (or_dash(boat.daemon.as_ref()), or_dash(boat.hops), or_dash(boat.score));
            let held = or_dash(boat.held_percent.map(|percent| format!("{percent}%")));
            let (name, state) = (boat.name, &boat.state);
            write!(
                f,
                "\n{name:width$}  {heard:>10}  {daemon:>6}  {hops:>4}  {held:>4}  {score:>6}  {state}"
            )?;
            boat.waited
                .iter()
                .chain(&boat.why)
                .chain(&boat.radio_trouble)
                .try_for_each(|why| write!(f, "; {why}"))?;
            super::instructions::of_boat(boat.view).try_for_each(|text| write!(f, "; {text}"))?;
            boat.labels.iter().try_for_each(|labels| write!(f, " [{labels}]"))?;
        }
        Ok(())
    }
}

impl Display for AuditLog<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:20}  VERSION  ENTRY", "TIME")?;
        for entry @ Entry { unix_s, .. } in &self.0 {
            let time = format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(LAST_DATE_S.min(*unix_s)));
            let version = or_dash(words::version_of(entry));
            write!(f, "\n{time}  {version:>7}  {}", words::on_track(entry.track, &words::entry(entry)))?;
        }
        Ok(())
    }
}
