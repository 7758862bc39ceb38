//! Measures the detector's health, and acts on the little that a boat decides for itself: when its turn has come, and
//! whether to step back.

use std::time::Duration;

use driftnet_base::{BoatId, BoatMap, Time};
use driftnet_release::{
    BitSet, Epoch, Health, Part, Release, ReleaseId, Stage, SteppedBack, Version,
    verdict::{self, Logbook, StepBack},
};
use driftnet_store::Contents;

use super::{
    announcer::Announcer,
    sampler::Sampler,
    saved::{Saved, Saver},
    staged::Staged,
    state::held_percent,
    turns::Turns,
};
use crate::{
    air::Interfaces,
    chunks::ChunkTable,
    context::Context,
    install::{Activator, Installed},
    ledger::Ledger,
    output::{Event, Outputs},
};

pub(crate) struct Monitor {
    boat: BoatId,
    sampler: Sampler,
    pub(super) logbook: Logbook,
    step_back: StepBack,
    turns: Turns,
    /// The releases that `logbook`, `step_back` and `turns` were last told of, each with the number of its stages.
    followed: Vec<(ReleaseId, usize)>,
    /// What the detector ran at the last review.
    loaded: Option<Version>,
    /// What it last ran in this run of the daemon.
    last_loaded: Option<Version>,
    /// No older version loads, so one that the boat has stepped back from may run meanwhile.
    needs_any_model: bool,
    /// The track was declared with no model, and the boat is still on that.
    has_no_model: bool,
    /// When each group mate was last heard. The table of neighbours forgets a silent boat too soon for that.
    mates_heard: BoatMap<Time>,
    /// The outcome of stepping back that was last logged.
    logged: Option<SteppedBack>,
    announcer: Announcer,
    /// The version that the boat is to load next, once that is built.
    next: Option<Version>,
    saved: Saved,
    saver: Saver,
}

impl Monitor {
    pub fn new(
        cx: &Context,
        sample_every: Option<Duration>,
        ledger: &Ledger,
        contents: &Contents,
        installed: &mut Installed,
    ) -> Self {
        let (now, saved) = (cx.now, Saved::open(contents, ledger, installed));
        let has_crashed = saved.is_running && !contents.is_planned_start;
        let mut monitor = Self {
            boat: cx.id,
            sampler: Sampler::new(now, sample_every),
            logbook: Logbook::new(now, cx.id, sample_every, saved.logbook.clone()),
            step_back: StepBack::new(now, sample_every, saved.trials.clone()),
            turns: Turns::new(now, saved.waited.clone()),
            followed: Vec::new(),
            loaded: None,
            last_loaded: None,
            needs_any_model: false,
            has_no_model: false,
            mates_heard: BoatMap::default(),
            logged: None,
            announcer: Announcer::default(),
            next: None,
            saved: Saved { is_running: true, ..saved },
            saver: Saver::default(),
        };
        monitor.follow_stages(now, ledger, installed);
        if has_crashed {
            for release in installed.targets(ledger, cx.id) {
                monitor.logbook.note_tries(release.version.0.into(), installed.times_tried(release));
            }
            if let Some(release) = was_building(cx.id, ledger, contents, installed) {
                monitor.logbook.note_trying(now, Some(release.version.0.into()));
            }
            monitor.logbook.note_crash(now);
        }
        installed.set_aside(monitor.set_aside());
        monitor
    }

    /// Call before the activator chooses a version.
    pub fn steer(&mut self, now: Time, ledger: &Ledger, table: &ChunkTable, installed: &mut Installed) {
        let is_ready = |release: &Release| held_percent(installed, table, release) == 100;
        self.has_no_model =
            installed.last_known_good(ledger).is_some_and(|it| it.model == Release::blank().model);
        let needs_baseline = self.needs_baseline(now);
        self.turns.paused = installed.paused.iter().map(|release| release.version).collect();
        self.turns.paused.iter().for_each(|version| self.logbook.note_put_off(now, version.0.into()));
        self.turns.count(now, needs_baseline, |version| ledger.release(version).is_some_and(is_ready));
        self.next = installed.targets(ledger, self.boat).find(|it| installed.has(it)).map(|it| it.version);
        if !self.followed.iter().copied().eq(stage_counts(ledger, self.boat, &self.own(ledger, installed))) {
            self.follow_stages(now, ledger, installed);
        }
        installed.set_aside(self.set_aside());
    }

    fn needs_baseline(&self, now: Time) -> bool {
        !self.has_no_model && self.logbook.needs_baseline(now)
    }

    pub fn set_aside(&self) -> impl Iterator<Item = Version> {
        self.step_back.set_aside().filter(|_| !self.needs_any_model).map(Version)
    }

    /// The versions that the boat runs, is to load next, and has stepped back from.
    fn own(&self, ledger: &Ledger, installed: &Installed) -> [Option<Version>; 3] {
        let running = self.last_loaded.or_else(|| Some(installed.last_known_good(ledger)?.version));
        [running, self.next, self.stepped_back().map(|it| it.from)]
    }

