//! A scenario's radios: `[radio]`, and any of `[radios.2]` to `[radios.4]`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use driftnet_node::{LEAST_SHARE, Radio, RadioSetup};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Deserializer, de::Error};

use super::{Propagation, RadioKind, RadioNumber, RadioSettings, Scenario, Selector, Station};
use crate::seed::dice;

pub(super) fn numbered<'de, D: Deserializer<'de>>(
    tables: D,
) -> Result<BTreeMap<RadioNumber, RadioSettings>, D::Error> {
    let number = |(key, settings): (String, RadioSettings)| {
        let number = RadioNumber::all().skip(1).find(|it| it.to_string() == key);
        let wrong =
            || format!("there is no [radios.{key}]: [radio] is the first, and the others are 2, 3 and 4");
        number
            .map(|number| (number, RadioSettings { number, ..settings }))
            .ok_or_else(|| Error::custom(wrong()))
    };
    BTreeMap::deserialize(tables)?.into_iter().map(number).collect()
}

impl RadioSettings {
    /// The name of its table.
    pub fn key(&self) -> String {
        if self.number == RadioNumber::FIRST { "radio".into() } else { format!("radios.{}", self.number) }
    }

    pub fn range(&self) -> f64 {
        self.range.unwrap_or(1.0)
    }
}

impl Scenario {
    /// In the order of their numbers.
    pub fn all_radios(&self) -> impl Iterator<Item = &RadioSettings> {
        [&self.radio].into_iter().chain(self.radios.values())
    }

    /// The scenario as one radio sees it. A further radio has dice of its own, and is told where the first has the boats.
    pub fn seen_by(&self, radio: &RadioSettings) -> Self {
        let mut seen = Self { radio: radio.clone(), radios: BTreeMap::new(), ..self.clone() };
        if radio.number != RadioNumber::FIRST {
            seen.seed ^= (radio.number.index() as u64) << 56;
            seen.fleet.drift = 0.0;
            let carriers =
                self.carriers(radio).into_iter().map(|it| Selector::Name(self.chart.name(it).into()));
            seen.radio.boats = radio.boats.as_ref().map(|_| super::Boats(carriers.collect()));
        }
        seen
    }

    /// The stations that have the radio. Shores have every radio.
    pub fn carriers(&self, radio: &RadioSettings) -> BTreeSet<Station> {
        let (chart, mut dice) = (&self.chart, dice(self.seed, "fitted", radio.number.index() as u64));
        let Some(boats) = &radio.boats else { return chart.stations().collect() };
        let chosen = boats.0.iter().flat_map(|selector| match *selector {
            Selector::Name(ref name) => chart.find(name).into_iter().collect(),
            Selector::Group(ref group) => chart.group(group).collect(),
            Selector::All => chart.boats().collect(),
            Selector::Random(count) => chart.boats().sample(&mut dice, count),
            Selector::RandomPercent(percent) => {
                chart.boats().sample(&mut dice, Selector::percent_of(chart.boats().len(), percent))
            }
            Selector::Shores | Selector::Canaries | Selector::Busiest(_) | Selector::Same => Vec::new(),
        });
        chosen.chain(chart.shores()).collect()
    }

    /// For each station, what it is told of each radio that it has.
    pub fn radios_as_told(&self) -> Vec<Vec<(RadioNumber, Radio)>> {
        let mut all = vec![Vec::new(); self.chart.stations().len()];
        for radio in self.all_radios() {
            for station in self.carriers(radio) {
                let is_uncapped = radio.uncapped.iter().any(|name| name == self.chart.name(station));
                let told =
                    if is_uncapped { Radio { share: 1.0, ..radio.as_told() } } else { radio.as_told() };
                all[station].push((radio.number, told));
            }
        }
        all
    }

    /// A station's radios, for its node's settings.
    pub fn setups(&self, station: Station) -> Vec<RadioSetup> {
        setups(&self.radios_as_told()[station], &self.transfer)
    }

    pub(super) fn check_radios(&self) -> Result<()> {
        let RadioSettings { range, boats, .. } = &self.radio;
        ensure!(range.is_none(), "[radio] has no `range`: positions are in its ranges");
        ensure!(boats.is_none(), "[radio] has no `boats`: every station has the first radio");
        self.all_radios().try_for_each(|radio| self.check_radio(radio))
    }

    fn check_radio(&self, radio: &RadioSettings) -> Result<()> {
        let table = radio.key();
        self.transfer.build(radio.kind).map_err(anyhow::Error::msg)?;
        for (key, value) in
            [("rate", radio.rate.0), ("nominal_rate", radio.nominal_rate().0), ("window", radio.window)]
        {
            ensure!(value > 0, "{table}.{key} must be above zero");
        }
        for (key, value) in [("sense", radio.sense), ("interference", radio.interference)] {
            ensure!((0.0..1e6).contains(&value), "{table}.{key} must be at least zero and under a million");
        }
        ensure!(
            radio.range() > 0.0 && radio.range() < 1e6,
            "{table}.range must be above zero and under a million"
        );
        ensure!((0.0..=100.0).contains(&radio.shadowing), "{table}.shadowing must be from 0 to 100 dB");
        if radio.propagation == Propagation::Physical {
            ensure!(radio.kind == RadioKind::Channel, "only a channel can have physical propagation");
            ensure!(radio.interference == 0.0, "{table}.interference cannot go with physical propagation");
        }
        radio.other_traffic.check().with_context(|| format!("{table}.other_traffic"))?;
        ensure!(radio.as_told().share >= LEAST_SHARE, "{table}.share must be {LEAST_SHARE} or more");
        self.transfer.check_cap(radio.as_told()).map_err(anyhow::Error::msg)?;
        let Some(boats) = &radio.boats else { return Ok(()) };
        if boats.0.iter().any(|it| matches!(it, Selector::Canaries | Selector::Busiest(_) | Selector::Same)) {
            bail!(
                "{table}.boats are chosen before the run, so they cannot be `canaries`, `busiest` or `same`"
            );
        }
        self.check_boats(boats, &[]).with_context(|| format!("{table}.boats"))
    }
}

/// Gives each of a station's radios its strategy.
pub fn setups(
    radios: &[(RadioNumber, Radio)],
    transfer: &driftnet_node::transfer::Config,
) -> Vec<RadioSetup> {
    let setups = radios.iter().map(|&(number, radio)| RadioSetup::new(number, radio, transfer));
    setups.collect::<Result<_, _>>().expect("checked as the scenario was read")
}
