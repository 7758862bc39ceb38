//! Finds the cheapest route to each version that should be on the shelf, and builds along it.
//!
//! The usual route is a chain of deltas from a version that is already built. The other is the model's own
//! blocks, from a neighbour that has built it: for when the chain is longer than the model, or broken.

use std::{collections::BTreeMap, time::Duration};

use driftnet_release::{BitSet, Part, Release, ReleaseId};
use driftnet_store::{ChunkRef, Job, JobError, Lacks};

use super::Shelf;
use crate::{
    Event, Ledger, Time,
    cargo::{Cargo, Want},
    io::Io,
    time::seconds,
};

/// With no delta arriving for this long, perhaps no neighbour has it: ask for the model's blocks as well.
const STARVED_AFTER: Duration = seconds(180);
/// A build that lacked blocks may only have failed to read them. With none arriving for this long, look again.
const LOOK_AGAIN: Duration = seconds(180);
/// After the disk fails a build.
const RETRY: Duration = seconds(30);

pub(crate) struct Builder {
    /// The release being built, and its base.
    building: Option<(Release, Option<Release>)>,
    /// What earlier builds could not find, less what has arrived since.
    lacks: BTreeMap<ReleaseId, Shortfall>,
    fed_at: Time,
    retry_at: Time,
}

struct Shortfall {
    part: Part,
    chunks: BitSet,
    /// Whether that build had the delta and its base. If not, one that has them may do better.
    had_base: bool,
    stale_at: Time,
}

#[derive(Default)]
pub(crate) struct Plan {
    /// Most urgent first.
    pub wants: Vec<Want>,
    /// Versions that must stay on the shelf.
    pub ingredients: Vec<Release>,
}

impl Builder {
    pub fn new(now: Time) -> Self {
        Self { building: None, lacks: BTreeMap::new(), fed_at: now, retry_at: now }
    }

    /// Starts the next build towards `goals` if it can, and says what they need.
    pub fn plan(
        &mut self,
        io: &mut Io,
        ledger: &Ledger,
        shelf: &Shelf,
        cargo: &Cargo,
        goals: &[Release],
    ) -> Plan {
        if goals.iter().all(|goal| shelf.has(goal)) {
            self.fed_at = io.now;
            self.lacks.clear();
        }
        let (mut plan, mut last_resort) = (Plan::default(), Vec::new());
        for goal in goals {
            plan.ingredients.push(goal.clone());
            if shelf.has(goal) {
                continue;
            }
            let chain = chain(ledger, shelf, goal);
            let cost: u64 = chain.iter().flatten().map(|(release, _)| cargo.bytes_lacking(release)).sum();
            let chain = chain.unwrap_or_default();
            if let Some(&(first, base)) = chain.first() {
                plan.ingredients.push(base.clone());
                if cargo.lacking(first).is_empty() {
                    self.build(io, shelf, first, Some(base));
                    plan.wants.extend(self.want(first));
                }
            }
            if chain.is_empty() || cost > goal.model.len || shelf.is_damaged(goal) && cost > 0 {
                self.build(io, shelf, goal, None);
                plan.wants.extend(self.want(goal));
            } else if cost > 0 && io.now - self.fed_at >= STARVED_AFTER {
                self.build(io, shelf, goal, None);
                last_resort.extend(self.want(goal));
            }
            plan.wants.extend(chain.iter().map(|(release, _)| delta(cargo, release)));
        }
        // Bytes go to every boat, since the boats that are to run them need relays.
        plan.wants.extend(ledger.in_demand().into_iter().map(|release| delta(cargo, release)));
        plan.wants.extend(last_resort);
        plan.ingredients
            .extend(self.building.iter().flat_map(|(release, base)| base.iter().chain([release])).cloned());
        plan
    }

    pub fn handle_fetched(&mut self, now: Time, chunk: &ChunkRef) {
        if chunk.part == Part::Delta {
            self.fed_at = now;
        } else if let Some(lacks) = self.lacks.get_mut(&chunk.release.id()).filter(|l| l.part == chunk.part) {
            lacks.chunks.remove(chunk.number);
            lacks.stale_at = now + LOOK_AGAIN;
        }
    }

    pub fn handle_built(
        &mut self,
        io: &mut Io,
        shelf: &mut Shelf,
        cargo: &mut Cargo,
        result: Result<(), JobError>,
    ) {
        let (release, base) = self.building.take().expect("a build is never abandoned");
        let (part, chunks) = match result {
            Ok(()) => {
                shelf.add(&release, io.now);
                self.lacks.clear();
                return io.event(Event::Built { version: release.version });
            }
            Err(JobError::Lacks(Lacks::Delta(chunks))) => {
                cargo.lose(&release, chunks.iter());
                return io.event(Event::Damaged { version: release.version });
            }
            Err(JobError::Lacks(Lacks::Index)) => (Part::Index, BitSet::full(1)),
            Err(JobError::Lacks(Lacks::Blocks(blocks))) => (Part::Model, blocks),
            Err(error) => {
                self.retry_at = io.now + RETRY;
                return io.disk_error(&error);
            }
        };
        let (had_base, stale_at) = (base.is_some(), io.now + LOOK_AGAIN);
        self.lacks.insert(release.id(), Shortfall { part, chunks, had_base, stale_at });
        // A whole delta on a sound base lacks nothing, so the base has probably rotted.
        if let Some(base) = base {
            io.job(Job::Verify(base));
        }
    }

    fn build(&mut self, io: &mut Io, shelf: &Shelf, release: &Release, base: Option<&Release>) {
        let lacks = self.lacks.get(&release.id()).filter(|lacks| io.now < lacks.stale_at);
        let futile =
            lacks.is_some_and(|lacks| !lacks.chunks.is_empty() && (lacks.had_base || base.is_none()));
        if self.building.is_none() && io.now >= self.retry_at && !futile && !shelf.is_clearing() {
            self.building = Some((release.clone(), base.cloned()));
            io.job(Job::Build { release: release.clone(), base: base.cloned() });
        }
    }

    fn want(&self, release: &Release) -> Option<Want> {
        let Shortfall { part, chunks, .. } = self.lacks.get(&release.id())?;
        Some(Want { release: release.clone(), part: *part, chunks: chunks.clone() })
    }
}

/// Each release to build on the way to `goal`, with its base, oldest first. `None` if it leads nowhere.
fn chain<'a>(
    ledger: &'a Ledger,
    shelf: &Shelf,
    goal: &'a Release,
) -> Option<Vec<(&'a Release, &'a Release)>> {
    let (mut chain, mut release) = (Vec::new(), goal);
    while !shelf.has(release) {
        let base = ledger.base_of(release)?;
        chain.insert(0, (release, base));
        release = base;
    }
    Some(chain)
}

fn delta(cargo: &Cargo, release: &Release) -> Want {
    Want { release: release.clone(), part: Part::Delta, chunks: cargo.lacking(release) }
}