    fn follow_stages(&mut self, now: Time, ledger: &Ledger, installed: &Installed) {
        let own = self.own(ledger, installed);
        self.followed = stage_counts(ledger, self.boat, &own).collect();
        let staged = Staged::followed(ledger, self.boat, &own);
        let stages: Vec<_> = staged.iter().map(Staged::for_verdict).collect();
        let versions = staged.iter().map(|it| it.release.version.0.into());
        if ledger.trust().epoch() > Epoch::FIRST {
            let standing = ledger.releases().into_iter().flat_map(|release| ledger.stages(release));
            self.logbook.note_standing(standing.map(|it| it.plan.signed_at));
        }
        self.logbook.follow(now, &Vec::from_iter(versions.zip(stages.iter().map(Vec::as_slice))));
        self.step_back.follow(staged.iter().map(|it| (it.release.version.0, it.plan_for(self.boat))));
        let turns = stages.iter().map(|stages| verdict::turn(stages, self.boat));
        self.turns.follow(staged.iter().map(|it| it.release.version).zip(turns));
    }

    /// For a stage that has just entered the ledger.
    pub fn handle_stage(&mut self, now: Time, stage: &Stage) {
        if stage.retry_order().is_some() && stage.includes(self.boat) {
            self.step_back.note_retry(stage.version.0);
            if self.loaded.is_none_or(|loaded| loaded <= stage.version) {
                self.logbook.note_retry(now);
            }
        }
    }

    pub fn is_waiting_its_turn(&self, version: Version) -> bool {
        self.turns.is_waiting(version)
    }

    /// Whether the boat should put off its first switch to this version: its turn has not come, or it has yet to
    /// measure what the version is to be compared with.
    pub fn delays(&self, now: Time, version: Version) -> bool {
        self.turns.is_waiting(version)
            || self.needs_baseline(now) && self.turns.has_time_for_a_baseline(version)
    }

    /// Follows what the detector runs, takes a sample if one is due, and saves what has changed.
    pub fn review(
        &mut self,
        cx: &Context,
        interfaces: &Interfaces,
        out: &mut Outputs,
        activator: &Activator,
    ) {
        let (now, running) = (cx.now, activator.running().map(|release| release.version));
        if let Some(version) = running.filter(|_| running != self.loaded) {
            self.logbook.note_load(now, version.0.into());
            self.step_back.note_load(now, version.0);
        }
        self.loaded = running;
        self.last_loaded = running.or(self.last_loaded);
        let put_off = activator.put_off_switch(now);
        let held_from =
            self.next.filter(|&it| Some(it) > self.last_loaded && !activator.held_for(now).is_zero());
        if let Some(version) = put_off.map(|(version, _)| version).or(held_from) {
            self.logbook.note_put_off(now, version.0.into());
        }
        let attempt = activator.attempt().map(|release| release.version);
        self.logbook.note_trying(now, attempt.map(|it| it.0.into()));
        self.announcer.follow(now, attempt, running);
        self.saved.note_wait(put_off);
        // A model that runs badly is better than none.
        self.needs_any_model = activator.keeps_refusing();
        // The detector may only be down, unless it has just run the newer version.
        let left = self.step_back.set_aside().next().filter(|&it| Some(Version(it)) <= self.last_loaded);
        if let Some(version) = left.filter(|_| activator.refuses_any()) {
            self.step_back.note_no_way_back(now, version);
        }
        self.log_stepping_back(out);
        self.listen_for_mates(cx, interfaces);
        self.sampler.poll(now, out, activator, &self.logbook);
        self.save(now, out);
    }

    /// What to tell the neighbours, if anything.
    pub fn in_hand(&self, now: Time) -> Option<Version> {
        self.logbook.in_hand(now)?.try_into().ok().map(Version)
    }

    pub fn hear_in_hand(&mut self, now: Time, from: BoatId, version: Version) {
        self.logbook.note_in_hand(now, from, version.0.into());
    }

    /// How many frames should tell of that now.
    pub fn take_announcements(&mut self) -> u8 {
        self.announcer.take_owed()
    }

    /// The switch that an earlier run was putting off, and for how long it had been.
    pub fn saved_wait(&self) -> Option<(Version, Duration)> {
        self.saved.put_off
    }

    fn log_stepping_back(&mut self, out: &mut Outputs) {
        let outcome = self.stepped_back();
        match (std::mem::replace(&mut self.logged, outcome), outcome) {
            (before, after) if before == after => {}
            (_, Some(SteppedBack { from, has_helped })) => {
                out.event(Event::SteppedBack { version: from, has_helped })
            }
            (before, None) => {
                before.into_iter().for_each(|it| out.event(Event::StepBackEnded { version: it.from }))
            }
        }
    }

