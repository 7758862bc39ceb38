//! Which versions a track builds, activates and clears away, and which chunks it needs for that.

use driftnet_release::{Part, Release};

use super::{Shared, Track};
use crate::{
    chunks::{ChunkTable, Want},
    install::{BuildInputs, Goals, Outlook, Pause, in_reserve, is_at_hand, needed_again, timers},
    ledger::Ledger,
    output::Event,
};

/// What a track asks of the station's table of chunks.
pub(crate) struct Demand<'a> {
    /// What to fetch, most urgent first.
    pub wants: Vec<Want>,
    /// The releases whose deltas stay on the disk.
    pub on_disk: Vec<&'a Release>,
}

impl<'a> Demand<'a> {
    /// Merges the demands of all tracks. Each track's wants keep their order, and otherwise the smaller goes first, so
    /// a small release passes a large one. Whole sizes decide, and not what is left, so that neighbours agree.
    pub fn merge(demands: Vec<Self>) -> Self {
        let (mut ranked, mut on_disk) = (Vec::new(), Vec::new());
        for demand in demands {
            let mut largest = 0;
            for want in demand.wants {
                if !want.chunks.is_empty() {
                    largest = want.release.layout(want.part).len.max(largest);
                }
                ranked.push(((want.can_wait, largest), want));
            }
            on_disk.extend(demand.on_disk);
        }
        ranked.sort_by_key(|&(rank, _)| rank);
        Self { wants: ranked.into_iter().map(|(_, want)| want).collect(), on_disk }
    }
}

impl Track {
    /// Builds, activates and clears away as the ledger requires. `model_cost` is the transfer strategy's.
    pub fn review_versions<'a>(&mut self, shared: &mut Shared<'_, 'a>, model_cost: u64) -> Demand<'a> {
        let Self { retention, installed, builder, search, activator, .. } = self;
        let (cx, interfaces) = (&mut *shared.cx, &mut *shared.interfaces);
        let (out, ledger, table) = (&mut *shared.out, shared.ledger, &*shared.table);
        installed.recall_displaced(ledger, table);
        self.retries.review(cx.now, out, installed, activator);
        self.monitor.iter_mut().for_each(|monitor| monitor.steer(cx.now, ledger, table, installed));
        let inputs = BuildInputs {
            now: cx.now,
            boat: cx.id,
            ledger,
            table,
            search,
            in_demand: &ledger.in_demand(retention.deltas),
            unseen: ledger
                .back_in_demand(retention.deltas)
                .filter(|it| table.held(it, Part::Delta).is_none_or(|held| held.is_empty())),
            model_cost,
            slowdown: interfaces.homeward().egress.slowdown_by_traffic(),
            doubted: &self.scrubber.doubted(),
            pause: Pause::of(cx, ledger, installed, activator.stop().is_some()),
        };
        let mut on_disk = ledger.in_demand(retention.deltas_on_disk());
        let goals = if cx.id.is_shore() {
            on_disk.extend(needed_again(ledger, installed, retention));
            installed.places_for_labels = ledger.current_for_labels().count();
            Goals::of_shore(ledger, installed, table, retention.versions, &on_disk)
        } else if self.only_relays {
            Goals::default()
        } else {
            installed.give_up_on_forgotten(out, ledger, builder.is_starving());
            let goals = Goals::of(installed, &inputs, builder.is_starving());
            activator.follow_goal(goals.next.as_ref());
            let gossip = &mut *shared.gossip;
            // Neither a boat whose detector is stopped, nor one that returns to a version, waits for a turn.
            let is_delayed = |next: &Release| {
                let is_first_switch = activator.stop().is_none() && !installed.has_loaded(next);
                is_first_switch && self.monitor.as_ref().is_some_and(|it| it.delays(cx.now, next.version))
            };
            let has_turn =
                |next: &Release| self.monitor.as_ref().is_none_or(|it| !it.is_waiting_its_turn(next.version));
            self.has_move_due = goals.next.as_ref().is_some_and(has_turn)
                && activator.held_for(cx.now).is_zero()
                && activator.put_off_switch(cx.now).is_none();
            let may_advance = gossip.waking.may_advance() && !gossip.waking.barred.contains(&ledger.track());
            let next = goals.next.as_ref().filter(|next| may_advance && !is_delayed(next));
            // A stage spreads faster than a list, and the list that shore signed with it may hold this boat.
            let is_ahead_of_lists = |next| {
                let mut own = ledger.stages(next).iter().filter(|stage| stage.includes(cx.id));
                !installed.has_loaded(next)
                    && own.all(|stage| shared.router.flood.lacks_list_since(stage.plan.signed_at.0))
            };
            let awaits_a_list = next.is_some_and(is_ahead_of_lists);
            if self.lost_list.needs_a_hello(cx, interfaces.homeward(), awaits_a_list) {
                gossip.greet_soon(cx);
            }
            let in_doubt = awaits_a_list || next.is_some() && gossip.in_doubt(cx, interfaces);
            let is_behind = next.is_some_and(|next| gossip.is_behind(cx, interfaces, next));
            if gossip.awake() {
                activator.wake(cx.now, gossip.is_sure(cx, installed));
            }
            let claims = &if in_doubt { gossip.claims(cx, interfaces) } else { Vec::new() };
            activator.poll(cx.now, out, ledger, installed, Outlook { next, in_doubt, claims, is_behind });
            goals
        };
        builder.awaits_a_load &=
            !activator.has_ended_a_change() && installed.last_known_good(ledger).is_some();
        let mut plan = builder.plan(out, installed, &inputs, goals);
        search.review(cx, interfaces, ledger, &plan, installed, |release| {
            is_at_hand(release, ledger, installed, table)
        });
        if activator.lets_versions_go() {
            plan.ingredients.splice(..0, activator.pending().or(self.pending_at_end.as_ref()).cloned());
            plan.ingredients.extend(activator.unconfirmed(installed));
            let in_use: Vec<_> = activator.in_use(ledger).collect();
            installed.clear_out(out, ledger, &in_use, &plan.ingredients);
        }
        Demand { wants: plan.wants, on_disk }
    }

