//! Builds each version that should be installed, by way of its [`UpgradePath`], and says which chunks that needs.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use driftnet_base::{Radio, Time};
use driftnet_release::{BitSet, BoatId, Part, Release, ReleaseId};
use driftnet_store::{ChunkRef, Job, JobError, Lacks};

use super::{
    Goals, Installed, Pause, ReadErrors, SUSPICIOUS_TRIES, Search,
    relay_set::RelaySet,
    timers,
    upgrade::{UpgradePath, oldest_base},
};
use crate::{
    chunks::{ChunkTable, Want},
    ledger::Ledger,
    output::{Event, Outputs},
};

#[derive(Default)]
pub(crate) struct Builder {
    starved_after: Duration,
    /// The release being built, and its base.
    building: Option<(Release, Option<Release>)>,
    /// A version has become sound since that build began.
    is_overtaken: bool,
    /// What earlier builds could not find, less what has arrived since.
    lacks: BTreeMap<ReleaseId, MissingChunks>,
    /// The models that the last run had begun to fetch, and until when they are kept whether or not a goal needs them.
    resumed: (Vec<Release>, Time),
    /// The releases that this station's own goals need next, and when a chunk of one last arrived. Only these count
    /// against starving, since other releases may go on arriving while these are nowhere to be had.
    awaited: Vec<ReleaseId>,
    progress_at: Time,
    /// The releases that this boat or another may be waiting for. Proxy fetches give way to their deltas.
    due: Vec<ReleaseId>,
    proxy_fetch_at: Time,
    /// Whether the builder has timed out since a chunk of an awaited delta last arrived.
    starving: bool,
    retry_at: Time,
    /// Only repairs are built until the detector has been given a model.
    pub awaits_a_load: bool,
    read_errors: ReadErrors,
}

/// What one build could not find on the disk.
#[derive(Clone)]
struct MissingChunks {
    part: Part,
    chunks: BitSet,
    /// The blocks that have arrived, and lie loose on the disk.
    fetched: BitSet,
    /// The base, if that build had it and the delta. If not, one that has them may do better.
    base: Option<ReleaseId>,
    stale_at: Time,
}

pub(crate) struct BuildPlan {
    /// Most urgent first.
    pub wants: Vec<Want>,
    /// Versions that should stay installed, most urgent first.
    pub ingredients: Vec<Release>,
    /// Models that this station needs, and may not get without a search.
    pub sought: Vec<Release>,
}

/// What a failed build shows about the disk.
pub(crate) enum Damage {
    /// These chunks of the release's delta are gone.
    Delta(Release, BitSet),
    /// This base should be verified.
    Base(Release),
}

/// What a plan is made from.
pub(crate) struct BuildInputs<'a> {
    pub now: Time,
    pub boat: BoatId,
    pub ledger: &'a Ledger,
    pub table: &'a ChunkTable,
    pub search: &'a Search,
    pub in_demand: &'a [&'a Release],
    /// A release in demand whose delta may be gone everywhere. The boat asks for that delta, but does not count on it
    /// until a chunk has come.
    pub unseen: Option<&'a Release>,
    /// What a byte of a whole model costs to fetch, in bytes of a delta.
    pub model_cost: u64,
    /// How many times as long a chunk may take to come, because of other traffic.
    pub slowdown: f64,
    /// The models that are waiting to be verified.
    pub doubted: &'a [ReleaseId],
    pub pause: Pause,
}

impl Builder {
    pub fn new(now: Time, radio: &Radio, loose_blocks: &[(Release, BitSet)]) -> Self {
        let starved_after = radio.stretched_for_a_release(timers::STARVATION_TIMEOUT);
        let begun = |(model, blocks): &(Release, BitSet)| {
            let (part, chunks, fetched) = (Part::Model, BitSet::default(), blocks.clone());
            (model.id(), MissingChunks { part, chunks, fetched, base: None, stale_at: now })
        };
        let resumed = loose_blocks.iter().map(|(model, _)| model.clone()).collect();
        Self {
            starved_after,
            progress_at: now,
            lacks: loose_blocks.iter().map(begun).collect(),
            resumed: (resumed, now + starved_after + timers::RESUME_GRACE),
            ..Self::default()
        }
    }