    fn listen_for_mates(&mut self, cx: &Context, interfaces: &Interfaces) {
        for &mate in self.logbook.group_mates() {
            // It takes a while to become a mate that can be missed, and then any frame shows that it is still there.
            let is_known = self.mates_heard.contains(mate);
            if let Some(neighbour) = interfaces.neighbour(mate).filter(|it| is_known || it.has_stayed()) {
                self.mates_heard.insert(mate, neighbour.heard_at);
            }
        }
        self.logbook.look_around(cx.now, |mate| self.mates_heard.get(mate).copied());
    }

    /// Whether `health` is running only to see that the detector lives through a `check`.
    pub fn is_probing(&self) -> bool {
        self.sampler.is_probing()
    }

    /// The `health` command has ended. `metrics` is empty if it failed, and `None` if it could not be run at all.
    /// `may_leave` says whether the boat is free to step back.
    pub fn handle_sample(
        &mut self,
        cx: &mut Context,
        activator: &Activator,
        metrics: Option<&[(&str, f64)]>,
        may_leave: bool,
    ) {
        let values = metrics.unwrap_or_default();
        if !self.sampler.finish(cx.now, activator, values) {
            return;
        }
        match metrics {
            None => return,
            Some([]) => self.logbook.note_failed_sample(cx.now),
            Some(values) => self.logbook.note_sample(cx.now, values),
        }
        self.step_back.note_sample(cx.now, values, may_leave, &mut cx.rng);
    }

    /// `last_ran` is the version that the boat would start on.
    pub fn health(&self, now: Time, activator: &Activator, last_ran: Option<Version>) -> Health {
        let running = activator.running().map(|release| release.version);
        let is_between_versions =
            running.or(last_ran).is_some_and(|it| self.logbook.is_about_another(it.0.into()));
        Health {
            score: self.sampler.score(now, running),
            last_ran: last_ran.filter(|_| running.is_none()),
            bound_for: None,
            is_low: !is_between_versions && self.logbook.is_low(now),
            is_held: !activator.held_for(now).is_zero(),
            may_switch: activator.may_switch(now),
            stepped_back: self.stepped_back(),
            ..Health::default()
        }
    }

    fn stepped_back(&self) -> Option<SteppedBack> {
        self.step_back.outcome().map(|(from, has_helped)| SteppedBack { from: Version(from), has_helped })
    }

    /// The daemon has been told to end, so the next start follows no crash.
    pub fn end(&mut self) {
        self.saved.is_running = false;
    }

    pub fn save(&mut self, now: Time, out: &mut Outputs) {
        // A daemon that is ending waits for its last save, so it takes on no more.
        if self.saved.is_running {
            if let Some(logbook) = self.logbook.take_unsaved(now) {
                self.saved.logbook = logbook;
            }
            if let Some(waited) = self.turns.take_unsaved(now) {
                self.saved.waited = waited;
            }
        }
        self.saved.trials.clone_from(self.step_back.trials());
        self.saver.save(now, out, &self.saved);
    }

    pub fn handle_saved(&mut self, now: Time, out: &mut Outputs, is_saved: bool) {
        self.saver.handle_saved(now, is_saved);
        self.save(now, out);
    }

    pub fn is_saving(&self) -> bool {
        self.saver.is_writing()
    }
}

/// The staged version that the last run had all that it needed to build, and did not finish. A build can take more memory than
/// the boat has, and that is no fault of the version that it runs.
fn was_building<'a>(
    boat: BoatId,
    ledger: &'a Ledger,
    contents: &Contents,
    installed: &Installed,
) -> Option<&'a Release> {
    let next = installed.targets(ledger, boat).next().filter(|it| !installed.has(it))?;
    let is_whole = |held: &BitSet| held.len() == usize::from(next.layout(Part::Delta).chunks());
    let has_delta = contents.deltas.iter().any(|(release, held)| release == next && is_whole(held));
    (has_delta && ledger.base_of(next).is_some_and(|base| installed.has(base))).then_some(next)
}

/// Changes whenever [`Staged::followed`] does, and is much quicker to work out.
fn stage_counts(
    ledger: &Ledger,
    boat: BoatId,
    own: &[Option<Version>],
) -> impl Iterator<Item = (ReleaseId, usize)> {
    Staged::releases(ledger, boat, own)
        .into_iter()
        .map(|release| (release.id(), ledger.stages(release).len()))
}

/// The metrics that the stages of this version, and of newer ones, cannot do without.
pub(crate) fn wanted_metrics(ledger: &Ledger, boat: BoatId, version: Version) -> Vec<&str> {
    let staged = Staged::followed(ledger, boat, &[Some(version)])
        .into_iter()
        .filter(|it| it.release.version >= version);
    let plans = staged.map(|it| it.plan_for(boat));
    let needed =
        plans.flat_map(|plan| plan.metrics.iter().filter(|metric| !metric.is_optional_among(&plan.metrics)));
    needed.map(|metric| metric.name.as_str()).collect()
}
