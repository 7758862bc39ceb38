//! Says where the boats' time went, from a release's `publish` until each held it.

use std::{
    collections::BTreeMap,
    fmt::{self, Display, Formatter},
    ops::Range,
};

use super::{
    shares::Shares,
    timeline::{Seconds, Timeline, Timelines, Traffic},
};
use crate::{
    history::{Happening, Line},
    scenario::{SHORE, Station, Version},
};

/// A boat's time is cut into slices about this long, and each is put down to one cause.
const SLICE: Seconds = 0.1;
/// How many boats are named as having fallen furthest behind a neighbour.
const LAGGARDS: usize = 3;

pub struct Explanation<'a> {
    pub timelines: &'a Timelines<'a>,
    pub history: &'a [Line],
    pub slowest: usize,
}

/// In the order in which they are listed. The first that applies to a slice is its cause.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause<'a> {
    Down,
    NoManifest,
    BeforeFirstSymbol,
    /// With the reason that the boat gave as the round ended.
    Round(&'a str),
    Receiving,
    OthersSymbols,
    NoSymbols,
}

impl Display for Cause<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Down => "down or paused",
            Self::NoManifest => "waiting for the manifest",
            Self::BeforeFirstSymbol => "waiting for its first symbol",
            Self::Round("received") => "rounds: it received",
            Self::Round("sent") => "rounds: it sent",
            Self::Round("collision") => "rounds: senders in range collided",
            Self::Round("not_needed") => "rounds: the sender had nothing that it needed",
            Self::Round("no_sender") => "rounds: it heard no sender",
            Self::Round("done") => "rounds: it needed no more symbols",
            Self::Round(other) => return write!(f, "rounds: {other}"),
            Self::Receiving => "outside any schedule: receiving, by pull or unicast",
            Self::OthersSymbols => "outside any schedule: hearing only chunks that it had",
            Self::NoSymbols => "outside any schedule: no symbols came",
        })
    }
}

struct Release<'a> {
    timelines: &'a Timelines<'a>,
    version: Version,
    /// From `publish` to the end of the run.
    span: Range<Seconds>,
    /// By station.
    milestones: Vec<Milestones>,
}

#[derive(Clone, Copy)]
struct Milestones {
    manifest: Option<Seconds>,
    first_symbol: Option<Seconds>,
    delivered: Option<Seconds>,
}

impl Display for Explanation<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        for release in self.history.iter().filter_map(|line| self.release(line)) {
            let mut boats: Vec<_> = self.timelines.scenario.chart.boats().collect();
            boats.sort_by(|&a, &b| release.wait(b).end.total_cmp(&release.wait(a).end));
            writeln!(f, "Version {}. Times are from its publish. The average boat:", release.version)?;
            release.causes(f, &boats)?;
            release.laggards(f, "its manifest", |boat| boat.manifest)?;
            release.laggards(f, "its first symbol", |boat| boat.first_symbol)?;
            release.laggards(f, "the whole delta", |boat| boat.delivered)?;
            release.busiest_air(f)?;
            release.phases(f)?;
            boats.iter().take(self.slowest).try_for_each(|&boat| release.boat(f, boat))?;
            writeln!(f)?;
        }
        writeln!(f, "The fleet's counters, for the whole run:")?;
        counters(f, self.timelines, self.timelines.boats.iter(), &(f64::MIN..f64::MAX))
    }
}

impl Explanation<'_> {
    fn release(&self, publish: &Line) -> Option<Release<'_>> {
        let Happening::Publish { version, .. } = publish.event else { return None };
        // Backwards, so that what a boat says again after a restart is overwritten.
        let deliveries =
            self.history.iter().rev().filter(|line| line.event == Happening::Delivered { version });
        // Shore has the delta from the start, and no boat is behind for that.
        let deliveries = deliveries.filter(|line| line.boat != self.timelines.name(SHORE));
        let delivered: BTreeMap<_, _> = deliveries.map(|line| (line.boat.as_str(), line.t)).collect();
        let milestones = self.timelines.boats.iter().enumerate().map(|(station, boat)| {
            let manifest = boat.manifests.get(&version).copied();
            let first_symbol = manifest.and_then(|manifest| {
                let is_active = |traffic: &&Traffic| {
                    traffic.span.end > manifest && (traffic.symbols_needed > 0 || traffic.sent.is_some())
                };
                Some(boat.traffic.iter().find(is_active)?.span.start.max(manifest))
            });
            Milestones {
                manifest,
                first_symbol,
                delivered: delivered.get(self.timelines.name(station)).copied(),
            }
        });
        let span = publish.t..self.history.last()?.t;
        Some(Release { timelines: self.timelines, version, span, milestones: milestones.collect() })
    }
}

