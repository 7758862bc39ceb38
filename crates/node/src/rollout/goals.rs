//! Which versions a boat should have built, and which of them it should move forward to.

use std::iter::successors;

use driftnet_release::{BoatId, Release};

use super::{Shelf, route};
use crate::{Ledger, Upkeep, cargo::Cargo};

/// As many as shore keeps built.
const STOPGAPS: usize = Upkeep::SHORE.versions;

pub(crate) struct Goals {
    pub next: Option<Release>,
    /// Most urgent first.
    pub to_build: Vec<Release>,
}

impl Goals {
    /// `starvations` is the builder's count of long spells in which nothing arrived.
    pub fn of(
        boat: BoatId,
        ledger: &Ledger,
        shelf: &Shelf,
        cargo: &Cargo,
        in_demand: &[&Release],
        starvations: usize,
    ) -> Self {
        let mut targets = shelf.targets(ledger, boat);
        let target = targets.next();
        // The newest may be out of reach for good. So a boat that starves takes the best that it can build, and
        // asks for each of the better ones in turn.
        let older: Vec<_> = targets.take(if starvations > 0 { STOPGAPS } else { 0 }).collect();
        let at_hand = older.iter().position(|release| route::is_at_hand(release, ledger, shelf, cargo));
        let asked = starvations.checked_rem(at_hand.unwrap_or(older.len()));
        let (stopgap, asked) = (at_hand.map(|at| older[at]), asked.map(|at| older[at]));

        // The rest is for the sake of neighbours, who may be canaries with no other way to shore. If the delta
        // on trial never comes, this boat builds the model from blocks and serves that.
        let on_trial = ledger.on_trial().map(|(release, _)| release);
        let relayed =
            on_trial.filter(|release| !cargo.lacking(release).is_empty() && !shelf.has_loaded(release));
        let anchors =
            [in_demand.first().copied(), on_trial].map(|head| anchor(head?, ledger, shelf, in_demand));
        let others = anchors.into_iter().flatten().chain(relayed);
        let others = others.filter(|other| target.is_none_or(|target| target.version < other.version));

        let mut to_build = shelf.damaged(ledger);
        for goal in target.into_iter().chain(stopgap).chain(asked).chain(others) {
            if !to_build.contains(goal) {
                to_build.push(goal.clone());
            }
        }
        Self { next: target.into_iter().chain(stopgap).find(|release| shelf.has(release)).cloned(), to_build }
    }
}

/// The version that the deltas in demand need as a base on the way to `head`, if no fallback is one. Without it, a
/// boat that runs an old version would lose its way to the new ones as their deltas are cleared away.
fn anchor<'a>(
    head: &'a Release,
    ledger: &'a Ledger,
    shelf: &Shelf,
    in_demand: &[&Release],
) -> Option<&'a Release> {
    let lineage = successors(Some(head), |release| ledger.base_of(release));
    let is_fallback = |release: &Release| shelf.has_loaded(release) && !ledger.is_rolled_back(release);
    lineage.take_while(|release| !is_fallback(release)).find(|release| !in_demand.contains(release))
}
