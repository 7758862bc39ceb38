//! Each finding as one sentence, with figures that an operator can check against the chart.

use std::fmt::{self, Display, Formatter};

use crate::{Alert, Change, Crowding, Evidence, Fault, MOST_METRICS, Reason, Rule};

impl Display for Evidence {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { rule, boats, out_of, .. } = self;
        let share = format!("{} of {out_of}", boats.len());
        let mut staged = self.describe(self.staged);
        if self.fell_otherwise > 0 {
            staged += &format!(", and {} more had other faults", self.fell_otherwise);
        }
        let others = self.others.map(|change| self.describe(change));
        match (rule, others) {
            (Rule::Lots { odds }, Some(others)) => {
                write!(f, "{share} boats drawn by lot {staged}, while their neighbours {others}")?;
                write!(f, " (odds of {} against chance)", Odds(*odds))
            }
            (Rule::HeldBack { odds }, Some(others)) => {
                write!(
                    f,
                    "boats on the release {staged}, while {share} that were held back by lot {others}"
                )?;
                write!(f, " (odds of {} against chance)", Odds(*odds))
            }
            (_, Some(others)) => write!(f, "{share} staged boats {staged}, while the other boats {others}"),
            (_, None) => write!(f, "{share} staged boats {staged}, with no other boat's word to compare"),
        }
    }
}

impl Evidence {
    fn describe(&self, Change { before, now }: Change) -> String {
        let count = now.round();
        match self.fault {
            None => format!("went from {} to {} in {}", Figure(before), Figure(now), self.metric),
            Some(Fault::Rejection | Fault::Silence | Fault::Unmeasured) if count == 0.0 => {
                "kept running".to_owned()
            }
            Some(Fault::Rejection) => "could not load the release, or stepped back from it".to_owned(),
            Some(Fault::Silence) => "went silent".to_owned(),
            Some(Fault::Unmeasured) => "could no longer start `health`".to_owned(),
            Some(Fault::Crashes) if count == 0.0 => "did not crash".to_owned(),
            Some(Fault::Crashes) if count == 1.0 => "crashed once each".to_owned(),
            Some(Fault::Crashes) => format!("crashed {count} times each"),
            Some(Fault::Recent) if count == 0.0 => "had no faults".to_owned(),
            Some(Fault::Recent) if count == 1.0 => "each had a failed health check or a crash".to_owned(),
            Some(Fault::Recent) => format!("each had {count} failed health checks or crashes"),
        }
    }
}

impl Display for Reason {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Soaking => {
                f.write_str("too few of the stage's boats have run the release for the whole soak")
            }
            Self::Pinned => f.write_str("a pinned boat has not run the release for the whole soak"),
            Self::Moment => f.write_str("staged boats are waiting for a safe moment to switch"),
            Self::Held => {
                f.write_str("too many of the stage's boats are on hold for the rest to show it healthy")
            }
            Self::Died(boats) => {
                write!(
                    f,
                    "{} of the staged boats fell silent while checking or loading the release",
                    boats.len()
                )
            }
            Self::Unheard => {
                f.write_str("too few of the boats that the verdict needs have been heard lately")
            }
            Self::Unmeasured(metric) => write!(f, "the boats that run the release report no {metric}"),
            Self::Doubt(evidence) => write!(f, "{evidence}, which is not yet enough for a recall"),
            Self::Inconclusive => {
                f.write_str("the boats have soaked, but their scores do not rule out a drop")
            }
        }
    }
}

impl Display for Alert {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let boats =
            |count: usize| if count == 1 { "1 boat has".to_owned() } else { format!("{count} boats have") };
        match self {
            Self::Stuck(reason) => write!(f, "the stage is overdue: {reason}"),
            Self::NoneCanSwitch => f.write_str(
                "the boats that have switched leave a doubt, and those that could settle it are waiting for a safe moment",
            ),
            Self::Fallen(fallen) => write!(
                f,
                "{} got worse on the release, and shore cannot tell whether the release is the cause",
                boats(fallen.len())
            ),
            Self::Strayed(strayed) => write!(
                f,
                "{} fallen silent since the stage, and nothing shows that the release had been loaded there",
                boats(strayed.len())
            ),
            Self::Unheard(unheard) => {
                write!(
                    f,
                    "{} not been heard, so the verdict does not cover that part of the fleet",
                    boats(unheard.len())
                )
            }
        }
    }
}

impl Display for Crowding {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::TooMany(names) => {
                write!(f, "a report has room for {MOST_METRICS} metrics, and would need {}", names.join(", "))
            }
            Self::Alike(one, other) => write!(f, "a report cannot tell the metrics {one} and {other} apart"),
        }
    }
}

/// Three decimals for a score, and fewer for a larger number.
struct Figure(f64);

impl Display for Figure {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let magnitude = if self.0 == 0.0 { -1.0 } else { self.0.abs().log10().floor() };
        write!(f, "{:.*}", (2.0 - magnitude).clamp(0.0, 9.0) as usize, self.0)
    }
}

struct Odds(f64);

impl Display for Odds {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.0 < 1e6 {
            write!(f, "{:.0} to 1", self.0.max(1.0))
        } else {
            f.write_str("over a million to 1")
        }
    }
}
