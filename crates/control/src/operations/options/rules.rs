//! The options that `rollout` and `stage` share: whom a stage includes, and how it is judged.
//!
//! An order says only what it names. Shore has the version's other settings.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use driftnet_host::quantities::{duration, name, optional_duration, whole_seconds};
use driftnet_release::{
    Score, Selection,
    verdict::{Better, Metric},
};
use driftnet_shore::{Course, Named, Pick, Picks, Plan, Refusal, Watch, check_metric_count};
use serde::{Deserialize, Deserializer, de};
use utoipa::ToSchema;

use super::SelectionArgs;

#[derive(Args, Deserialize, ToSchema)]
pub struct Rules {
    /// How long the boats of each stage must run the version [default: its own soak, or else 5m]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    #[serde(default, deserialize_with = "optional_duration")]
    #[schema(value_type = Option<String>)]
    soak: Option<Duration>,
    /// The smallest fall in a boat's health score that matters [default: the version's own, or else 0.03]
    #[arg(long, value_name = "SCORE")]
    drop: Option<f64>,
    /// Also watch a metric that `health` prints, as in latency_ms:lower:20. Say whether higher or lower is better, and
    /// the smallest change for the worse that matters. NAME:off stops watching one
    #[arg(long, value_name = "NAME:BETTER:DROP", value_delimiter = ',', value_parser = metric)]
    #[serde(default, deserialize_with = "metrics")]
    #[schema(value_type = Vec<String>)]
    metric: Vec<MetricRule>,
    /// Let a boat whose own metrics have fallen try its previous version, even with no shore in reach
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true", hide_possible_values = true)]
    step_back: Option<bool>,
    /// Boats that must be among the canaries. NAME:off leaves a boat to the lot again
    #[arg(long, value_name = "NAMES", value_delimiter = ',', value_parser = name)]
    #[serde(default)]
    pin: Vec<String>,
    /// Boats that get the version only at 100%. NAME:off leaves a boat to the lot again
    #[arg(long, value_name = "NAMES", value_delimiter = ',', value_parser = name)]
    #[serde(default)]
    exclude: Vec<String>,
}

#[derive(Clone, Debug, PartialEq)]
enum MetricRule {
    Watch(Metric),
    Off(String),
}

impl MetricRule {
    fn name(&self) -> &str {
        let (Self::Watch(Metric { name, .. }) | Self::Off(name)) = self;
        name
    }
}

fn metric(text: &str) -> Result<MetricRule> {
    if let Some((name, _)) = text.split_once(':').filter(|(_, rest)| rest.trim().eq_ignore_ascii_case("off"))
    {
        return Ok(MetricRule::Off(name.trim().to_owned()));
    }
    let [name, better, drop] = text.split(':').map(str::trim).collect::<Vec<_>>()[..] else {
        bail!("give a name, `higher` or `lower` for what is better, and a drop, as in latency_ms:lower:20");
    };
    let better = match better.to_lowercase().as_str() {
        "higher" => Better::Higher,
        "lower" => Better::Lower,
        _ => bail!("say whether `higher` or `lower` is better, not {better:?}"),
    };
    let drop = drop.parse().ok().context("the drop is a plain number, in the unit that `health` prints")?;
    let metric = Metric { name: name.to_owned(), better, drop };
    metric.check().map_err(anyhow::Error::msg)?;
    Ok(MetricRule::Watch(metric))
}

fn metrics<'de, D: Deserializer<'de>>(json: D) -> Result<Vec<MetricRule>, D::Error> {
    Vec::<String>::deserialize(json)?.iter().map(|text| metric(text).map_err(de::Error::custom)).collect()
}

