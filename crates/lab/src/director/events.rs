//! When the scenario's events are due, and what each does.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use driftnet_shore::Plan;
use driftnet_shore::{Addressees, Order, Role, TokenHash};

use super::{
    Director, Fleet, Tamper,
    disks::{Unseen, strike},
};
use crate::{
    history::{Answer, Happening, Life, Mishap},
    radio::Media,
    scenario::{
        Action, Boats, HoldBack, Publish, RadioNumber, SHORE, Selector, Station, Trigger, Version, When,
    },
    sickness::Sickness,
    units::{MILLISECOND, Micros, SECOND, Span},
};

/// How often a `when` is looked at: a few frames' airtime, in which a boat gains next to nothing.
const WHEN_EVERY: Micros = 20 * MILLISECOND;

/// The longest that an event waits for shore to name the canaries. Shore gives up on a stage sooner.
const STAGE_TIMEOUT: Micros = 40 * SECOND;

/// How far one of the scenario's events has come.
#[derive(Clone, Default)]
pub(super) struct Progress {
    pub fired: Option<Micros>,
    /// Where there are several shores: whether its order has yet to be answered, and then when and how it was.
    pub awaits_answer: bool,
    pub answer: Option<(Micros, Answer)>,
    /// The rollout that was under way when its order was given, and the version that held boats back.
    pub rollout_before: (Option<Version>, Option<Version>),
    /// What its own `boats` chose.
    pub chosen: Vec<Station>,
    /// What the `random` selectors of its `when` chose. They are drawn once.
    pub watched: Option<Vec<Station>>,
    pub unseen: Unseen,
}

impl Progress {
    /// When the event fired, or when its order was answered.
    fn ended(&self) -> Option<Micros> {
        self.answer.as_ref().map(|(at, _)| *at).or(self.fired).filter(|_| !self.awaits_answer)
    }
}

