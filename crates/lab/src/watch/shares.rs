//! The shares of some time that the average boat's radio spent in sending, in hearing and in waiting.

use std::{
    collections::BTreeMap,
    fmt::{self, Display, Formatter},
    ops::Range,
};

use super::timeline::{Seconds, Timeline, Timelines, Traffic};
use crate::{radio::MAX_DATAGRAM, units::seconds};

/// Every radio counts as if it were like the first, and as if every boat had it.
pub(super) struct Shares<'a> {
    pub timelines: &'a Timelines<'a>,
    pub span: Range<Seconds>,
}

impl Display for Shares<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(
            f,
            "    By its symbols, {:.1}% sending, {:.1}% hearing chunks that it lacked, {:.1}% hearing others.",
            self.airtime(|it| it.symbols_sent),
            self.airtime(|it| it.symbols_needed),
            self.airtime(|it| it.symbols_heard - it.symbols_needed),
        )?;
        let mut outcomes = BTreeMap::<&str, f64>::new();
        for round in self.boats().flat_map(|boat| &boat.rounds) {
            *outcomes.entry(&self.timelines.kinds[round.kind].1).or_default() +=
                self.percent(self.within(&round.span));
        }
        write!(f, "    By its rounds, ")?;
        outcomes.iter().try_for_each(|(outcome, percent)| write!(f, "{percent:.1}% {outcome}, "))?;
        writeln!(f, "{:.1}% outside any.", 100.0 - outcomes.values().sum::<f64>())
    }
}

impl Shares<'_> {
    fn boats(&self) -> impl Iterator<Item = &Timeline> {
        self.timelines.scenario.chart.boats().map(|boat| &self.timelines.boats[boat])
    }

    fn within(&self, span: &Range<Seconds>) -> Seconds {
        (span.end.min(self.span.end) - span.start.max(self.span.start)).max(0.0)
    }

    /// Of the time of all the radios in the fleet.
    fn percent(&self, time: Seconds) -> f64 {
        let radios = self.boats().count() * (1 + self.timelines.scenario.radios.len());
        100.0 * time / (radios as f64 * (self.span.end - self.span.start))
    }

    /// The percentage that these symbols were on the air.
    fn airtime(&self, symbols: fn(&Traffic) -> u32) -> f64 {
        let traffic = self.boats().flat_map(|boat| &boat.traffic);
        let count: f64 = traffic
            .map(|it| f64::from(symbols(it)) * self.within(&it.span) / (it.span.end - it.span.start))
            .sum();
        self.percent(count * seconds(self.timelines.scenario.radio.airtime(MAX_DATAGRAM)))
    }
}
