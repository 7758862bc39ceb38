//! Builds each version that should be on the shelf, along its route, and says which chunks that needs.

use std::{collections::BTreeMap, time::Duration};

use driftnet_release::{BitSet, Part, Release, ReleaseId};
use driftnet_store::{ChunkRef, Job, JobError, Lacks};

use super::{Goals, Search, Shelf, route::Route};
use crate::{
    Event, Ledger, Time,
    cargo::{Cargo, Want},
    io::Io,
    time::seconds,
};

/// With nothing arriving for this long, perhaps no neighbour has it: ask for the blocks of a model, or of another.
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
    /// Favours wait until then, so that nobody's asking can slow a release that is moving.
    favours_at: Time,
    /// How often it has starved since a chunk of a delta last arrived.
    starvations: usize,
    retry_at: Time,
}

struct Shortfall {
    part: Part,
    chunks: BitSet,
    /// The blocks that have arrived, and lie loose on the disk.
    fetched: BitSet,
    /// Whether that build had the delta and its base. If not, one that has them may do better.
    had_base: bool,
    stale_at: Time,
}

pub(crate) struct Plan {
    /// Most urgent first.
    pub wants: Vec<Want>,
    /// Versions that must stay on the shelf.
    pub ingredients: Vec<Release>,
    /// Models that this station starves for.
    pub sought: Vec<Release>,
}

/// What a plan is made from.
pub(crate) struct Stock<'a> {
    pub ledger: &'a Ledger,
    pub cargo: &'a Cargo,
    pub search: &'a Search,
    pub in_demand: &'a [&'a Release],
}

impl Builder {
    pub fn new(now: Time) -> Self {
        Self {
            building: None,
            lacks: BTreeMap::new(),
            fed_at: now,
            favours_at: now,
            starvations: 0,
            retry_at: now,
        }
    }

    pub fn starvations(&self) -> usize {
        self.starvations
    }

    /// Starts the next build towards `goals`, or a neighbour's, if it can. Says what they need.
    pub fn plan(&mut self, io: &mut Io, shelf: &mut Shelf, stock: &Stock, goals: Goals) -> Plan {
        let Stock { cargo, search, in_demand, .. } = *stock;
        if goals.to_build.iter().all(|goal| shelf.has(goal)) {
            (self.fed_at, self.starvations) = (io.now, 0);
        } else if io.now - self.fed_at >= STARVED_AFTER {
            (self.fed_at, self.starvations) = (io.now, self.starvations + 1);
        }
        let mut plan = Plan { wants: Vec::new(), ingredients: goals.to_build.clone(), sought: goals.to_find };
        let mut last_resort = Vec::new();
        for goal in &goals.to_build {
            let route = self.follow_deltas(io, shelf, stock, goal, &mut plan);
            let Some(shortcut) = route.shortcut else { continue };
            plan.ingredients.push(shortcut.clone());
            if self.starvations > 0 {
                plan.sought.extend([goal.clone(), shortcut.clone()]);
            }
            if route.by_blocks || self.starvations > 0 {
                let model = self.choose(search, goal, shortcut);
                let wants = if route.by_blocks { &mut plan.wants } else { &mut last_resort };
                wants.extend(self.fetch_blocks(io, shelf, model));
            }
        }
        // Bytes go to every boat, since the boats that are to run them need relays.
        plan.wants.extend(in_demand.iter().map(|release| delta(cargo, release)));
        plan.wants.extend(last_resort);
        if let Some(favour) = search.favour(io.now) {
            plan.ingredients.push(favour.clone());
            let route = self.follow_deltas(io, shelf, stock, favour, &mut plan);
            if route.shortcut.is_some() && io.now >= self.favours_at {
                plan.wants.extend(self.fetch_blocks(io, shelf, favour));
            }
        }
        plan.ingredients
            .extend(self.building.iter().flat_map(|(release, base)| base.iter().chain([release])).cloned());
        // The shelf clears away the loose blocks of any other.
        self.lacks.retain(|id, _| plan.ingredients.iter().any(|release| release.id() == *id));
        plan
    }

