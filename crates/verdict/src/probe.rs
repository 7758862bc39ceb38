//! The things by which boats are compared: each metric, and each kind of fault.

use std::ops::Range;

use crate::{
    Change, Fault, Measurements, Metric, Plan,
    constants::{FIRST_FAULT, GRACE, GRAVE_FAULT, UNMEASURED_S, WINDOW_SLOTS},
    measurements::Tag,
};

#[derive(Clone, Copy, Debug)]
pub struct Probe<'a> {
    pub subject: Subject<'a>,
    /// The length of the window.
    pub slots: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Subject<'a> {
    Metric(&'a Metric, Tag),
    Fault(Fault),
}

impl<'a> Subject<'a> {
    pub fn of(metric: &'a Metric) -> Self {
        Self::Metric(metric, Tag::of_metric(&metric.name))
    }

    pub fn metrics(plan: &'a Plan) -> impl Iterator<Item = Self> {
        plan.metrics.iter().map(Self::of)
    }

    pub fn all(plan: &'a Plan) -> impl Iterator<Item = Self> {
        Self::metrics(plan).chain(
            [Fault::Rejection, Fault::Silence, Fault::Recent, Fault::Crashes, Fault::Unmeasured]
                .map(Self::Fault),
        )
    }

    pub fn name(self) -> String {
        if let Self::Metric(metric, _) = self { metric.name.clone() } else { Metric::FAULTS.to_owned() }
    }

    pub fn fault(self) -> Option<Fault> {
        if let Self::Fault(fault) = self { Some(fault) } else { None }
    }

    /// What a boat measured before a stage, and in a span since. Only a group shows the other faults.
    pub fn change(self, boat: &Measurements, stage: Tag, span: Range<i64>) -> Option<Change> {
        Some(match self {
            Self::Metric(_, tag) => Change { before: boat.before(tag, stage)?, now: boat.mean(tag, span)? },
            Self::Fault(Fault::Recent) => Change::count(boat.faults(span)),
            Self::Fault(Fault::Crashes) => Change::count(boat.since(stage)?.crashes.into()),
            Self::Fault(Fault::Unmeasured) => {
                let span = boat.last(UNMEASURED_S.div_ceil(boat.slot_s() as u32).max(WINDOW_SLOTS[0]));
                Change::count(
                    (boat.loaded_at() <= span.start && boat.has_stopped_measuring(stage, span)).into(),
                )
            }
            Self::Fault(Fault::Rejection | Fault::Silence) => Change::count(0.0),
        })
    }

    pub fn gain(self, change: Change) -> f64 {
        match self {
            Self::Metric(metric, _) => metric.gain(change.before, change.now),
            Self::Fault(Fault::Recent | Fault::Crashes) => -FIRST_FAULT * change.now.sqrt(),
            Self::Fault(Fault::Rejection | Fault::Silence | Fault::Unmeasured) => -GRAVE_FAULT * change.now,
        }
    }

    /// What is added to the drawn boat's gain, so that a trifling cost passes.
    pub fn grace(self) -> f64 {
        if let Self::Metric(..) = self { GRACE } else { 0.0 }
    }
}

impl<'a> Probe<'a> {
    /// A metric has a short window and a long one.
    pub fn all(plan: &'a Plan) -> impl Iterator<Item = Self> {
        Subject::metrics(plan).map(Self::short).chain(Subject::all(plan).map(Self::long))
    }

    pub fn short(subject: Subject<'a>) -> Self {
        Self { subject, slots: WINDOW_SLOTS[0] }
    }

    pub fn long(subject: Subject<'a>) -> Self {
        Self { subject, slots: WINDOW_SLOTS[1] }
    }

    pub fn is_long(self) -> bool {
        self.slots == WINDOW_SLOTS[1]
    }
}

impl Change {
    /// A number of faults.
    pub(crate) fn count(now: f64) -> Self {
        Self { before: 0.0, now }
    }
}
