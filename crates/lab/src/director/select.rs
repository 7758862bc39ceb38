//! Turns selectors into stations.

use std::{cmp::Reverse, collections::BTreeSet};

use rand::seq::IndexedRandom;

use super::{Director, Fleet};
use crate::scenario::{Boats, Selector, Station};

impl Director<'_> {
    /// The stations that `boats` means now, in the event at `index`. In rising order.
    pub(super) fn select(&mut self, index: usize, boats: &Boats, fleet: &mut impl Fleet) -> Vec<Station> {
        let chosen = boats.0.iter().flat_map(|selector| self.resolve(index, selector, fleet));
        chosen.collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Selects the boats of a `when`, which asks again and again and must not draw new boats each time.
    pub(super) fn watched(&mut self, index: usize, boats: &Boats, fleet: &mut impl Fleet) -> Vec<Station> {
        let is_random =
            |selector: &Selector| matches!(selector, Selector::Random(_) | Selector::RandomPercent(_));
        let (random, others) = boats.0.iter().cloned().partition(is_random);
        let drawn =
            self.events[index].watched.take().unwrap_or_else(|| self.select(index, &Boats(random), fleet));
        let mut watched = self.select(index, &Boats(others), fleet);
        watched.extend(&drawn);
        self.events[index].watched = Some(drawn);
        watched
    }

    fn resolve(&mut self, index: usize, selector: &Selector, fleet: &mut impl Fleet) -> Vec<Station> {
        let chart = &self.scenario.chart;
        let up =
            || chart.boats().filter(|&boat| self.knowledge.stations[boat].life.is_up()).collect::<Vec<_>>();
        match selector {
            Selector::Name(name) => chart.find(name).into_iter().collect(),
            Selector::All => chart.boats().collect(),
            Selector::Shores => chart.shores().collect(),
            Selector::Group(group) => chart.group(group).collect(),
            Selector::Random(count) => up().sample(&mut self.dice, *count).copied().collect(),
            Selector::RandomPercent(percent) => {
                self.resolve(index, &Selector::Random(Selector::percent_of(up().len(), *percent)), fleet)
            }
            Selector::Busiest(count) => {
                let mut boats = up();
                fleet.with_media(|media| boats.sort_by_key(|&boat| Reverse(media.sent_by(boat))));
                boats.truncate(*count);
                boats
            }
            Selector::Canaries => self.canaries(),
            Selector::Same => {
                let earlier = self.scenario.events[..index].iter().rposition(|e| e.action.boats().is_some());
                earlier.map(|earlier| self.events[earlier].chosen.clone()).unwrap_or_default()
            }
        }
    }
}
