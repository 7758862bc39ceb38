//! Reading a scenario file. Whatever is wrong with it is found here, before anything runs.

use std::{fs, path::Path, str::FromStr};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use toml::{
    Spanned,
    de::{DeTable, DeValue},
};

use super::{Action, Boats, Chart, Event, FACTORY, HoldBack, Publish, Scenario, Selector, Trigger, Version};
use crate::units::SECOND;

impl Scenario {
    pub fn load(path: &Path, overrides: &[Override]) -> Result<Self> {
        let load = || {
            let text = Override::apply(overrides, &fs::read_to_string(path)?)?;
            let scenario = deserialize(&text)?;
            let chart = Chart::load(&path.with_file_name("").join(&scenario.fleet.positions))?;
            Self { chart, ..scenario }.checked()
        };
        load().with_context(|| format!("cannot use the scenario {}", path.display()))
    }

    /// A scenario from memory. `chart` stands for the file that its `positions` names.
    pub fn parse(text: &str, chart: Chart) -> Result<Self> {
        Self { chart, ..deserialize(text)? }.checked()
    }

    fn checked(self) -> Result<Self> {
        let fleet = &self.fleet;
        self.check_radios()?;
        for (key, value) in [
            ("fleet.model", fleet.model.0),
            ("fleet.disk", fleet.disk.0),
            ("fleet.shared_disk", fleet.shared_disk.map_or(1, |disk| disk.read.0.min(disk.write.0))),
            ("backhaul.rate", self.backhaul.rate.0),
        ] {
            ensure!(value > 0, "{key} must be above zero");
        }
        for (key, value) in [
            ("fleet.clock_ppm", fleet.clock_ppm),
            ("fleet.drift", fleet.drift),
            ("fleet.score_spread", fleet.score_spread),
        ] {
            ensure!((0.0..1e6).contains(&value), "{key} must be at least zero and under a million");
        }
        ensure!(fleet.sample_every.0 >= SECOND, "fleet.sample_every must be a second or more");
        for name in &self.backhaul.gateways {
            let is_boat = self.chart.find(name).is_some_and(|station| !self.chart.is_shore(station));
            ensure!(is_boat, "backhaul.gateways: no boat is named {name:?}");
        }
        for name in self.backhaul.unlinked.iter().flatten() {
            ensure!(self.chart.find(name).is_some(), "backhaul.unlinked: no station is named {name:?}");
        }
        self.check_tracks()?;
        for (index, event) in self.events.iter().enumerate() {
            self.check_event(event, &self.events[..index]).with_context(|| format!("event {}", index + 1))?;
        }
        Ok(self)
    }

    fn check_event(&self, event: &Event, earlier: &[Event]) -> Result<()> {
        if let Trigger::When(when) = &event.trigger {
            self.check_version(when.version)?;
            self.check_boats(&when.boats, earlier)?;
        }
        if let Trigger::Ended(version) = event.trigger {
            self.check_version(version)?;
        }
        if let Some((Some(via), _)) = event.action.order() {
            self.check_boats(via, earlier)?;
        }
        if let Some(radio) = event.action.radio() {
            let is_known = self.all_radios().any(|it| it.number == radio);
            ensure!(is_known, "the scenario has no radio {radio}: [radio] is number 1");
        }
        match &event.action {
            Action::Publish(release) => {
                let Publish { track, version, delta, base, ref sick, ref refused_by, .. } = *release;
                self.check_track_of(release)?;
                sick.iter().chain(refused_by).try_for_each(|boats| self.check_boats(boats, earlier))?;
                ensure!(version > FACTORY, "version {FACTORY} is the factory's: publish a higher one");
                ensure!(!publishes(earlier, version), "version {version} is published twice");
                ensure!(
                    (1..=self.model_size(track)).contains(&delta.0),
                    "delta must be from 1B to the model's size"
                );
                self.check_version(base.unwrap_or(FACTORY))
            }
            &Action::Stage { version, percent, .. } => {
                ensure!((0.0..=100.0).contains(&percent), "percent must be from 0 to 100");
                self.check_version(version)
            }
            Action::Rollout { version, stages, soak, hold_back, .. } => {
                let sound = |stages: &Vec<f64>| {
                    stages.is_sorted_by(|a, b| a < b)
                        && stages.first() > Some(&0.0)
                        && stages.last() <= Some(&100.0)
                };
                ensure!(stages.as_ref().is_none_or(sound), "stages must rise, from above 0 to at most 100");
                ensure!(soak.is_none_or(|soak| soak.0 >= SECOND), "soak must be a second or more");
                if let Some(HoldBack { percent, time }) = hold_back {
                    ensure!((0.0..100.0).contains(percent), "hold_back.percent must be from 0 to under 100");
                    ensure!(time.0 >= SECOND, "hold_back.for must be a second or more");
                }
                self.check_version(*version)
            }
            Action::Weather { boats, by, .. } => {
                ensure!((-1.0..=1.0).contains(by), "by must be from -1 to 1, since scores are from 0 to 1");
                boats.iter().try_for_each(|boats| self.check_boats(boats, earlier))
            }
            Action::Rate { boats, times, .. } => {
                ensure!((0.001..=1000.0).contains(times), "times must be from 0.001 to 1000");
                boats.iter().try_for_each(|boats| self.check_boats(boats, earlier))
            }
            Action::Overreach { version } => self.check_version(*version),
            Action::Waive { version, boats, .. } => {
                self.check_version(*version)?;
                self.check_boats(boats, earlier)
            }
            Action::Rollback { version, via } => {
                self.check_version(*version)?;
                via.iter().try_for_each(|via| self.check_boats(via, earlier))
            }
            action => action.boats().into_iter().try_for_each(|boats| self.check_boats(boats, earlier)),
        }
    }

