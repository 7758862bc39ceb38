//! How a rollout ended, and how many of a kind ended each way.

use std::fmt;

use super::detector::Stint;

#[derive(Clone, Debug, Default)]
pub struct Outcome {
    pub recalled_at: Option<i32>,
    /// The index of the last planned stage that was signed.
    pub step: usize,
    /// Whether the last stage was signed, and whether it then passed.
    pub has_reached_all: bool,
    pub is_complete: bool,
    /// Whether shore alerts at the end, and whether it ever did.
    pub alerts: bool,
    pub has_alerted: bool,
    pub reports_per_s: f64,
    /// Whether the operator replaced the release, or rolled it back, before a verdict was due.
    pub is_overtaken: bool,
    /// Whether a stage passed, or stayed healthy afterwards, while a tenth of the boats that ran the release, and at least
    /// three, had reported a gross fall that it caused.
    pub passed_beside_falls: bool,
    pub stayed_healthy_beside_falls: bool,
    pub first_harm_at: Option<i32>,
    pub harm_min: f64,
    /// When nine boats in ten had switched.
    pub spread_at: Option<i32>,
}

/// One row of the table.
#[derive(Clone, Debug)]
pub struct Row {
    pub story: String,
    pub boats: usize,
    pub is_sick: bool,
    pub outcomes: Vec<Outcome>,
}

impl Outcome {
    pub fn with_harm<'a>(self, stints: impl Iterator<Item = &'a Stint>) -> Self {
        let stints: Vec<_> = stints.collect();
        let mut switches: Vec<_> = stints.iter().filter_map(|it| it.switched_at).collect();
        switches.sort_unstable();
        Self {
            first_harm_at: stints.iter().filter_map(|it| it.first_harmed_at).min(),
            harm_min: stints.iter().map(|it| f64::from(it.harmed_s) / 60.0).sum(),
            spread_at: switches.get((9 * stints.len()).div_ceil(10) - 1).copied(),
            ..self
        }
    }

    fn runs_on(&self) -> bool {
        self.recalled_at.is_none() && self.has_reached_all
    }

    /// A sick release that has harmed no boat by the end gives shore nothing to find.
    pub fn is_wrong(&self, is_sick: bool) -> bool {
        if is_sick {
            self.runs_on() && self.first_harm_at.is_some() && !self.is_overtaken
        } else {
            self.recalled_at.is_some()
        }
    }

    /// The worst that can be said of the verdict, if anything.
    pub fn flaw(&self, is_sick: bool) -> Option<&'static str> {
        let flaws = [
            (self.passed_beside_falls, "passed beside gross falls"),
            (self.is_wrong(is_sick), if is_sick { "was missed" } else { "was recalled" }),
            (self.stayed_healthy_beside_falls, "stayed healthy beside gross falls"),
            (self.is_unfinished(), "is unfinished"),
        ];
        flaws.into_iter().find_map(|(is_so, flaw)| is_so.then_some(flaw))
    }

    /// Whether the rollout is neither recalled nor complete, at whatever stage.
    pub fn is_unfinished(&self) -> bool {
        self.recalled_at.is_none() && !self.is_complete && !self.is_overtaken
    }

    /// Whether the rollout still waits, short of its last stage.
    pub fn needs_a_human(&self) -> bool {
        self.recalled_at.is_none() && !self.has_reached_all && !self.is_overtaken
    }
}

impl Row {
    pub const HEADER: &str = "| Story | Boats | Runs | Wrong | Need a human | Recalled | Reached all | of those, complete \
        | alerting at the end | Median s | 95% s | Harm, boat-min | Reports a second |\n\
        |---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|";

    pub fn count(&self, test: impl Fn(&Outcome) -> bool) -> usize {
        self.outcomes.iter().filter(|outcome| test(outcome)).count()
    }

    pub fn wrong(&self) -> usize {
        self.count(|outcome| outcome.is_wrong(self.is_sick))
    }

    pub fn need_a_human(&self) -> usize {
        self.count(Outcome::needs_a_human)
    }

    pub fn recalled(&self) -> usize {
        self.count(|outcome| outcome.recalled_at.is_some())
    }

    pub fn reached_all(&self) -> usize {
        self.count(Outcome::runs_on)
    }

    /// A percentile of the time from first harm to the recall, or for a good release until nine boats in ten run it.
    pub fn seconds(&self, percentile: usize) -> Option<i32> {
        let took = |it: &Outcome| match self.is_sick {
            true => Some(it.recalled_at? - it.first_harm_at?),
            false => it.spread_at.filter(|_| it.runs_on()),
        };
        let mut times: Vec<_> = self.outcomes.iter().filter_map(took).collect();
        times.sort_unstable();
        times.get(times.len().saturating_sub(1) * percentile / 100).copied()
    }

    fn mean(&self, of: impl Fn(&Outcome) -> f64) -> f64 {
        self.outcomes.iter().map(of).sum::<f64>() / self.outcomes.len().max(1) as f64
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "| {} | {} | {} |", self.story, self.boats, self.outcomes.len())?;
        let complete = self.count(|it| it.runs_on() && it.is_complete);
        let alerting = self.count(|it| it.runs_on() && it.alerts);
        for count in
            [self.wrong(), self.need_a_human(), self.recalled(), self.reached_all(), complete, alerting]
        {
            write!(f, " {count} |")?;
        }
        for percentile in [50, 95] {
            write!(f, " {} |", self.seconds(percentile).map_or("-".to_owned(), |it| it.to_string()))?;
        }
        write!(f, " {:.0} | {:.1} |", self.mean(|it| it.harm_min), self.mean(|it| it.reports_per_s))
    }
}