impl Release<'_> {
    fn wait(&self, station: Station) -> Range<Seconds> {
        self.span.start..self.milestones[station].delivered.unwrap_or(self.span.end)
    }

    fn cause(&self, station: Station, time: Seconds) -> Cause<'_> {
        let (boat, milestones) = (&self.timelines.boats[station], self.milestones[station]);
        let is_before = |milestone: Option<Seconds>| milestone.is_none_or(|at| time < at);
        match (boat.round_at(time), boat.traffic_at(time)) {
            (None, None) => Cause::Down,
            _ if is_before(milestones.manifest) => Cause::NoManifest,
            _ if is_before(milestones.first_symbol) => Cause::BeforeFirstSymbol,
            (Some(round), _) => Cause::Round(&self.timelines.kinds[round.kind].1),
            (_, Some(traffic)) if traffic.symbols_needed > 0 => Cause::Receiving,
            (_, Some(traffic)) if traffic.symbols_heard > 0 => Cause::OthersSymbols,
            _ => Cause::NoSymbols,
        }
    }

    /// The average over these boats.
    fn causes(&self, f: &mut Formatter, boats: &[Station]) -> fmt::Result {
        let mut times = BTreeMap::<_, Seconds>::new();
        for &boat in boats {
            let Range { start, end } = self.wait(boat);
            let slices = ((end - start) / SLICE).ceil();
            for slice in 0..slices as u32 {
                let length = (end - start) / slices;
                let middle = start + (f64::from(slice) + 0.5) * length;
                *times.entry(self.cause(boat, middle)).or_default() += length / boats.len() as f64;
            }
        }
        let total: Seconds = times.values().sum();
        let mut worth_a_line = times.into_iter().filter(|&(_, time)| time >= SLICE / 2.0);
        worth_a_line.try_for_each(|(cause, time)| {
            writeln!(f, "  {time:7.1} s {:3.0}%  {cause}", 100.0 * time / total)
        })
    }

    /// The slowest boats are often only downstream of the trouble. It lies where a boat falls behind its neighbours.
    fn laggards(
        &self,
        f: &mut Formatter,
        what: &str,
        when: fn(&Milestones) -> Option<Seconds>,
    ) -> fmt::Result {
        let lags = self.timelines.scenario.chart.boats().filter_map(|boat| {
            let neighbours = self.timelines.boats[boat].neighbours.iter();
            let first = neighbours.filter_map(|&other| when(&self.milestones[other])).reduce(f64::min)?;
            let own = when(&self.milestones[boat]);
            Some((own.unwrap_or(self.span.end) - first, boat, own.map_or(" (it never came)", |_| "")))
        });
        let mut lags: Vec<_> = lags.collect();
        lags.sort_by(|a, b| b.0.total_cmp(&a.0));
        let worst = lags.iter().take(LAGGARDS);
        let worst =
            worst.map(|&(lag, boat, remark)| format!("{} {lag:.0} s{remark}", self.timelines.name(boat)));
        writeln!(f, "  Furthest behind a neighbour for {what}: {}.", worst.collect::<Vec<_>>().join(", "))
    }

    /// When half, nine tenths and all of the boats had passed each milestone, and what they did until nine tenths held the delta.
    fn phases(&self, f: &mut Formatter) -> fmt::Result {
        let mut phase = |what: &str, when: fn(&Milestones) -> Option<Seconds>| {
            let boats = self.timelines.scenario.chart.boats();
            let mut times =
                Vec::from_iter(boats.map(|it| when(&self.milestones[it]).unwrap_or(f64::INFINITY)));
            times.sort_by(f64::total_cmp);
            let [half, most, all] = [5, 9, 10].map(|tenths| times[(times.len() * tenths).div_ceil(10) - 1]);
            let [a, b, c] = [half, most, all].map(|time| time - self.span.start);
            writeln!(f, "  Half, 90% and all had {what} after {a:.1}, {b:.1} and {c:.1} s.").map(|()| most)
        };
        phase("the manifest", |boat| boat.manifest)?;
        phase("a first symbol", |boat| boat.first_symbol)?;
        let most = phase("the whole delta", |boat| boat.delivered)?;
        writeln!(f, "  Until 90% had it, the average boat's radio:")?;
        Shares { timelines: self.timelines, span: self.span.start..most.min(self.span.end) }.fmt(f)
    }

    /// A crowd that drowns itself in talk slows the boats behind it more than its own.
    fn busiest_air(&self, f: &mut Formatter) -> fmt::Result {
        let boats = &self.timelines.boats;
        let talk = |boat: &Timeline| -> u64 {
            let traffic = boat.traffic.iter().filter(|traffic| self.span.contains(&traffic.span.end));
            traffic.map(|traffic| u64::from(traffic.messages_sent)).sum()
        };
        let talk: Vec<_> = boats.iter().map(talk).collect();
        let around = |&boat: &Station| boats[boat].neighbours.iter().map(|&other| talk[other]).sum::<u64>();
        let station = self.timelines.scenario.chart.boats().max_by_key(around).expect("a fleet has boats");
        let (name, boat) = (self.timelines.name(station), &boats[station]);
        writeln!(f, "  The most talk was around {name}, with {} in range:", boat.neighbours.len())?;
        self.contention(f, boat, &self.wait(station))
    }

    fn boat(&self, f: &mut Formatter, station: Station) -> fmt::Result {
        let (timelines, boat, wait) = (self.timelines, &self.timelines.boats[station], self.wait(station));
        let hops = boat.hops.map_or("out of shore's reach".into(), |hops| format!("at hop {hops}"));
        let ending = if self.milestones[station].delivered.is_some() { "held it" } else { "still lacked it" };
        let (name, neighbours, waited) =
            (timelines.name(station), boat.neighbours.len(), wait.end - wait.start);
        writeln!(f, "\n{name}, {hops} with {neighbours} in range, {ending} after {waited:.1} s:")?;
        self.causes(f, &[station])?;
        self.contention(f, boat, &wait)?;
        writeln!(f, "  Its counters until then:")?;
        counters(f, timelines, [boat].into_iter(), &wait)?;
        writeln!(f, "  Those of the stations in range:")?;
        counters(f, timelines, boat.neighbours.iter().map(|&other| &timelines.boats[other]), &wait)
    }

    /// How much was said around a boat, and how much of it got through.
    fn contention(&self, f: &mut Formatter, boat: &Timeline, wait: &Range<Seconds>) -> fmt::Result {
        let neighbours = || boat.neighbours.iter().map(|&other| &self.timelines.boats[other]);
        let mut sent = vec![0; (wait.end - wait.start) as usize + 1];
        let traffic = neighbours().flat_map(|other| &other.traffic);
        for traffic in traffic.filter(|traffic| wait.contains(&traffic.span.end)) {
            sent[(traffic.span.end - wait.start) as usize] += traffic.messages_sent;
        }
        let heard = boat.traffic.iter().filter(|traffic| wait.contains(&traffic.span.end));
        let heard: u32 = heard.map(|traffic| traffic.messages_heard).sum();
        writeln!(
            f,
            "  Frames other than symbols: {:.0} a second were sent in range, {} at the peak, and it heard {:.0}.",
            f64::from(sent.iter().sum::<u32>()) / sent.len() as f64,
            sent.iter().max().unwrap_or(&0),
            f64::from(heard) / sent.len() as f64
        )?;

        let rounds: Vec<_> = boat.rounds.iter().filter(|round| wait.contains(&round.span.end)).collect();
        let mut claimants = vec![0_u32; rounds.len()];
        for other in neighbours() {
            let round_of = |at| rounds.partition_point(|round| round.span.end <= at);
            let claimed = self.timelines.times_of(other, "claim").map(|at| (round_of(at), at));
            let claimed =
                claimed.filter(|(round, at)| rounds.get(*round).is_some_and(|it| it.span.contains(at)));
            let mut claimed: Vec<_> = claimed.map(|(round, _)| round).collect();
            claimed.dedup();
            claimed.into_iter().for_each(|round| claimants[round] += 1);
        }
        let Some(most) = claimants.iter().max() else { return Ok(()) };
        let mean = f64::from(claimants.iter().sum::<u32>()) / rounds.len() as f64;
        writeln!(f, "  Stations in range that claimed a round: {mean:.1} on average, and {most} at most.")
    }
}

/// One line for each event, with its reasons.
fn counters<'a>(
    f: &mut Formatter,
    timelines: &Timelines,
    boats: impl Iterator<Item = &'a Timeline>,
    span: &Range<Seconds>,
) -> fmt::Result {
    let mut counts = vec![0_u64; timelines.kinds.len()];
    let events = boats.flat_map(|boat| &boat.events).filter(|(at, _)| span.contains(at));
    events.for_each(|&(_, kind)| counts[kind] += 1);
    let mut kinds: Vec<_> =
        counts.into_iter().zip(&timelines.kinds).filter(|&(count, _)| count > 0).collect();
    kinds.sort_by_key(|&(count, (event, _))| (event, std::cmp::Reverse(count)));
    for group in kinds.chunk_by(|(_, a), (_, b)| a.0 == b.0) {
        let reasons =
            group.iter().map(|(count, (_, reason))| format!("{count} {reason}").trim_end().to_owned());
        writeln!(f, "    {}: {}", group[0].1.0, reasons.collect::<Vec<_>>().join(", "))?;
    }
    Ok(())
}