impl Director<'_> {
    /// Fires every event that is due, in file order, and says whether there was any.
    pub(super) fn fire_due(&mut self, mut now: Micros, fleet: &mut impl Fleet) -> bool {
        let mut any = false;
        for (index, event) in self.scenario.events.iter().enumerate() {
            let due = match &event.trigger {
                _ if self.events[index].fired.is_some() || self.awaits_release(index) => false,
                Trigger::When(when) => self.is_met(index, when, fleet),
                &Trigger::Ended(version) => self.has_ended(version),
                _ => self.due_at(index).is_some_and(|at| at <= now),
            };
            if due && event.names_canaries() && self.is_staging(now) {
                break;
            }
            if due {
                any = true;
                now = fleet.now(now);
                self.events[index].fired = Some(now);
                if let Err(refusal) = self.fire(now, index, fleet) {
                    self.note_refusal(index, &format!("{refusal:#}"));
                }
            }
        }
        any
    }

    pub(super) fn is_staging(&self, now: Micros) -> bool {
        self.staging_since.is_some_and(|since| now < since + STAGE_TIMEOUT)
    }

    pub(super) fn next_due(&self, now: Micros) -> Micros {
        let waiting = (0..self.events.len())
            .filter(|&index| self.events[index].fired.is_none() && !self.awaits_release(index));
        let times = waiting.filter_map(|index| match &self.scenario.events[index].trigger {
            Trigger::When(When { version, .. }) | Trigger::Ended(version) => {
                self.track_of(*version).releases.contains_key(version).then_some(now + WHEN_EVERY)
            }
            _ => self
                .due_at(index)
                .map(|at| if at <= now && self.is_staging(now) { now + WHEN_EVERY } else { at }),
        });
        let answers = self.events.iter().any(|event| event.awaits_answer).then_some(now + WHEN_EVERY);
        times.chain(answers).min().unwrap_or(Micros::MAX)
    }

    /// When the last event fired (time zero if there are none), once they all have.
    pub(super) fn last_event(&self) -> Option<Micros> {
        self.events.iter().try_fold(self.scenario.warm_up.0, |last, event| Some(last.max(event.ended()?)))
    }

    pub(super) fn unfired(&self) -> impl Iterator<Item = String> {
        let unfired = self.events.iter().enumerate().filter(|(_, event)| event.fired.is_none());
        unfired.map(|(index, _)| format!("event {} never fired", index + 1))
    }

    fn due_at(&self, index: usize) -> Option<Micros> {
        let zero = self.scenario.warm_up.0;
        match (&self.scenario.events[index].trigger, index.checked_sub(1)) {
            (Trigger::At(span), _) | (Trigger::After(span), None) => Some(zero + span.0),
            (Trigger::After(span), Some(previous)) => Some(self.events[previous].ended()? + span.0),
            (Trigger::When(_) | Trigger::Ended(_), _) => None,
        }
    }

    fn has_ended(&self, version: Version) -> bool {
        let track = self.track_of(version);
        track.rollout != Some(version) && track.releases.get(&version).is_some_and(|it| !it.stages.is_empty())
    }

    fn is_met(&mut self, index: usize, when: &When, fleet: &mut impl Fleet) -> bool {
        if when.together {
            let stations = self.watched(index, &when.boats, fleet);
            return self.hold_together(index, when, &stations, fleet);
        }
        self.track_of(when.version).releases.contains_key(&when.version)
            && self.watched(index, &when.boats, fleet).into_iter().any(|station| {
                let state = &self.track_of(when.version).stations[station];
                state.holds.contains(&when.version)
                    || state.life == Life::Awake && fleet.holds(station, when.version) >= when.hold.0
            })
    }

    fn fire(&mut self, now: Micros, index: usize, fleet: &mut impl Fleet) -> Result<()> {
        let action = &self.scenario.events[index].action;
        let mut chosen = match (action.boats(), action) {
            (Some(boats), _) => self.select(index, boats, fleet),
            (None, &Action::Heal { radio, .. }) => fleet.with_media(|media| {
                let is_cut = |&station: &Station| media.of(radio).any(|medium| medium.is_cut(station));
                self.scenario.chart.stations().filter(is_cut).collect()
            }),
            (None, Action::HealBackhaul { .. }) => self.scenario.on_backhaul(),
            (None, _) => self.scenario.chart.boats().collect(),
        };
        chosen.retain(|station| !self.knowledge.destroyed.contains(station));
        self.events[index].chosen.clone_from(&chosen);
        let mut on_disks = |(tamper, event): (Tamper, Happening)| {
            chosen.iter().try_for_each(|&at| self.tamper(now, at, (tamper.clone(), event.clone()), fleet))
        };
        let event = match *action {
            Action::PowerCut { .. } => return on_disks((Tamper::CutPower, Happening::PowerCut)),
            Action::Snapshot { .. } => return on_disks((Tamper::Snapshot, Happening::Snapshot)),
            Action::Restore { place, .. } => return on_disks(strike(Mishap::Restore, place)),
            Action::Wipe { place, .. } => return on_disks(strike(Mishap::Wipe, place)),
            Action::CopyData { ref from, .. } => return self.copy_data(now, &chosen, from, fleet),
            Action::Clone { ref onto, .. } => return self.clone_onto(now, &chosen, onto, fleet),
            Action::LoseClone { .. } => {
                chosen.iter().for_each(|&boat| fleet.lose_clones(boat));
                Happening::LoseClone
            }
            Action::FillDisk { .. } => return on_disks((Tamper::Fill, Happening::FillDisk)),
            Action::FreeDisk { .. } => return on_disks((Tamper::Free, Happening::FreeDisk)),
            Action::ReadOnly { place, .. } => return on_disks(strike(Mishap::ReadOnly, place)),
            Action::Writable { place, .. } => return on_disks(strike(Mishap::Writable, place)),
            Action::Detector { misbehaviour, .. } => {
                chosen.iter().try_for_each(|&at| fleet.misbehave(at, misbehaviour))?;
                Happening::Detector { misbehaviour }
            }
            Action::MaySwitch { reply, .. } => {
                chosen.iter().try_for_each(|&at| fleet.set_reply(at, reply))?;
                Happening::MaySwitch { reply }
            }
            Action::TwoPeople {} => {
                let given = self.give(index, fleet)?;
                return fleet.instruct(given, Order::RequireTwoPeople(true));
            }
            Action::Overreach { version } => {
                return self.scenario.chart.shores().try_for_each(|shore| fleet.overreach(shore, version));
            }
            Action::Waive { version, .. } => {
                let order = Order::Waive(driftnet_release::Version(version), self.addressees(&chosen)?.names);
                let given = self.give(index, fleet)?;
                fleet.instruct(given, order)?;
                Happening::Waive { version }
            }
            Action::Weather { by, over, .. } => {
                let over = over.unwrap_or(Span(0));
                chosen.iter().try_for_each(|&at| fleet.set_weather(at, by, over.0))?;
                Happening::Weather { by, over }
            }
            Action::FailDisk { what, over, .. } => {
                return on_disks((Tamper::Fail(what, over), Happening::FailDisk { what, over }));
            }
            Action::Rot { what, .. } => return self.corrupt(now, &chosen, what, fleet),
            Action::Publish(ref release) => return self.publish(now, index, release, fleet),
            Action::Stage { version, percent, step_back, .. } => {
                let given = self.give(index, fleet)?;
                return fleet
                    .stage(given, version, percent, step_back)
                    .map(|()| self.staging_since = Some(now));
            }
            Action::Rollout { version, ref stages, soak, hold_back, gate, step_back, .. } => {
                let plan = Plan { gate, ..plan(stages.as_deref(), soak, hold_back, step_back)? };
                let (stages, soak) = (plan.stages.clone(), Span(u64::from(plan.watch.soak_s) * SECOND));
                let given = self.give(index, fleet)?;
                fleet.rollout(given, version, plan)?;
                self.staging_since = Some(now);
                self.record(
                    now,
                    given.via,
                    Happening::Rollout { version, stages, soak, hold_back, step_back },
                );
                return Ok(());
            }
            Action::PauseRollout { version, .. } => {
                let given = self.give(index, fleet)?;
                self.record(now, given.via, Happening::PauseRollout { version });
                return fleet.pause_rollout(given, version);
            }
            Action::ResumeRollout { version, .. } => {
                let given = self.give(index, fleet)?;
                return fleet.resume_rollout(given, version);
            }
            Action::Rollback { version, ref via } => {
                let via = via.as_ref().map_or(vec![self.first_shore()], |via| self.select(index, via, fleet));
                return self.rollback(now, version, &via, fleet);
            }
            Action::Hold { time, .. } => {
                let (boats, length) = (self.addressees(&chosen)?, Duration::from_micros(time.0));
                let given = self.give(index, fleet)?;
                fleet.instruct(given, Order::Hold { boats, length, on_every_track: true })?;
                Happening::Hold { time }
            }
            Action::Logs { .. } => {
                let given = self.give(index, fleet)?;
                return fleet.instruct(given, Order::Logs(self.addressees(&chosen)?));
            }
            Action::Deliveries { allowance, time, .. } => {
                let (given, time) = (self.give(index, fleet)?, time.unwrap_or(Span(0)));
                self.record(now, given.via, Happening::OrderDeliveries { allowance, time });
                return fleet
                    .instruct(given, Order::Air { allowance, length: Duration::from_micros(time.0) });
            }
            Action::Rotate { ref via } => {
                let via = via.as_ref().map_or(vec![self.first_shore()], |via| self.select(index, via, fleet));
                let via = *via.first().context("`via` chose no station")?;
                return fleet.rotate(via).map(|()| self.record(now, SHORE, Happening::Rotate));
            }
            Action::Export {} => return fleet.export(self.first_shore()),
            Action::Token { ref name, revoke } => {
                let made = Order::MakeToken {
                    name: name.clone(),
                    role: Role::Release,
                    hash: TokenHash(format!("{index}")),
                };
                let given = self.give(index, fleet)?;
                return fleet.instruct(given, if revoke { Order::RevokeToken(name.clone()) } else { made });
            }
            Action::ConfirmTokens {} => {
                let given = self.give(index, fleet)?;
                return fleet.instruct(given, Order::ConfirmTokens);
            }
            Action::RestoreBackup { .. } | Action::SwapDisks {} => {
                let is_rehearsal = matches!(action, Action::RestoreBackup { rehearsal: true });
                self.record(now, SHORE, Happening::Rehearsal { is_on: is_rehearsal });
                let tamper = if matches!(action, Action::SwapDisks {}) {
                    Tamper::SwapDisks
                } else {
                    Tamper::RestoreBackup
                };
                return self.tamper(now, SHORE, (tamper, Happening::Restore { spares_second: false }), fleet);
            }
            Action::Inspect {} => {
                let shore = self.first_shore();
                return fleet
                    .inspect(shore)
                    .map(|it| self.record(now, shore, Happening::Inspected(it.into())));
            }
            Action::Vouch {} => {
                return fleet.vouch(self.first_shore()).map(|()| self.record(now, SHORE, Happening::Vouch));
            }
            Action::Revoke { .. } => fleet.revoke(self.first_shore(), &chosen).map(|()| Happening::Revoke)?,
            Action::CutBackhaul { .. } => {
                fleet.set_backhaul_side(&chosen, index + 1);
                Happening::CutBackhaul { side: index + 1 }
            }
            Action::HealBackhaul { .. } => {
                fleet.set_backhaul_side(&chosen, 0);
                Happening::HealBackhaul
            }
            Action::Destroy { .. } => {
                self.inflict(now, &Happening::Kill, &chosen, fleet);
                chosen.iter().for_each(|&station| fleet.destroy(station));
                Happening::Destroy
            }
            Action::Cut { .. } => Happening::Cut,
            Action::Heal { .. } => Happening::Heal,
            Action::Move { by, over, .. } => Happening::Move { by, over },
            Action::Radio { loss, .. } => Happening::Radio { loss: loss.0 },
            Action::Rate { times, .. } => Happening::Rate { times },
            Action::RadioOff { .. } => Happening::RadioOff,
            Action::RadioOn { .. } => Happening::RadioOn,
            Action::GateOff { .. } => Happening::GateOff,
            Action::GateOn { .. } => Happening::GateOn,
            Action::Hostile { tactic, charge, .. } => {
                Happening::Hostile { tactic, charge: charge.unwrap_or_default() }
            }
            Action::Kill { .. } => Happening::Kill,
            Action::Start { .. } => Happening::Start,
            Action::Pause { .. } => Happening::Pause,
            Action::Resume { .. } => Happening::Resume,
            Action::Skew { by, .. } => {
                chosen.iter().for_each(|&at| fleet.skew(at, by));
                Happening::Skew { by }
            }
        };
        let event = match action.radio().filter(|_| !self.scenario.radios.is_empty()) {
            Some(radio) => Happening::OneRadio { radio, change: Box::new(event) },
            None => event,
        };
        self.inflict(now, &event, &chosen, fleet);
        Ok(())
    }

    fn addressees(&self, boats: &[Station]) -> Result<Addressees> {
        anyhow::ensure!(!boats.is_empty(), "`boats` picks no boat");
        let names = boats.iter().map(|&boat| self.scenario.chart.name(boat).to_owned()).collect();
        Ok(Addressees { names, ..Addressees::default() })
    }

    pub(super) fn inflict(
        &mut self,
        now: Micros,
        event: &Happening,
        stations: &[Station],
        fleet: &mut impl Fleet,
    ) {
        fleet.with_media(|media| change_the_air(media, None, event, stations));
        for &station in stations {
            let life = self.knowledge.stations[station].life;
            let (before, next) = (fleet.now(now), life.after(event));
            if next != life {
                fleet.set_life(station, life, next);
            }
            // So that nothing a station did can seem to have been done while it was down or paused.
            let at = if next == Life::Awake { before } else { fleet.now(now) };
            self.record(at, station, event.clone());
        }
    }

    fn publish(
        &mut self,
        now: Micros,
        index: usize,
        release: &Publish,
        fleet: &mut impl Fleet,
    ) -> Result<()> {
        let Publish { track, version, delta, base, starts, ref sick, ref refused_by, .. } = *release;
        let sick = self.select(index, sick.as_ref().unwrap_or(&Boats(vec![Selector::All])), fleet);
        let sickness = Sickness::of(release, sick);
        fleet.sicken(version, sickness.clone())?;
        self.sicknesses.insert(version, sickness);
        let starts = starts.unwrap_or(true);
        let refused_by = match refused_by {
            _ if !starts => self.scenario.chart.boats().collect(),
            Some(boats) => self.select(index, boats, fleet),
            None => Vec::new(),
        };
        let base = base.unwrap_or_else(|| self.track_of(version).newest_live());
        let model = self
            .models
            .get(&(track, base))
            .with_context(|| format!("version {base} is not published yet"))?;
        let model = model.changed(self.scenario.seed, version, delta.0);
        let given = self.give(index, fleet)?;
        fleet.prepare(given.via, version, base, &model)?;
        let now = fleet.now(now);
        fleet.publish(given, version, base, &model, &refused_by)?;
        self.record(
            now,
            given.via,
            Happening::Publish { version, delta, base, starts, hash: model.hash().to_owned() },
        );
        self.track_of_mut(version)
            .releases
            .entry(version)
            .and_modify(|release| release.refused_by = refused_by);
        self.models.insert((track, version), model);
        Ok(())
    }

    fn rollback(
        &mut self,
        now: Micros,
        version: Version,
        via: &[Station],
        fleet: &mut impl Fleet,
    ) -> Result<()> {
        ensure!(!via.is_empty(), "`via` chose no station");
        for &station in via {
            fleet.rollback(version, station)?;
            let via = self.scenario.chart.name(station).to_owned();
            self.record(now, SHORE, Happening::Rollback { version, via });
        }
        Ok(())
    }
}

