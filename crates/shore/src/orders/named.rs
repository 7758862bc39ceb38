//! The settings that orders have named. An order changes no others.

use std::collections::BTreeMap;

use driftnet_release::{Score, Selection, verdict::Metric};
use serde::{Deserialize, Serialize};

use super::{HoldBack, Picks, Plan, Staging, Watch};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Named {
    /// All the rules at once. The next four fields apply on top.
    pub watch: Option<Watch>,
    pub soak_s: Option<u32>,
    pub drop: Option<Score>,
    /// `None` stops watching the metric of that name.
    pub metrics: Vec<(String, Option<Metric>)>,
    pub step_back: Option<bool>,
    pub boats: BTreeMap<String, Pick>,
    pub labels: Option<Selection>,
    pub course: Course,
}

/// The settings that only a rollout uses, and that no signed stage records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Course {
    pub stages: Option<Vec<f64>>,
    pub gate: Option<bool>,
    pub held_share: Option<HeldShare>,
    pub held_for_s: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pick {
    Pinned,
    Excluded,
    ByLot,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HeldShare {
    Nobody,
    Usual,
    Percent(f64),
}

impl Named {
    /// Adds what a later order names.
    pub(crate) fn add(&mut self, later: &Self) {
        let Self { watch, soak_s, drop, metrics, step_back, boats, labels, course } = later.clone();
        if watch.is_some() {
            (self.watch, self.soak_s, self.drop, self.step_back) = (watch, None, None, None);
            self.metrics.clear();
        }
        self.soak_s = soak_s.or(self.soak_s);
        self.drop = drop.or(self.drop);
        for (name, metric) in metrics {
            match self.metrics.iter_mut().find(|(known, _)| *known == name) {
                Some((_, known)) => *known = metric,
                None => self.metrics.push((name, metric)),
            }
        }
        self.step_back = step_back.or(self.step_back);
        self.boats.extend(boats);
        self.labels = labels.or(self.labels.take());
        self.course = Course {
            stages: course.stages.or(self.course.stages.take()),
            gate: course.gate.or(self.course.gate),
            held_share: course.held_share.or(self.course.held_share),
            held_for_s: course.held_for_s.or(self.course.held_for_s),
        };
    }

    /// These settings, with those rules and picks, and the usual course, for whatever is not named.
    pub fn applied_to(&self, watch: Watch, picks: Picks) -> Plan {
        let for_s = self.course.held_for_s.unwrap_or(HoldBack::default().for_s);
        Plan {
            stages: self.course.stages.clone().unwrap_or(Plan::default().stages),
            watch: self.watch_after(watch),
            gate: self.course.gate.unwrap_or(false),
            picks: self.picks_after(picks),
            hold_back: match self.course.held_share.unwrap_or(HeldShare::Usual) {
                HeldShare::Nobody => None,
                HeldShare::Usual => Some(HoldBack { percent: None, for_s }),
                HeldShare::Percent(percent) => Some(HoldBack { percent: Some(percent), for_s }),
            },
            named: None,
        }
    }

    fn watch_after(&self, before: Watch) -> Watch {
        let Watch { soak_s, drop, mut metrics, step_back } = self.watch.clone().unwrap_or(before);
        for (name, metric) in &self.metrics {
            match metrics.iter().position(|it| it.name == *name) {
                Some(at) => _ = metrics.splice(at..=at, metric.clone()),
                None => metrics.extend(metric.clone()),
            }
        }
        Watch {
            soak_s: self.soak_s.unwrap_or(soak_s),
            drop: self.drop.or(drop),
            metrics,
            step_back: self.step_back.unwrap_or(step_back),
        }
    }

    fn picks_after(&self, before: Picks) -> Picks {
        let mut boats = before.by_name();
        boats.extend(self.boats.clone());
        let all = |pick| boats.iter().filter(|(_, it)| **it == pick).map(|(name, _)| name.clone()).collect();
        let labels = self.labels.clone().unwrap_or(before.labels);
        Picks { pin: all(Pick::Pinned), exclude: all(Pick::Excluded), labels }
    }

    fn all(watch: &Watch, picks: &Picks, course: Course) -> Self {
        Self { watch: Some(watch.clone()), course, ..picks.named() }
    }
}

impl Picks {
    pub(crate) fn named(&self) -> Named {
        let labels = Some(self.labels.clone()).filter(|it| !it.is_everyone());
        Named { boats: self.by_name(), labels, ..Named::default() }
    }

    fn by_name(&self) -> BTreeMap<String, Pick> {
        let pinned = self.pin.iter().map(|name| (name.clone(), Pick::Pinned));
        pinned.chain(self.exclude.iter().map(|name| (name.clone(), Pick::Excluded))).collect()
    }
}

impl Plan {
    pub(crate) fn named(&self) -> Named {
        let share = |held: HoldBack| held.percent.map_or(HeldShare::Usual, HeldShare::Percent);
        let course = Course {
            stages: Some(self.stages.clone()),
            gate: Some(self.gate),
            held_share: Some(self.hold_back.map_or(HeldShare::Nobody, share)),
            held_for_s: self.hold_back.map(|held| held.for_s),
        };
        self.named.as_deref().cloned().unwrap_or_else(|| Named::all(&self.watch, &self.picks, course))
    }
}

impl Staging {
    pub(crate) fn named(&self) -> Named {
        let all = || Named::all(&self.watch, &self.picks, Course::default());
        self.named.as_deref().cloned().unwrap_or_else(all)
    }
}