    pub(super) fn check_version(&self, version: Version) -> Result<()> {
        ensure!(
            version == FACTORY || publishes(&self.events, version),
            "no event publishes version {version}"
        );
        Ok(())
    }

    pub(super) fn check_boats(&self, boats: &Boats, earlier: &[Event]) -> Result<()> {
        for selector in &boats.0 {
            match selector {
                Selector::Name(name) if self.chart.find(name).is_none() => bail!("no boat is named {name:?}"),
                Selector::Group(group) if self.chart.group(group).next().is_none() => {
                    bail!("no boat is in the group {group:?}")
                }
                Selector::Same if earlier.iter().all(|event| event.action.boats().is_none()) => {
                    bail!("`same` needs an earlier event that has `boats`")
                }
                _ => {}
            }
        }
        Ok(())
    }
}

fn publishes(events: &[Event], wanted: Version) -> bool {
    events
        .iter()
        .any(|event| matches!(event.action, Action::Publish(Publish { version, .. }) if version == wanted))
}

fn deserialize(text: &str) -> Result<Scenario> {
    let mut document = DeTable::parse(text)?;
    if let Some(DeValue::Array(events)) = document.get_mut().get_mut("event").map(Spanned::get_mut) {
        for event in events.iter_mut() {
            *event = nest(event, text)?;
        }
    }
    Scenario::deserialize(toml::Deserializer::from(document)).map_err(|mut error| {
        error.set_input(Some(text));
        error.into()
    })
}

/// Turns `{ at = A, do = D, ..keys }` into `{ trigger = { at = A }, action = { D = keys } }`.
///
/// Serde can read the flat form directly, but only through a buffer that forgets each key's line.
fn nest<'a>(event: &Spanned<DeValue<'a>>, text: &str) -> Result<Spanned<DeValue<'a>>> {
    let line_of = |offset: usize| text[..offset].matches('\n').count() + 1;
    let header = line_of(event.span().start);
    let mut keys =
        event.get_ref().as_table().with_context(|| format!("line {header}: write [[event]]"))?.clone();
    let action = keys.remove("do").with_context(|| format!("line {header}: the event needs a `do`"))?;
    let (span, line) = (action.span(), line_of(action.span().start));
    let name = action.get_ref().as_str().with_context(|| format!("line {line}: `do` must be a string"))?;
    let trigger: DeTable =
        ["at", "when", "after", "ended"].iter().filter_map(|&key| keys.remove_entry(key)).collect();
    ensure!(
        trigger.len() == 1,
        "line {header}: the event needs exactly one of `at`, `when`, `after` and `ended`"
    );

    let entry = |key: &str, value| {
        (Spanned::new(span.clone(), key.to_owned().into()), Spanned::new(span.clone(), value))
    };
    let action = DeTable::from_iter([entry(name, DeValue::Table(keys))]);
    let nested = [entry("trigger", DeValue::Table(trigger)), entry("action", DeValue::Table(action))];
    Ok(Spanned::new(event.span(), DeValue::Table(nested.into_iter().collect())))
}

/// One changed value, such as `radio.loss=0.3` or `event.0.delta=4MB`.
#[derive(Clone, Debug)]
pub struct Override {
    path: String,
    value: toml_edit::Value,
}

impl FromStr for Override {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (path, value) = text.split_once('=').ok_or("write KEY=VALUE, such as radio.loss=0.3")?;
        // Shells eat quotes, so whatever is not TOML is a string.
        Ok(Self { path: path.trim().to_owned(), value: value.parse().unwrap_or_else(|_| value.into()) })
    }
}

impl Override {
    /// The text of a scenario with these changes made, in order.
    pub fn apply(overrides: &[Self], text: &str) -> Result<String> {
        if overrides.is_empty() {
            return Ok(text.to_owned());
        }
        let mut document: toml_edit::DocumentMut = text.parse()?;
        for Override { path, value } in overrides {
            let item =
                path.split('.').try_fold(document.as_item_mut(), |item, key| match key.parse::<usize>() {
                    Ok(index) if item.is_array() || item.is_array_of_tables() => item.get_mut(index),
                    Ok(_) if !path.starts_with("radios.") => None,
                    _ => item.get_mut(key),
                });
            *item.with_context(|| format!("cannot set {path}: the scenario has no such place"))? =
                value.clone().into();
        }
        Ok(document.to_string())
    }
}
