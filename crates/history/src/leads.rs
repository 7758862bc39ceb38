//! Picks the spans in which a boat had a version, or may have.
//!
//! Any gap may hide any version, but to list every restart would bury the answer. So a gap is left out only if something besides
//! the lack of an entry speaks against it: no stage let the boat have the version, or none did yet, or the boat was past it.

use std::collections::BTreeSet;

use driftnet_release::Version;

use crate::{Gap, Span, State, Timeline, When};

/// What shore knows of one boat and one version, apart from the boat's journal.
#[derive(Clone, Copy)]
pub struct Leads<'a> {
    pub version: Version,
    /// From the boat's first report of the version to its last.
    pub reported: Option<When>,
    /// Whether a stage may have included the boat.
    pub could_get: bool,
    /// No stage of the version is older, if shore can tell.
    pub staged_after_ms: Option<u64>,
    /// The versions from which a boat may have had to go back.
    pub recalled: &'a BTreeSet<Version>,
}

impl Timeline {
    /// The spans that name the version, and the gaps that may hide it.
    pub fn following(&self, leads: Leads) -> Vec<&Span> {
        let (spans, version) = (self.spans(), leads.version);
        let confirmed = |span: &Span| match span.state {
            State::Running { version, .. } => Some(version),
            _ => None,
        };
        let mut next_confirmed = vec![None; spans.len() + 1];
        (0..spans.len())
            .rev()
            .for_each(|at| next_confirmed[at] = confirmed(&spans[at]).or(next_confirmed[at + 1]));
        let predecessor = spans.iter().filter_map(confirmed).filter(|&it| it < version).max();
        let has_journal = self.known_until().is_some();
        let (mut found, mut before, mut is_gap_listed) = (Vec::new(), None, false);
        for (at, span) in spans.iter().enumerate() {
            if let State::Unknown(gap) = span.state {
                let (after, time) = (next_confirmed[at], span.extent());
                let may_be_staged = match leads.staged_after_ms {
                    Some(staged_ms) => time.latest >= staged_ms,
                    None => after.is_none() || before.max(after) >= predecessor,
                };
                let is_in_reach = match before.filter(|&it| it > version) {
                    Some(later) => after != before || leads.recalled.contains(&later),
                    None => may_be_staged,
                };
                let is_still_open = is_gap_listed && spans[at - 1].state.gap().is_some();
                let neighbours = &spans[at.saturating_sub(1)..spans.len().min(at + 2)];
                is_gap_listed = gap == Gap::Lost
                    || is_still_open
                    || !has_journal
                    || neighbours.iter().any(|it| it.state.names(version))
                    || leads.reported.is_some_and(|it| time.meet(it).is_some())
                    || leads.could_get && is_in_reach;
            }
            before = confirmed(span).or(before);
            found.extend(
                (span.state.names(version) || is_gap_listed && span.state.gap().is_some()).then_some(span),
            );
        }
        found
    }
}
