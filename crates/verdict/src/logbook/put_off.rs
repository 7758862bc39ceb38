//! A switch that waits for a safe moment may come hours after the stage, and in other weather. So the boat takes a second
//! baseline just before it, and measures its own fall from that. It keeps the first, which all its neighbours share.

use driftnet_base::Time;

use super::{Logbook, role::Staging, saved::Baseline};
use crate::{
    constants::PRELUDE_SLOTS,
    measurements::{SinceStage, Tag},
};

/// One for the version that runs, and one for the next.
const MOST_KEPT: usize = 2;

impl Logbook {
    /// Call while `may_switch`, a hold or a pause keeps the boat from this version.
    pub fn note_put_off(&mut self, now: Time, version: u64) {
        let Some(staging) = self.role.staging_of(Some(version)) else { return };
        if self.put_off(staging).is_none() {
            let blank = Baseline::open(staging.signed_at, staging.signed_at, false);
            self.saved.baselines.push(Baseline { stage: staging.put_off(), is_open: false, ..blank });
            self.has_changed = true;
            self.choose_baselines(now);
        }
    }

    fn put_off(&self, staging: &Staging) -> Option<&Baseline> {
        self.saved.baselines.iter().find(|it| it.stage == staging.put_off())
    }

    /// The second baselines that are still of use.
    pub(super) fn second_baselines(&self) -> Vec<Baseline> {
        let followed = self.role.stagings.iter().filter(|it| self.role.baselines.contains(&it.signed_at));
        let (running, others): (Vec<_>, Vec<_>) =
            followed.partition(|it| Some(it.version) == self.saved.version);
        running.into_iter().chain(others).filter_map(|it| self.put_off(it).cloned()).take(MOST_KEPT).collect()
    }

    /// The baseline that takes the place of the `first`. One that looks past a doubted version is not replaced.
    pub(super) fn second_baseline(&self, staging: &Staging, first: &Baseline) -> Option<&Baseline> {
        let is_plain = first.minutes_late != SinceStage::ANOTHER_VERSION;
        self.put_off(staging).filter(|it| is_plain && !it.means.is_empty())
    }

    /// Call as the boat leaves its version for this one.
    pub(super) fn take_second_baseline(&mut self, now: Time, version: u64) {
        // What was measured on a version that the boat has had to leave would make the next look well.
        let is_second =
            |it: &Baseline| self.role.stagings.iter().any(|staging| staging.put_off() == it.stage);
        self.saved.baselines.retain(|it| !(is_second(it) && it.version > Some(version)));

        let Some(stage) = self.role.staging_of(Some(version)).map(Staging::put_off) else { return };
        let Some(at) = self.saved.baselines.iter().position(|it| it.stage == stage && it.version.is_none())
        else {
            return;
        };
        let slot_s = self.reported_slot_s(now);
        let end = self.clock.last_beat(now, slot_s, 0);
        let mean = |&(metric, _): &(Tag, _)| {
            let slots = self.samples.slots(metric, self.settling(), end, slot_s);
            let current =
                self.samples.slots_since(self.settled_at(), end, slot_s).min(PRELUDE_SLOTS as usize);
            let values = Vec::from_iter(slots[..current].iter().flatten().copied());
            // A mean of only a part of the span would hold other weather than the controls' do.
            let is_whole = values.len() + 1 >= PRELUDE_SLOTS as usize;
            is_whole.then(|| (metric, (values.iter().sum::<f64>() / values.len() as f64) as f32))
        };
        let first = self.role.staging_of(Some(version)).map(Staging::stage);
        let crashes =
            self.saved.baselines.iter().find(|it| Some(it.stage) == first).map_or(0, |it| it.crashes);
        let is_trusted = self.version_in_doubt(now).is_none();
        let period_s = self.sample_every.unwrap_or_default().as_secs().max(1) as u32;
        self.saved.baselines[at] = Baseline {
            means: self.role.measured.iter().filter(|_| is_trusted).filter_map(mean).collect(),
            samples: (PRELUDE_SLOTS * slot_s / period_s).try_into().unwrap_or(u8::MAX),
            version: self.saved.version,
            minutes_late: SinceStage::mark_of(self.clock.at(end).0.into()),
            had_faults: self.has_faults(now),
            crashes,
            ..self.saved.baselines[at].clone()
        };
    }
}