    /// `short` runs of the daemon in a row ended early before this one. A build may be what ends them, so the model comes
    /// first. But so may the model, whose successor must then be built, and so the two take turns.
    pub fn resume_starts(&mut self, short: u32) {
        self.awaits_a_load = short.checked_sub(SUSPICIOUS_TRIES.into()).is_some_and(|more| more % 2 == 0);
    }

    pub fn is_starving(&self) -> bool {
        self.starving
    }

    /// Starts the next build towards this station's `goals` or a neighbour's, if one can start. Returns what those
    /// goals need.
    pub fn plan(
        &mut self,
        out: &mut Outputs,
        installed: &mut Installed,
        inputs: &BuildInputs,
        goals: Goals,
    ) -> BuildPlan {
        let was_idle = self.building.is_none();
        if goals.to_build.iter().all(|goal| installed.has(goal) || inputs.pause.withholds(goal, installed)) {
            self.progress_at = inputs.now;
            self.starving = false;
        } else if inputs.now - self.progress_at >= self.starved_after.mul_f64(inputs.slowdown) {
            self.starving = true;
        }
        let mut plan =
            BuildPlan { wants: Vec::new(), ingredients: goals.to_build.clone(), sought: goals.to_find };
        let mut last_resort = Vec::new();
        for goal in &goals.to_build {
            let begun = (plan.wants.len(), plan.sought.len());
            let blocks = self.pursue(installed, inputs, goal, &mut plan);
            match inputs.pause.withholds(goal, installed) {
                true => plan.ask_for_nothing_since(begun),
                false => last_resort.extend(blocks),
            }
            if self.building.is_none() && !installed.is_clearing() && !self.awaits_a_base(inputs) {
                installed.note_stalled(goal);
            }
        }
        let next_delta = plan.wants.iter().find(|want| want.part == Part::Delta && !want.chunks.is_empty());
        let blocks = plan.wants.iter().chain(&last_resort).filter(|want| want.part != Part::Delta);
        self.awaited = blocks.chain(next_delta).map(|want| want.release.id()).collect();
        let is_on_its_way =
            |want: &Want| want.part != Part::Delta && inputs.search.is_promised(&want.release);
        let expects_blocks = plan.wants.iter().any(is_on_its_way);

        let RelaySet { due, spare } = RelaySet::of(installed, inputs);
        plan.wants.extend(due.iter().map(|release| inputs.pause.applied_to(delta(inputs.table, release))));
        self.fetch_by_proxy(installed, inputs, &mut plan);
        self.due = plan.wants.iter().map(|want| want.release.id()).collect();
        plan.wants.extend(last_resort);
        // A spare delta would take the air from those blocks before the first of them came. It is only kept meanwhile.
        plan.wants.extend(spare.iter().map(|release| {
            let chunks = if expects_blocks { BitSet::default() } else { inputs.table.lacking(release) };
            inputs.pause.applied_to(Want { chunks, can_wait: true, ..delta(inputs.table, release) })
        }));

        plan.ingredients.extend(installed.runner_up(inputs.ledger, inputs.boat, &goals.to_build).cloned());
        let (resumed, until) = &mut self.resumed;
        resumed.retain(|it| inputs.now < *until && !installed.has(it) && !inputs.ledger.is_rolled_back(it));
        plan.ingredients.extend(resumed.iter().cloned());
        let in_hand = self.building.iter().flat_map(|(release, base)| base.iter().chain([release]));
        plan.ingredients.splice(..0, in_hand.cloned());
        // The loose blocks of any other release are removed.
        self.lacks.retain(|id, _| plan.ingredients.iter().any(|release| release.id() == *id));
        if was_idle && let Some((release, base)) = self.building.clone() {
            out.job(Job::Build { release, base });
        }
        plan
    }

    /// Whether the base of a build that failed is being verified. Its repair may give that build another try.
    fn awaits_a_base(&self, inputs: &BuildInputs) -> bool {
        self.lacks.values().filter_map(|lacks| lacks.base).any(|base| inputs.doubted.contains(&base))
    }

