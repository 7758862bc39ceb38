//! Gathers values that are already known into Prometheus metrics.
//!
//! The series of every track but the default one have a `track` label. So a fleet with one track has no such label, and
//! an alerting rule that was written for it covers any track that is added.

use std::fmt::{self, Display};

use driftnet_release::TrackName;
use prometheus_client::{
    encoding::{EncodeMetric, MetricEncoder, NoLabelSet, text},
    metrics::MetricType,
    registry::Registry,
};

/// The registry ends each help text with a full stop, and each counter's name with `_total`.
#[derive(Default)]
pub struct Metrics {
    track: TrackName,
    all: Vec<Metric>,
}

#[derive(Debug)]
struct Metric {
    name: &'static str,
    help: &'static str,
    kind: MetricType,
    series: Vec<(Vec<Label>, Value)>,
}

type Label = (&'static str, String);

#[derive(Clone, Copy, Debug)]
pub enum Value {
    Whole(u64),
    Real(f64),
    Count(u64),
}

impl From<u64> for Value {
    fn from(value: u64) -> Self {
        Self::Whole(value)
    }
}

impl From<f64> for Value {
    fn from(value: f64) -> Self {
        Self::Real(value)
    }
}

impl Metrics {
    /// The series that follow are of this track.
    pub fn on_track(&mut self, track: TrackName) -> &mut Self {
        self.track = track;
        self
    }

    pub fn gauge(&mut self, name: &'static str, help: &'static str, value: impl Into<u64>) {
        self.add(name, help, MetricType::Gauge, [(None, Value::Whole(value.into()))]);
    }

    pub fn counter(&mut self, name: &'static str, help: &'static str, value: u64) {
        self.add(name, help, MetricType::Counter, [(None, Value::Count(value))]);
    }

    /// One gauge for each value of `label`.
    pub fn gauges<K: Display, N: Into<Value>>(
        &mut self,
        name: &'static str,
        help: &'static str,
        label: &'static str,
        series: impl IntoIterator<Item = (K, N)>,
    ) {
        let series = series.into_iter().map(|(key, value)| (Some((label, key.to_string())), value.into()));
        self.add(name, help, MetricType::Gauge, series);
    }

    /// One counter for each value of `label`.
    pub fn counters<K: Display>(
        &mut self,
        name: &'static str,
        help: &'static str,
        label: &'static str,
        series: impl IntoIterator<Item = (K, u64)>,
    ) {
        let series =
            series.into_iter().map(|(key, value)| (Some((label, key.to_string())), Value::Count(value)));
        self.add(name, help, MetricType::Counter, series);
    }

    fn add(
        &mut self,
        name: &'static str,
        help: &'static str,
        kind: MetricType,
        series: impl IntoIterator<Item = (Option<Label>, Value)>,
    ) {
        let at = self.all.iter().position(|metric| metric.name == name).unwrap_or_else(|| {
            self.all.push(Metric { name, help, kind, series: Vec::new() });
            self.all.len() - 1
        });
        let track = (!self.track.is_default()).then(|| ("track", self.track.to_string()));
        let labelled =
            |(label, value): (Option<Label>, _)| (track.iter().cloned().chain(label).collect(), value);
        self.all[at].series.extend(series.into_iter().map(labelled));
    }

    pub fn into_page(self) -> String {
        let (mut registry, mut page) = (Registry::with_prefix("driftnet"), String::new());
        self.all.into_iter().for_each(|metric| registry.register(metric.name, metric.help, metric));
        text::encode(&mut page, &registry).expect("writing to a string cannot fail");
        page
    }
}

impl EncodeMetric for Metric {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.series.iter().try_for_each(|(labels, value)| match labels.is_empty() {
            true => value.encode(&mut encoder),
            false => value.encode(&mut encoder.encode_family(labels)?),
        })
    }

    fn metric_type(&self) -> MetricType {
        self.kind
    }
}

impl Value {
    fn encode(self, encoder: &mut MetricEncoder) -> fmt::Result {
        match self {
            Self::Whole(value) => encoder.encode_gauge(&value),
            Self::Real(value) => encoder.encode_gauge(&value),
            Self::Count(value) => encoder.encode_counter::<NoLabelSet, _, u64>(&value, None),
        }
    }
}