/// Does what the event does to that radio, or else to each.
fn change_the_air(media: &mut Media, radio: Option<RadioNumber>, event: &Happening, stations: &[Station]) {
    match *event {
        Happening::OneRadio { radio, ref change } => change_the_air(media, Some(radio), change, stations),
        Happening::Move { by, over } => {
            media.first().sail(stations, by, over.0);
            media.follow_the_first();
        }
        _ => media.of(radio).for_each(|medium| match *event {
            Happening::Cut => medium.cut(stations),
            Happening::Hostile { .. } => medium.stop_counting(stations),
            Happening::Heal => medium.heal(stations),
            Happening::Radio { loss } => medium.set_loss(stations, loss),
            Happening::Rate { times } => medium.set_speed(stations, times),
            Happening::RadioOff => medium.switch(stations, false),
            Happening::RadioOn => medium.switch(stations, true),
            Happening::GateOff => medium.switch_gates(stations, false),
            Happening::GateOn => medium.switch_gates(stations, true),
            _ => {}
        }),
    }
}

/// What a `rollout` event orders. Unlike the command, it holds no boats back unless it says so.
fn plan(
    stages: Option<&[f64]>,
    soak: Option<Span>,
    hold_back: Option<HoldBack>,
    step_back: bool,
) -> Result<Plan> {
    let mut plan = Plan { hold_back: None, ..Plan::default() };
    plan.watch.step_back = step_back;
    if let Some(stages) = stages {
        plan.stages = stages.to_vec();
    }
    if let Some(soak) = soak {
        plan.watch.soak_s = (soak.0 / SECOND).try_into()?;
    }
    if let Some(HoldBack { percent, time }) = hold_back.filter(|it| it.percent > 0.0) {
        let for_s = (time.0 / SECOND).try_into()?;
        plan.hold_back = Some(driftnet_shore::HoldBack { percent: Some(percent), for_s });
    }
    Ok(plan)
}
