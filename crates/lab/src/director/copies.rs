//! The events that put one boat's folders on another hull, and what shore then says of the boat.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};

use super::{Director, Fleet, Tamper};
use crate::{
    history::{Happening, Life},
    scenario::Station,
    units::{Micros, SECOND},
};

/// Working out a shore's status takes long.
const LOOK_EVERY: Micros = 5 * SECOND;

#[derive(Default)]
pub(super) struct Clones {
    /// The boats that have had one.
    boats: Vec<Station>,
    /// What each shore last said of each.
    said: BTreeMap<(Station, Station), Happening>,
    look_at: Micros,
}

impl Director<'_> {
    /// A folder that lacks the first version of one of the boat's tracks would leave it with no model through no fault of its own.
    pub(super) fn copy_data(
        &mut self,
        now: Micros,
        boats: &[Station],
        from: &str,
        fleet: &mut impl Fleet,
    ) -> Result<()> {
        let sister = self.honest_boat(from)?;
        for &boat in boats.iter().filter(|&&boat| boat != sister) {
            let name = self.scenario.chart.name(boat);
            self.honest_boat(name)?;
            let has_its_tracks =
                self.tracks().all(|it| it.runners.contains(&sister) || !it.runners.contains(&boat));
            ensure!(has_its_tracks, "{from} does not run every track that {name} does");
            self.tamper(
                now,
                boat,
                (Tamper::CopyData(sister), Happening::CopyData { from: from.into() }),
                fleet,
            )?;
        }
        Ok(())
    }

    /// The boat that the hull was is gone for good.
    pub(super) fn clone_onto(
        &mut self,
        now: Micros,
        boats: &[Station],
        onto: &str,
        fleet: &mut impl Fleet,
    ) -> Result<()> {
        let hull = self.honest_boat(onto)?;
        let &[boat] = boats else { anyhow::bail!("`boats` must pick one boat") };
        ensure!(self.honest_boat(self.scenario.chart.name(boat))? != hull, "a boat cannot be its own clone");
        self.inflict(now, &Happening::Kill, &[hull], fleet);
        self.record(now, hull, Happening::Destroy);
        fleet.start_clone(boat, hull)?;
        self.record(now, boat, Happening::Clone { onto: onto.into() });
        self.clones.boats.push(boat);
        Ok(())
    }

    /// Enters in the history each change in what a shore says of a boat that has had a clone.
    pub(super) fn watch_clones(&mut self, now: Micros, fleet: &mut impl Fleet) {
        if self.clones.boats.is_empty() || now < self.clones.look_at {
            return;
        }
        self.clones.look_at = now + LOOK_EVERY;
        let chart = &self.scenario.chart;
        for shore in chart.shores() {
            let is_awake = self.knowledge.stations[shore].life == Life::Awake;
            let Some(view) = is_awake.then(|| fleet.view_from(shore).ok()).flatten() else { continue };
            for boat in self.clones.boats.clone() {
                let row = view.boats.iter().find(|it| it.id == chart.id(boat));
                let line = Happening::SaysOfClone {
                    whom: chart.name(boat).into(),
                    is_alerting: view.is_cloned(chart.id(boat)),
                    believes_it: row
                        .is_some_and(|it| !it.has_left.is_empty() || it.hold.is_some_and(|it| it.confirmed)),
                };
                if self.clones.said.insert((shore, boat), line.clone()).as_ref() != Some(&line) {
                    self.record(now, shore, line);
                }
            }
        }
    }

    fn honest_boat(&self, name: &str) -> Result<Station> {
        let chart = &self.scenario.chart;
        let boat = chart.find(name).filter(|&it| !chart.is_shore(it));
        let is_honest = |boat: &Station| {
            !self.knowledge.stations[*boat].life.is_hostile() && !self.knowledge.destroyed.contains(boat)
        };
        boat.filter(is_honest)
            .with_context(|| format!("{name} is no boat, or has been captured or destroyed"))
    }
}