    /// Takes the next step of the slow search for corruption.
    pub fn scrub(&mut self, shared: &mut Shared) {
        let Shared { cx, interfaces, out, table, .. } = shared;
        let busy = interfaces.iter().any(|it| it.symbols_within(cx, timers::SCRUB_YIELD));
        // A load needs the whole disk, and the cache as its verification has left that. A `check` may take minutes.
        if !self.activator.is_loading() {
            self.scrubber.poll(cx.now, out, &self.installed, table, self.activator.running(), busy);
        }
        self.parities.iter_mut().for_each(|it| it.poll(cx.now, out, &self.installed));
    }

    /// Whether the detector lacks a sound, live model.
    pub fn needs_a_fallback(&self, ledger: &Ledger) -> bool {
        let is_bad = |release: &Release| ledger.is_rolled_back(release) || self.installed.is_damaged(release);
        let has_none = self.activator.running().and(self.activator.current()).is_none();
        !self.only_relays && (has_none || self.in_use(ledger).any(is_bad))
    }

    /// Gives the detector a sound, live model, but moves nothing forward and clears nothing away.
    pub fn fall_back(&mut self, shared: &mut Shared) {
        let Shared { cx, out, ledger, gossip, .. } = shared;
        if gossip.awake() {
            self.activator.wake(cx.now, gossip.is_sure(cx, &self.installed));
        }
        self.activator.poll(cx.now, out, ledger, &mut self.installed, Outlook::default());
    }

    /// Whether the release is built here, or can be with nothing more from the air.
    pub fn has_at_hand(&self, release: &Release, ledger: &Ledger, table: &ChunkTable) -> bool {
        is_at_hand(release, ledger, &self.installed, table)
    }

    /// The releases whose deltas shore copies to its second place, newest first.
    pub fn to_spare<'a>(&self, ledger: &'a Ledger) -> Vec<&'a Release> {
        let mut releases = ledger.in_demand(self.retention.deltas_on_disk());
        releases.extend(needed_again(ledger, &self.installed, &self.retention));
        releases
    }

    /// The models that shore keeps without their deltas, and so copies to its second place. Boats have the factory's.
    pub fn models_to_spare<'a>(&self, ledger: &'a Ledger) -> Vec<&'a Release> {
        let on_disk = ledger.in_demand(self.retention.deltas_on_disk());
        let bases = on_disk.iter().filter_map(|release| ledger.base_of(release));
        let kept = ledger.live().take(self.retention.versions).chain(ledger.to_be_run()).chain(bases);
        kept.filter(|model| model.delta.is_some() && !model.is_factory() && !on_disk.contains(model))
            .collect()
    }

    /// The models that shore lacks, and that the second place may have. An older one serves if the copy of its
    /// successor was never finished.
    pub fn models_to_restore<'a>(&self, ledger: &'a Ledger) -> Vec<&'a Release> {
        let mut models = self.models_to_spare(ledger);
        models.retain(|model| !self.installed.has(model));
        if !models.is_empty() {
            let deltas = needed_again(ledger, &self.installed, &self.retention);
            let bases = deltas.into_iter().filter_map(|release| ledger.base_of(release));
            models.extend(bases.filter(|base| !base.is_factory() && !self.installed.has(base)));
        }
        models
    }

    /// Call for a version that has been built from shore's second place.
    pub fn handle_restored(&mut self, shared: &mut Shared, release: &Release) {
        self.installed.add(release, shared.cx.now);
        self.builder.look_again(shared.cx.now);
        shared.out.event(Event::Built { version: release.version });
    }

    /// The releases whose copies stay in shore's second place while there is room, newest first.
    pub fn in_reserve<'a>(&self, ledger: &'a Ledger) -> Vec<&'a Release> {
        in_reserve(ledger, &self.retention)
    }

    /// Call for a version that the disk would not remove. The next review clears it away, unless it is wanted again.
    pub fn note_unremoved(&mut self, release: &Release) {
        self.installed.note_unfinished(release);
    }

    /// Drops what is remembered about releases that have left the ledger.
    pub fn forget_all_but(&mut self, kept: &[Release]) {
        self.installed.forget_all_but(kept);
    }
}