impl Rules {
    /// The order that names these rules, these labels and this course.
    pub fn parse(self, labels: SelectionArgs, course: Course) -> Result<Plan> {
        check_metric_count(self.metric.len())?;
        let (mut drop, mut metrics) = (self.drop, Vec::new());
        for (at, rule) in self.metric.iter().enumerate() {
            let name = rule.name();
            ensure!(self.metric[..at].iter().all(|it| it.name() != name), "{name} is given twice");
            match rule {
                MetricRule::Off(_) if name == Metric::SCORE => bail!("the score is always watched"),
                MetricRule::Watch(score) if name == Metric::SCORE => {
                    ensure!(
                        score.better == Better::Higher,
                        "a higher score is always better; give that metric another name"
                    );
                    ensure!(drop.replace(score.drop).is_none(), "the score's drop is given twice");
                }
                MetricRule::Watch(metric) => metrics.push((name.to_owned(), Some(metric.clone()))),
                MetricRule::Off(_) => metrics.push((name.to_owned(), None)),
            }
        }
        ensure!(
            drop.is_none_or(|drop| (0.001..=1.0).contains(&drop)),
            "the score's drop must be from 0.001 to 1; three points in a hundred are 0.03"
        );
        let named = Named {
            watch: None,
            soak_s: self.soak.map(|soak| whole_seconds(soak, "--soak")).transpose()?,
            drop: drop.map(Score::new),
            metrics,
            step_back: self.step_back,
            boats: self.picks()?,
            labels: Some(Selection::from(labels)).filter(|it| !it.is_everyone()),
            course,
        };
        let plan = named.applied_to(Watch::default(), Picks::default());
        Ok(Plan { named: Some(Box::new(named)), ..plan })
    }

    fn picks(&self) -> Result<BTreeMap<String, Pick>> {
        let freed = self.pin.iter().chain(&self.exclude).filter_map(|text| text.strip_suffix(":off"));
        let mut picks: BTreeMap<_, _> = freed.map(|name| (name.to_owned(), Pick::ByLot)).collect();
        for (names, pick) in [(&self.pin, Pick::Pinned), (&self.exclude, Pick::Excluded)] {
            for name in names.iter().filter(|text| !text.ends_with(":off")) {
                let was_pinned = picks.insert(name.clone(), pick) == Some(Pick::Pinned);
                ensure!(!was_pinned || pick == Pick::Pinned, Refusal::PinnedAndExcluded(name.clone()));
            }
        }
        Ok(picks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_changes_only_the_rules_that_it_names() {
        #[derive(clap::Parser)]
        struct Order {
            #[command(flatten)]
            rules: Rules,
            #[command(flatten)]
            labels: SelectionArgs,
        }
        let after = |before: &Watch, options: &str| {
            let order: Order = clap::Parser::parse_from(format!("stage {options}").split_whitespace());
            let named = order.rules.parse(order.labels, Course::default())?.named.unwrap();
            anyhow::Ok(named.applied_to(before.clone(), Picks::default()).watch)
        };
        let first = "--soak 1h --drop 0.15 --step-back --metric fps:higher:2,lag:lower:9";
        let first = after(&Watch::default(), first).unwrap();
        assert!(first.step_back && first.metrics.len() == 2);
        assert_eq!(after(&first, "").unwrap(), first);
        assert_eq!(after(&first, "--soak 1m").unwrap(), Watch { soak_s: 60, ..first.clone() });
        let fps = Metric { name: "fps".into(), better: Better::Higher, drop: 5.0 };
        assert_eq!(
            after(&first, "--step-back=false --metric lag:off,fps:higher:5").unwrap(),
            Watch { metrics: vec![fps], step_back: false, ..first.clone() }
        );
        assert!(after(&first, "--metric score:off").is_err());
    }

    #[test]
    fn a_metric_has_a_name_a_direction_and_a_drop() {
        let latency = Metric { name: "latency_ms".into(), better: Better::Lower, drop: 20.0 };
        assert_eq!(metric(" latency_ms : Lower : 20").unwrap(), MetricRule::Watch(latency));
        for wrong in
            ["latency", "latency:20", "latency:up:20", "latency:lower:20ms", "a:lower:0", "a b:lower:1"]
        {
            assert!(metric(wrong).is_err(), "{wrong}");
        }
    }
}