    /// Returns the blocks to ask for as a last resort, if the goal's deltas are not coming.
    fn pursue(
        &mut self,
        installed: &mut Installed,
        inputs: &BuildInputs,
        goal: &Release,
        plan: &mut BuildPlan,
    ) -> Option<Want> {
        let upgrade = UpgradePath::to(goal, installed, inputs);
        self.build_from_delta(installed, inputs, &upgrade, plan);
        let model = self.choose(inputs.search, &upgrade.shortcuts);
        let begun = upgrade.shortcuts.iter().copied().max_by_key(|model| self.fetched(model));
        plan.ingredients
            .extend([model, begun, oldest_base(goal, installed, inputs)].into_iter().flatten().cloned());
        if !upgrade.by_blocks {
            plan.wants.extend(upgrade.chain.iter().map(|(release, _)| delta(inputs.table, release)));
        } else if inputs.unseen == Some(goal) {
            // Ahead of the blocks, since shore may have kept it.
            plan.wants.push(delta(inputs.table, goal));
        }
        let model = model.filter(|_| upgrade.by_blocks || self.starving)?;
        plan.sought.extend(upgrade.shortcuts.iter().copied().cloned());
        // A version that the detector refused has most of the blocks of the one before.
        plan.ingredients.extend(installed.sound().find(|built| installed.did_not_load(built)).cloned());
        let mut blocks = self.fetch_blocks(inputs.now, installed, model);
        plan.wants.extend(blocks.take_if(|_| upgrade.by_blocks));
        blocks
    }

    /// Fetches the models that neighbours ask for, one at a time. What has come of another is kept meanwhile, since its
    /// neighbour may have nearly all of it.
    fn fetch_by_proxy(&mut self, installed: &mut Installed, inputs: &BuildInputs, plan: &mut BuildPlan) {
        // Nothing repairs a model that nobody asks for any more.
        let is_asked_for = |model: &Release| inputs.search.proxy_fetches().any(|it| it == model);
        let kept = inputs.search.kept(inputs.now);
        plan.ingredients.extend(kept.filter(|it| !installed.is_damaged(it) || is_asked_for(it)).cloned());
        let Some(model) = inputs.search.proxy_fetches().find(|model| !installed.has(model)) else {
            return;
        };
        let upgrade = UpgradePath::to(model, installed, inputs);
        self.build_from_delta(installed, inputs, &upgrade, plan);
        if !upgrade.shortcuts.is_empty() && inputs.now >= self.proxy_fetch_at {
            plan.wants.extend(self.fetch_blocks(inputs.now, installed, model));
        }
        plan.wants.extend(upgrade.chain.iter().map(|(release, _)| delta(inputs.table, release)));
    }

    /// Takes the upgrade's first step, if its delta is here.
    fn build_from_delta(
        &mut self,
        installed: &mut Installed,
        inputs: &BuildInputs,
        upgrade: &UpgradePath,
        plan: &mut BuildPlan,
    ) {
        let Some(&(first, base)) = upgrade.chain.first() else { return };
        plan.ingredients.extend([base.clone(), first.clone()]);
        if inputs.table.lacking(first).is_empty() {
            self.build(inputs.now, installed, first, Some(base));
            plan.wants.extend(self.want(first));
        }
    }

