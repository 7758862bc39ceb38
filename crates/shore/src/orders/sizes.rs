//! The longest that each list in an order may be, so that no caller can keep shore's protocol loop busy.
//!
//! A driver checks these as it decodes an order. Stored plans are of the same types, and are read whatever their size.

use driftnet_release::{BoatId, Selection};

use super::{Addressees, Course, Named, Order, Picks, Plan, Refusal, Staging, Watch};

/// An order may switch some metrics off as it names others, so this is more than a stage can watch.
const MOST_METRICS: usize = 16;
const MOST_STAGES: usize = 1000;
const MOST_BOATS: usize = BoatId::LAST_BOAT.0 as usize;
/// As many as a fleet can have.
const MOST_LABELS: usize = 64;

impl Order {
    pub fn check_size(&self) -> Result<(), Refusal> {
        match self {
            Self::Stage(Staging { version: _, percent: _, watch, picks, named }) => {
                check_settings(watch, picks, named.as_deref())
            }
            Self::Begin(_, Plan { stages, watch, gate: _, picks, hold_back: _, named }) => {
                at_most(MOST_STAGES, "stages", stages.len())?;
                check_settings(watch, picks, named.as_deref())
            }
            Self::Approve(_, order) => order.check_size(),
            Self::Retry(_, boats) | Self::Waive(_, boats) => at_most(MOST_BOATS, "boats", boats.len()),
            Self::Hold { boats: Addressees { names, labels }, .. }
            | Self::Logs(Addressees { names, labels }) => {
                at_most(MOST_BOATS, "boats", names.len())?;
                check_labels(labels)
            }
            Self::Pause(_)
            | Self::Resume(_)
            | Self::Promote(_)
            | Self::PromoteAsShown(_)
            | Self::Abort(_)
            | Self::Air { .. }
            | Self::MakeToken { .. }
            | Self::RevokeToken(_)
            | Self::ConfirmTokens
            | Self::Vouch
            | Self::ResolveClone(_)
            | Self::RequireTwoPeople(_) => Ok(()),
        }
    }
}

/// Call before anything compares the metrics with one another.
pub fn check_metric_count(count: usize) -> Result<(), Refusal> {
    at_most(MOST_METRICS, "metrics", count)
}

fn check_settings(watch: &Watch, picks: &Picks, named: Option<&Named>) -> Result<(), Refusal> {
    let Picks { pin, exclude, labels } = picks;
    check_metric_count(watch.metrics.len())?;
    at_most(MOST_BOATS, "boats", pin.len() + exclude.len())?;
    check_labels(labels)?;
    let Some(Named { watch, soak_s: _, drop: _, metrics, step_back: _, boats, labels, course }) = named
    else {
        return Ok(());
    };
    let Course { stages, gate: _, held_share: _, held_for_s: _ } = course;
    check_metric_count(metrics.len().max(watch.as_ref().map_or(0, |it| it.metrics.len())))?;
    at_most(MOST_BOATS, "boats", boats.len())?;
    at_most(MOST_STAGES, "stages", stages.as_ref().map_or(0, Vec::len))?;
    labels.iter().try_for_each(check_labels)
}

fn check_labels(labels: &Selection) -> Result<(), Refusal> {
    at_most(MOST_LABELS, "labels", labels.only.len().max(labels.never.len()))
}

fn at_most(most: usize, what: &'static str, count: usize) -> Result<(), Refusal> {
    if count <= most { Ok(()) } else { Err(Refusal::LongList { most, what }) }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use driftnet_release::{Version, verdict::Metric};

    use super::*;

    #[test]
    fn each_list_may_be_as_long_as_its_limit_and_no_longer() {
        fn names(count: usize) -> Vec<String> {
            (0..count).map(|at| format!("n{at}")).collect()
        }
        fn labels(count: usize) -> Selection {
            Selection {
                never: names(count).iter().map(|it| it.parse().unwrap()).collect(),
                ..Selection::default()
            }
        }
        fn watch(count: usize) -> Watch {
            Watch { metrics: vec![Metric::score(0.1); count], ..Watch::default() }
        }
        fn begin(plan: Plan) -> Order {
            Order::Begin(Version(2), plan)
        }
        fn naming(named: Named) -> Order {
            let staging = Plan { named: Some(named.into()), ..Plan::default() }.staging(Version(2), 5.0);
            Order::Approve(String::new(), Order::Stage(staging).into())
        }
        type WithList = fn(usize) -> Order;
        let orders: [(usize, WithList); _] = [
            (MOST_STAGES, |count| begin(Plan { stages: vec![1.0; count], ..Plan::default() })),
            (MOST_METRICS, |count| begin(Plan { watch: watch(count), ..Plan::default() })),
            (MOST_BOATS, |count| {
                begin(Plan { picks: Picks { pin: names(count), ..Picks::default() }, ..Plan::default() })
            }),
            (MOST_METRICS, |count| {
                naming(Named { metrics: vec![Default::default(); count], ..Named::default() })
            }),
            (MOST_METRICS, |count| naming(Named { watch: Some(watch(count)), ..Named::default() })),
            (MOST_LABELS, |count| naming(Named { labels: Some(labels(count)), ..Named::default() })),
            (MOST_STAGES, |count| {
                naming(Named {
                    course: Course { stages: Some(vec![1.0; count]), ..Course::default() },
                    ..Named::default()
                })
            }),
            (MOST_BOATS, |count| Order::Waive(Version(2), names(count))),
            (MOST_BOATS, |count| Order::Logs(Addressees { names: names(count), ..Addressees::default() })),
            (MOST_LABELS, |count| Order::Hold {
                boats: Addressees { names: Vec::new(), labels: labels(count) },
                length: Duration::ZERO,
                on_every_track: true,
            }),
        ];
        for (at, (most, order)) in orders.into_iter().enumerate() {
            assert!(order(most).check_size().is_ok() && order(most + 1).check_size().is_err(), "order {at}");
        }
    }
}
