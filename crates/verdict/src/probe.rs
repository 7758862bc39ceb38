//! The things by which boats are compared: each metric and the faults, each over a short and a long window.

use std::ops::Range;

use crate::{
    Change, Measurements, Metric, Plan,
    constants::{GRACE, GRAVE_FAULTS, WINDOW_SLOTS},
    measurements::Tag,
};

#[derive(Clone, Copy, Debug)]
pub struct Probe<'a> {
    pub subject: Subject<'a>,
    /// The length of the window.
    pub slots: u32,
}

#[derive(Clone, Copy, Debug)]
pub enum Subject<'a> {
    Metric(&'a Metric, Tag),
    Faults,
    /// Crashes since the stage was heard, which finds those that are too rare for any window.
    Crashes,
}

impl<'a> Subject<'a> {
    pub fn all(plan: &'a Plan) -> impl Iterator<Item = Self> {
        let metrics = plan.metrics.iter().map(|metric| Self::Metric(metric, Tag::of_metric(&metric.name)));
        metrics.chain([Self::Faults, Self::Crashes])
    }

    /// Tells subjects apart, and puts them in an order.
    pub fn rank(self) -> (u8, &'a str) {
        match self {
            Self::Metric(metric, _) => (0, &metric.name),
            Self::Faults => (1, ""),
            Self::Crashes => (2, ""),
        }
    }

    pub fn name(self) -> String {
        if let Self::Metric(metric, _) = self { metric.name.clone() } else { Metric::FAULTS.to_owned() }
    }

    /// What a boat measured before a stage, and in a span since.
    pub fn change(self, boat: &Measurements, stage: Tag, span: Range<i64>) -> Option<Change> {
        Some(match self {
            Self::Metric(_, tag) => Change { before: boat.before(tag, stage)?, now: boat.mean(tag, span)? },
            Self::Faults => Change { before: 0.0, now: boat.faults(span) },
            Self::Crashes => Change { before: 0.0, now: boat.crashes_since(stage)? },
        })
    }

    /// What stands for a boat that rejects the release, or that its neighbours have lost.
    pub fn grave(self) -> Option<Change> {
        matches!(self, Self::Faults).then_some(Change { before: 0.0, now: GRAVE_FAULTS })
    }

    pub fn gain(self, change: Change) -> f64 {
        match self {
            Self::Metric(metric, _) => metric.gain(change.before, change.now),
            Self::Faults | Self::Crashes => -change.now,
        }
    }

    /// What is added to the drawn boat's gain, so that a trifling cost passes.
    pub fn grace(self) -> f64 {
        if let Self::Metric(..) = self { GRACE } else { 0.0 }
    }
}

impl<'a> Probe<'a> {
    pub fn all(plan: &'a Plan) -> impl Iterator<Item = Self> {
        Subject::all(plan).flat_map(|subject| {
            let windows = if let Subject::Crashes = subject { &WINDOW_SLOTS[1..] } else { &WINDOW_SLOTS[..] };
            windows.iter().map(move |&slots| Self { subject, slots })
        })
    }
}
