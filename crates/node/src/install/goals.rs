//! Which versions a boat should have built, and which of them it should move forward to.

use std::{cmp::Reverse, collections::BTreeSet, iter::successors};

use driftnet_release::Release;

use super::{BuildInputs, Installed, upgrade};
use crate::{chunks::ChunkTable, ledger::Ledger, retention::Retention};

/// Bounds the older versions that a starving boat considers, since a thief can stage thousands. A window of the usual
/// length holds fewer.
const MOST_OLDER: usize = 128;

/// The further deltas in shore's second place, which lead on from its last copy of an anchor while the next is made.
const OVERLAP: usize = 2;

#[derive(Default)]
pub(crate) struct Goals {
    /// The version to move forward to, once it is built.
    pub next: Option<Release>,
    /// Most urgent first.
    pub to_build: Vec<Release>,
    /// Older versions that would be better than nothing, if they can be found.
    pub to_find: Vec<Release>,
}

impl Goals {
    /// Shore runs nothing, and builds the newest few to serve and to base releases on. However many have followed, it
    /// also keeps what boats are to run, since it may have the only copy, and the anchors that the oldest
    /// deltas `on_disk` apply to.
    pub fn of_shore(
        ledger: &Ledger,
        installed: &Installed,
        table: &ChunkTable,
        kept: usize,
        on_disk: &[&Release],
    ) -> Self {
        let mut to_build = installed.damaged(ledger);
        to_build.extend(ledger.live().take(kept).cloned());
        let with_deltas: BTreeSet<_> = on_disk.iter().map(|release| release.id()).collect();
        let bases = on_disk.iter().filter_map(|release| ledger.base_of(release));
        let anchors = bases.filter(|base| base.delta.is_some() && !with_deltas.contains(&base.id()));
        for goal in ledger.to_be_run().chain(anchors) {
            if !to_build.contains(goal) && upgrade::is_at_hand(goal, ledger, installed, table) {
                to_build.push(goal.clone());
            }
        }
        Self { to_build, ..Self::default() }
    }

    pub fn of(installed: &Installed, inputs: &BuildInputs, starving: bool) -> Self {
        let BuildInputs { now, boat, ledger, table, search, in_demand, .. } = *inputs;
        let mut targets = installed.targets(ledger, boat);
        let target = targets.next();
        // The newest may be out of reach for good. So a boat that starves takes the best that it can build, and
        // searches for the better ones.
        let mut older: Vec<_> = targets.take(if starving { MOST_OLDER } else { 0 }).collect();
        let at_hand = older.iter().position(|release| upgrade::is_at_hand(release, ledger, installed, table));
        let stopgap = at_hand.and_then(|at| older.drain(at..).next());
        let found = search.worth_asking_for(now, target.into_iter().chain(older.iter().copied()));

        // Anchors are built for the sake of neighbours, who may be canaries with no other way to shore.
        let heads = [in_demand.first().copied(), ledger.on_trial().map(|(release, _)| release)];
        let anchors = heads.into_iter().filter_map(|head| anchor(head?, ledger, installed, in_demand));
        let anchors = anchors.filter(|anchor| target.is_none_or(|target| target.version < anchor.version));

        let preloaded = installed.preloaded(ledger, boat).filter(|release| {
            target.is_none_or(|it| it.version < release.version)
                && upgrade::is_at_hand(release, ledger, installed, table)
        });

        let mut to_build = installed.damaged(ledger);
        for goal in target.into_iter().chain(stopgap).chain(preloaded).chain(found).chain(anchors) {
            if !to_build.contains(goal) {
                to_build.push(goal.clone());
            }
        }
        let mut choices = target.into_iter().chain(stopgap).chain(installed.passed_over(ledger, boat));
        let next = choices.find(|release| installed.has(release)).cloned();
        Self { next, to_build, to_find: older.into_iter().cloned().collect() }
    }
}

/// The deltas whose copies stay in shore's second place while there is room, whatever limit is set: the recent ones,
/// and as many on the way to each version that boats are to run. They may be all that is left of it. Newest first.
pub(crate) fn in_reserve<'a>(ledger: &'a Ledger, retention: &Retention) -> Vec<&'a Release> {
    let most = retention.deltas_on_disk().max(Retention::SHORE.shelved) + OVERLAP;
    let mut reserve = ledger.in_demand(most);
    for goal in ledger.to_be_run() {
        let lineage = successors(Some(goal), |release| ledger.base_of(release));
        reserve.extend(lineage.take(most).filter(|release| release.delta.is_some()));
    }
    reserve.sort_by_key(|release| Reverse((release.version, release.id())));
    reserve.dedup();
    reserve
}

/// The deltas that shore's data folder does not keep, but that lead to a version which shore should have built and
/// lacks. Its second place may still have them. Newest first.
pub(crate) fn needed_again<'a>(
    ledger: &'a Ledger,
    installed: &Installed,
    retention: &Retention,
) -> Vec<&'a Release> {
    let on_disk = ledger.in_demand(retention.deltas_on_disk());
    let goals = ledger.live().take(retention.versions).chain(ledger.to_be_run());
    let mut lacking: BTreeSet<_> = goals.map(Release::id).collect();
    let mut reserve = in_reserve(ledger, retention);
    reserve.retain(|release| {
        let is_needed = lacking.contains(&release.id()) && !installed.has(release);
        lacking.extend(release.base().filter(|_| is_needed));
        is_needed && !on_disk.contains(release)
    });
    reserve
}

/// The version on the way to `head` that the oldest delta still in use applies to, unless a fallback lies on that way.
/// A boat that runs an old version keeps it built. Otherwise it could build no newer one once older deltas are gone.
fn anchor<'a>(
    head: &'a Release,
    ledger: &'a Ledger,
    installed: &Installed,
    in_demand: &[&Release],
) -> Option<&'a Release> {
    let lineage = successors(Some(head), |release| ledger.base_of(release));
    let is_fallback = |release: &Release| installed.has_loaded(release) && !ledger.is_rolled_back(release);
    lineage.take_while(|release| !is_fallback(release)).find(|release| !in_demand.contains(release))
}
