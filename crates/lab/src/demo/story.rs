//! The demo in words: what the operator does, the fleet's milestones, and the closing summary.

use std::collections::BTreeSet;

use console::style;
use driftnet_shore::{AuditAction, Verdict};

use crate::{
    director::Knowledge,
    history::Happening,
    report::{Report, shown},
    rig::View,
    scenario::{SHORE, Scenario},
};

#[derive(Default)]
pub struct Story {
    lines_read: usize,
    told: BTreeSet<String>,
    gave_address: bool,
}

impl Story {
    /// What there is to tell since the last call.
    pub fn news(&mut self, scenario: &Scenario, view: &View) -> Vec<String> {
        let mut news = if self.lines_read == 0 { opening(scenario) } else { Vec::new() };
        if !self.gave_address
            && let Some(address) = view.dashboard()
        {
            news.push(format!(
                "Shore's dashboard, for as long as this runs:\n{}\n",
                style(address).underlined()
            ));
            self.gave_address = true;
        }
        let history = view.director.history();
        let actions = history[self.lines_read..].iter().filter_map(|line| action(&line.event));
        let actions = actions.map(|action| style(action).bold().to_string());
        self.lines_read = history.len();
        let reached = milestones(view.director.knowledge()).into_iter();
        let time = style(format!("{:4.0} s", view.director.since_zero(view.now).abs())).dim();
        let happened = actions.chain(reached.filter(|milestone| self.told.insert(milestone.clone())));
        news.extend(happened.map(|text| format!("{time}  {text}")));
        news
    }
}

fn opening(scenario: &Scenario) -> Vec<String> {
    let (boats, rate, loss) = (scenario.chart.boats().len(), scenario.radio.rate, scenario.radio.loss.0);
    vec![
        format!("{boats} boats and a shore station, each a real `driftnet` process, share a"),
        format!(
            "{rate} radio that loses {:.0}% of its frames. Most are out of shore's range.\n",
            loss * 100.0
        ),
    ]
}

fn action(event: &Happening) -> Option<String> {
    Some(match event {
        Happening::Publish { version, delta, .. } => {
            format!("Shore publishes version {version}, a {delta} delta")
        }
        Happening::Rollout { version, .. } => format!("The operator leaves version {version} to shore"),
        Happening::Audit { version, action: AuditAction::Judged { finding, .. } } => {
            let verdict = match finding.verdict {
                Verdict::Healthy => "healthy",
                Verdict::Sick => "sick",
                Verdict::NotEnoughEvidence(_) => return None,
            };
            format!("Version {version} is {verdict}: {}", finding.reason)
        }
        Happening::Stage { version, percent, includes, .. } => {
            format!("Shore approves version {version} for {percent}% of the fleet: {} boats", includes.len())
        }
        Happening::Rollback { version, .. } => format!("Shore rolls back version {version}"),
        _ => return None,
    })
}

/// Those that are true just now.
fn milestones(knowledge: &Knowledge) -> Vec<String> {
    let (boats, mut reached) = (&knowledge.stations[SHORE + 1..], Vec::new());
    for (&version, release) in &knowledge.releases {
        if boats.iter().all(|boat| boat.holds.contains(&version)) {
            reached.push(format!("Every boat holds version {version}, verified"));
        }
        if let Some((_, included)) = release.stages.last()
            && included.iter().all(|&boat| knowledge.stations[boat].running == Some(version))
        {
            reached.push(format!("The {} approved boats run version {version}", included.len()));
        }
        if boats.iter().all(|boat| boat.rollbacks.contains(&version) && boat.running != Some(version)) {
            reached.push(format!("Every boat has heard, and none runs version {version}"));
        }
    }
    reached
}

pub fn summary(report: &Report) -> String {
    let Report { boats, hops, .. } = report;
    let mut lines = vec![format!("{boats} boats, up to {hops} hops from shore, {:.0} s:", report.seconds)];
    for release in &report.releases {
        let (version, delivered, ever_ran) = (release.version, release.delivered, release.ever_ran);
        let last = release.last_s.map(|last| format!(" in {last:.1} s")).unwrap_or_default();
        lines.push(format!("  Version {version} reached {delivered} boats{last}, and {ever_ran} ran it."));
    }
    for rollback in &report.rollbacks {
        let (heard, revert) = (shown(rollback.last_heard_s), shown(rollback.slowest_revert_s));
        lines.push(format!(
            "  The last boat heard the rollback after {heard}; the slowest revert took {revert}."
        ));
    }
    lines.extend(
        report.running.iter().map(|(version, boats)| format!("  {boats} boats now run version {version}.")),
    );
    if let Some(rig) = &report.rig {
        lines.push(format!("  A typical daemon: {}.", rig.median));
        lines.extend(
            rig.lag.complaint().map(|_| "  This machine was busy, which may have slowed the radio.".into()),
        );
    }
    let faults = report.violations.iter().map(ToString::to_string).chain(report.unmet.iter().cloned());
    lines.extend(faults.map(|fault| style(fault).red().to_string()));
    if report.passed() {
        lines.push(
            style("The checker read the whole history, and found no promise broken.").green().to_string(),
        );
    }
    lines.join("\n")
}