    /// Whose blocks to ask for. Of those that have been found, and not asked for in vain: the one that has begun to
    /// arrive, or else the nearest, or else the first. A liar may claim to have them all. So once any has been asked for
    /// in vain, the boat skips to the last, and does not wait in vain for each in turn.
    fn choose<'a>(&self, search: &Search, models: &[&'a Release]) -> Option<&'a Release> {
        let is_misled = models.iter().any(|model| search.is_in_vain(model));
        models.iter().copied().min_by_key(|model| {
            let (hops, is_put_off) = (search.hops_to(model), is_misled && Some(model) != models.last());
            (hops.is_none(), search.is_in_vain(model), Reverse(self.fetched(model)), is_put_off, hops)
        })
    }

    fn fetched(&self, model: &Release) -> usize {
        self.lacks.get(&model.id()).map_or(0, |lacks| lacks.fetched.len())
    }

    fn fetch_blocks(&mut self, now: Time, installed: &mut Installed, model: &Release) -> Option<Want> {
        self.build(now, installed, model, None);
        self.want(model)
    }

    pub fn handle_fetched(&mut self, now: Time, chunk: &ChunkRef) {
        let id = chunk.release.id();
        if self.awaited.contains(&id) {
            self.progress_at = now;
            self.starving &= chunk.part != Part::Delta;
        }
        if chunk.part == Part::Delta && self.due.contains(&id) {
            self.proxy_fetch_at = now + timers::PROXY_FETCH_DELAY;
        }
        if let Some(lacks) = self.lacks.get_mut(&id).filter(|lacks| lacks.part == chunk.part) {
            lacks.chunks.remove(chunk.number);
            if chunk.part == Part::Model {
                lacks.fetched.insert(chunk.number);
            }
            lacks.stale_at = now + timers::MISSING_BLOCKS_RECHECK;
        }
    }

    /// Something that was fetched for the release is no longer on the disk, so the next build looks again.
    pub fn handle_lost(&mut self, chunk: &ChunkRef) {
        match self.lacks.get_mut(&chunk.release.id()).filter(|it| it.fetched.contains(chunk.number)) {
            Some(lacks) if chunk.part == Part::Model => {
                lacks.fetched.remove(chunk.number);
                lacks.chunks = BitSet::default();
            }
            _ => _ = self.lacks.remove(&chunk.release.id()),
        }
    }

    /// A version has become sound, and may have blocks that others lack.
    pub fn look_again(&mut self, now: Time) {
        self.lacks.values_mut().for_each(|lacks| lacks.stale_at = now);
        self.is_overtaken = self.building.is_some();
    }

    pub fn handle_built(
        &mut self,
        now: Time,
        out: &mut Outputs,
        installed: &mut Installed,
        result: Result<(), JobError>,
    ) -> Option<Damage> {
        let (release, base) = self.building.take().expect("a build is never abandoned");
        let stale_at =
            if std::mem::take(&mut self.is_overtaken) { now } else { now + timers::MISSING_BLOCKS_RECHECK };
        let (part, chunks) = match self.read_errors.judge(now, timers::READ_ERROR_TIMEOUT, &release, result) {
            Ok(()) => {
                installed.add(&release, now);
                self.lacks.remove(&release.id());
                self.look_again(now);
                out.event(Event::Built { version: release.version });
                return None;
            }
            Err(JobError::Lacks(Lacks::Delta(chunks))) => return Some(Damage::Delta(release, chunks)),
            Err(JobError::Lacks(Lacks::Index)) => (Part::Index, BitSet::full(1)),
            Err(JobError::Lacks(Lacks::Blocks(blocks))) => (Part::Model, blocks),
            Err(error) => {
                self.retry_at = now + timers::BUILD_RETRY;
                out.disk_error(&error);
                return None;
            }
        };
        let built_on = base.as_ref().map(|base| base.id());
        let earlier = self.lacks.get(&release.id()).filter(|earlier| earlier.part == part);
        let fetched = earlier.iter().flat_map(|earlier| earlier.fetched.without(&chunks)).collect();
        self.lacks.insert(release.id(), MissingChunks { part, chunks, fetched, base: built_on, stale_at });
        // A whole delta on a sound base lacks nothing, so the base is probably corrupt.
        base.filter(|base| !base.is_blank()).map(Damage::Base)
    }

    /// Chooses the next build, unless one is under way. [`plan`](Self::plan) then starts it.
    fn build(&mut self, now: Time, installed: &mut Installed, release: &Release, base: Option<&Release>) {
        let lacks = self.lacks.get(&release.id()).filter(|lacks| now < lacks.stale_at);
        let futile =
            lacks.is_some_and(|lacks| !lacks.chunks.is_empty() && (lacks.base.is_some() || base.is_none()));
        let free = self.building.is_none() && now >= self.retry_at && !installed.is_clearing();
        let must_wait = self.awaits_a_load && !installed.is_damaged(release);
        if free && !futile && !must_wait && installed.begin(release) {
            self.building = Some((release.clone(), base.cloned()));
        }
    }

    fn want(&self, release: &Release) -> Option<Want> {
        let MissingChunks { part, chunks, fetched, .. } = self.lacks.get(&release.id())?.clone();
        Some(Want { release: release.clone(), part, chunks, fetched, can_wait: false })
    }
}

fn delta(table: &ChunkTable, release: &Release) -> Want {
    let (chunks, fetched) = (table.lacking(release), BitSet::default());
    Want { release: release.clone(), part: Part::Delta, chunks, fetched, can_wait: false }
}