    /// Takes the next step along the chain of deltas, if that leads to the goal.
    fn follow_deltas<'a>(
        &mut self,
        io: &mut Io,
        shelf: &mut Shelf,
        &Stock { ledger, cargo, in_demand, .. }: &Stock<'a>,
        goal: &'a Release,
        plan: &mut Plan,
    ) -> Route<'a> {
        let route = Route::to(goal, ledger, shelf, cargo, in_demand);
        if let Some(&(first, base)) = route.chain.first() {
            plan.ingredients.extend([first.clone(), base.clone()]);
            if cargo.lacking(first).is_empty() {
                self.build(io, shelf, first, Some(base));
                plan.wants.extend(self.want(first));
            }
        }
        plan.wants.extend(route.chain.iter().map(|(release, _)| delta(cargo, release)));
        route
    }

    /// The shortcut is only a guess, so a goal that has been found is better, unless the guess has proved right.
    fn choose<'a>(&self, search: &Search, goal: &'a Release, shortcut: &'a Release) -> &'a Release {
        let fetched = |model: &Release| self.lacks.get(&model.id()).map_or(0, |lacks| lacks.fetched.len());
        let promise = |model| search.has_found(model).then(|| fetched(model));
        if search.has_found(goal) && promise(goal) >= promise(shortcut) { goal } else { shortcut }
    }

    fn fetch_blocks(&mut self, io: &mut Io, shelf: &mut Shelf, model: &Release) -> Option<Want> {
        self.build(io, shelf, model, None);
        self.want(model)
    }

    pub fn handle_fetched(&mut self, now: Time, chunk: &ChunkRef) {
        self.fed_at = now;
        if chunk.part == Part::Delta {
            (self.starvations, self.favours_at) = (0, now + STARVED_AFTER);
        } else if let Some(lacks) = self.lacks.get_mut(&chunk.release.id()).filter(|l| l.part == chunk.part) {
            lacks.chunks.remove(chunk.number);
            if chunk.part == Part::Model {
                lacks.fetched.insert(chunk.number);
            }
            lacks.stale_at = now + LOOK_AGAIN;
        }
    }

    /// Something that was fetched for the release is no longer on the disk, so the next build looks again.
    pub fn handle_lost(&mut self, release: &Release) {
        self.lacks.remove(&release.id());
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
                return cargo.lose(io, &release, Part::Delta, chunks.iter());
            }
            Err(JobError::Lacks(Lacks::Index)) => (Part::Index, BitSet::full(1)),
            Err(JobError::Lacks(Lacks::Blocks(blocks))) => (Part::Model, blocks),
            Err(error) => {
                self.retry_at = io.now + RETRY;
                return io.disk_error(&error);
            }
        };
        let (had_base, stale_at) = (base.is_some(), io.now + LOOK_AGAIN);
        let earlier = self.lacks.get(&release.id()).filter(|earlier| earlier.part == part);
        let fetched = earlier.iter().flat_map(|earlier| earlier.fetched.without(&chunks)).collect();
        self.lacks.insert(release.id(), Shortfall { part, chunks, fetched, had_base, stale_at });
        // A whole delta on a sound base lacks nothing, so the base has probably rotted.
        if let Some(base) = base {
            io.job(Job::Verify(base));
        }
    }

    fn build(&mut self, io: &mut Io, shelf: &mut Shelf, release: &Release, base: Option<&Release>) {
        let lacks = self.lacks.get(&release.id()).filter(|lacks| io.now < lacks.stale_at);
        let futile =
            lacks.is_some_and(|lacks| !lacks.chunks.is_empty() && (lacks.had_base || base.is_none()));
        if self.building.is_none() && io.now >= self.retry_at && !futile && !shelf.is_clearing() {
            self.building = Some((release.clone(), base.cloned()));
            shelf.begin(release);
            io.job(Job::Build { release: release.clone(), base: base.cloned() });
        }
    }

    fn want(&self, release: &Release) -> Option<Want> {
        let Shortfall { part, chunks, fetched, .. } = self.lacks.get(&release.id())?;
        Some(Want { release: release.clone(), part: *part, chunks: chunks.clone(), fetched: fetched.clone() })
    }
}

fn delta(cargo: &Cargo, release: &Release) -> Want {
    Want {
        release: release.clone(),
        part: Part::Delta,
        chunks: cargo.lacking(release),
        fetched: BitSet::default(),
    }
}
