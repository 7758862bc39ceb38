//! Shore's findings and actions in words, the same on the command line and on the dashboard.

use std::fmt::Display;

use driftnet_node::Stop;
use driftnet_release::{State, Waiting};
use driftnet_shore::{Alert, AuditAction, Author, BoatView, Doubt, Ending, Entry, Finding, Group, Verdict};
use humantime::format_duration;

pub fn entry(Entry { action: done, who, .. }: &Entry) -> String {
    action(done) + &who.as_ref().map(|who| format!(" ({who})")).unwrap_or_default()
}

pub fn action(action: &AuditAction) -> String {
    let author = |by: &Author| match by {
        Author::Operator => "the operator",
        Author::Shore => "shore",
        Author::Elsewhere => "a station that shore cannot name (a boat passed it on)",
        Author::Unknown => "shore or the operator, just before a restart",
    };
    match action {
        AuditAction::Began(plan) => {
            format!("rollout begun: {}; soak {}", stages(&plan.stages), format_duration(plan.watch.soak()))
        }
        AuditAction::Restored => "shore restored or replaced, and later entries may be lost".into(),
        AuditAction::Rejoined => {
            "entries have come from a run of shore that this one knew nothing of, so any rollout is paused"
                .into()
        }
        AuditAction::CaughtUp => "records compared with a boat, for the first time since the restore".into(),
        AuditAction::CannotSign(why) => format!("the next stage cannot be signed: {why}"),
        AuditAction::WithoutFallback(boats) => format!(
            "boats with no fallback: {} stopped, and {} that may still run a forbidden model",
            boats.stopped.len(),
            boats.stop_failed.len()
        ),
        AuditAction::Paused => "rollout paused".into(),
        AuditAction::Resumed => "rollout resumed".into(),
        AuditAction::Judged { percent, finding } => {
            format!("at {percent}%, {}. {}", verdict(finding), grounds(finding))
        }
        AuditAction::PastVerdict(past) => format!("at {}%, {}. {}", past.percent, past.verdict, past.grounds),
        AuditAction::Unreadable { why, .. } => {
            format!("an entry that this program cannot read ({why}); `--json` shows it as it is stored")
        }
        AuditAction::Staged { percent, by } => format!("staged to {percent}% by {}", author(by)),
        AuditAction::RolledBack { by } => format!("rolled back by {}", author(by)),
        AuditAction::Withdrawn { by } => format!("withdrawn by a rotation from {}", author(by)),
        AuditAction::Ended(Ending::Complete) => "rollout complete".into(),
        AuditAction::Ended(Ending::RolledBack) => "rollout ended by the rollback".into(),
        AuditAction::Ended(Ending::Superseded) => "rollout ended by a newer version".into(),
        AuditAction::Ended(Ending::SecondShore) => "rollout ended here, since another shore leads".into(),
        AuditAction::Ended(Ending::Twins) => "rollout ended, since two releases have this number".into(),
        AuditAction::Retried { boats, by } => {
            format!("{boats} of the boats told to try again by {}", author(by))
        }
        AuditAction::Published { by } => format!("published by {}", author(by)),
        AuditAction::Amended { number, by } => {
            format!("amendment {number} to the keys or boats, from {}", author(by))
        }
        AuditAction::Delivered { timing, .. } => {
            format!("delivered in {}", span(timing.total_s().ceil() as u64))
        }
        AuditAction::Alerted(begun) => alert(begun),
        AuditAction::Cleared(ended) => format!("alert over: {}", trouble(ended)),
        AuditAction::Heading(heading) => {
            format!(
                "volume {} of this log begins, and the oldest kept is {}",
                heading.volume, heading.oldest_kept
            )
        }
    }
}

pub fn alert(alert: &Alert) -> String {
    let remedy = match alert {
        Alert::Recalled(_) => "The audit log says why. Staging a newer version ends this alert",
        Alert::StageVoided(_) => "Stage it again, or roll it back",
        Alert::BytesLost(_) => {
            "Import its bundle and those of its bases, or roll it back and publish its model again"
        }
        Alert::OlderInDoubt(_) => "The audit log has the verdict. Roll it back, or move its boats on",
        Alert::NoRolloutKey => "Copy the newest rollout key into shore's identity folder, and restart it",
        Alert::CannotSave => "See to the disk of its data folder",
        Alert::Stuck(_) => "The audit log says why. Resume it, or begin it again with other picks",
        Alert::HearsNoBoat => "See to shore's radio. If that works, find out whether the boats still run",
        Alert::UnrecordedRollback(_) => {
            "If one of yours gave it, roll it back here too. If not, rotate the rollout key"
        }
        Alert::Twins(_) => "Roll it back, and publish the right one under a higher number",
        Alert::SecondShore { .. } => "Stop one of them. If the other is not yours, rotate the rollout key",
        Alert::Cloned { .. } => "Enrol one under a name of its own, or revoke the boat",
    };
    format!("ALERT: {}. {remedy}", trouble(alert))
}

fn trouble(alert: &Alert) -> String {
    match alert {
        Alert::Recalled(version) => format!("version {version} was recalled"),
        Alert::StageVoided(version) => format!(
            "a rotation has voided a stage of version {version}, so boats that lack it will not get it"
        ),
        Alert::BytesLost(version) => format!("shore lacks some of version {version}, and no boat runs it"),
        Alert::OlderInDoubt(version) => format!("version {version}, which boats still run, may be sick"),
        Alert::NoRolloutKey => "shore lacks the rollout key, so it can neither stage nor recall".into(),
        Alert::CannotSave => "shore cannot save in its data folder".into(),
        Alert::Stuck(version) => {
            format!("shore has paused the rollout of version {version}, since it cannot go on")
        }
        Alert::HearsNoBoat => "shore has heard no boat for 15 minutes, so it can judge no version".into(),
        Alert::UnrecordedRollback(version) => {
            format!("boats are told that version {version} is rolled back, and shore has no such order")
        }
        Alert::Twins(version) => format!("two releases are numbered {version}"),
        Alert::SecondShore { standing_by: false } => "a second shore is running".into(),
        Alert::SecondShore { standing_by: true } => {
            "a second shore is running, and this one leaves the reports, the verdict and the rollout to it"
                .into()
        }
        Alert::Cloned { name, .. } => format!("two boats are running as {name}"),
    }
}

pub fn verdict(finding: &Finding) -> String {
    let doubt = match finding.verdict {
        Verdict::Healthy => return "healthy".into(),
        Verdict::Sick => return "sick".into(),
        Verdict::NotEnoughEvidence(Doubt::Soaking) => "the soak is not covered yet",
        Verdict::NotEnoughEvidence(Doubt::Suspect) => "more staged boats are unhealthy than others",
        Verdict::NotEnoughEvidence(Doubt::Inconclusive) => "a few staged boats stay unhealthy or silent",
        Verdict::NotEnoughEvidence(Doubt::Absent) => "boats have stopped reporting since their soak",
        Verdict::NotEnoughEvidence(Doubt::Lower) => "the staged boats score less than the others",
        Verdict::NotEnoughEvidence(Doubt::Weather) => "scores have fallen on every version",
        Verdict::NotEnoughEvidence(Doubt::Confirming) => "it looks sick, and goes back if it stays so",
        Verdict::NotEnoughEvidence(Doubt::FleetWideDrop) => {
            "scores have fallen, and no boat is left to compare with"
        }
    };
    if finding.alert {
        return format!("ALERT: {doubt}; you must decide");
    }
    format!("not enough evidence ({doubt})")
}

pub fn grounds(Finding { p_value, evidence, .. }: &Finding) -> String {
    let causes = [
        (evidence.refused, "failed to load"),
        (evidence.restarting, "keep restarting"),
        (evidence.silent, "silent"),
    ];
    let causes =
        causes.iter().filter(|(boats, _)| *boats > 0).map(|(boats, cause)| format!(", {boats} {cause}"));
    let staged = group(evidence.staged) + &causes.collect::<String>();
    let p = if *p_value < 0.001 { format!("{p_value:.0e}") } else { format!("{p_value:.3}") };
    let others = (evidence.others.boats > 0).then(|| format!("{}; p = {p}", group(evidence.others)));
    format!(
        "Staged: {staged}. Others: {}. Soaked or unhealthy: {} of {}.",
        others.as_deref().unwrap_or("none to compare with"),
        evidence.soaked,
        evidence.newcomers
    )
}

fn group(Group { boats, unhealthy, score, baseline }: Group) -> String {
    let now = score.map(|score| format!(", score {score}"));
    let before = score.and(baseline).map(|baseline| format!(" (was {baseline})"));
    format!("{unhealthy} of {boats} unhealthy{}{}", now.unwrap_or_default(), before.unwrap_or_default())
}

pub fn state(boat: &BoatView) -> String {
    let report = match (boat.no_fallback, &boat.report) {
        (Some(Waiting::Stopped), _) => return unconfirmed(Some(Stop::Confirmed)).into(),
        (Some(_), _) => return unconfirmed(Some(Stop::Failed)).into(),
        (None, None) => return "not heard from".into(),
        (None, Some(report)) => report,
    };
    let State { running, newest, waiting, .. } = report.state;
    let next = match waiting {
        None => String::new(),
        Some(Waiting::Downloading) => format!(", downloading {newest}"),
        Some(Waiting::NoStage) => format!(", waiting for a stage of {newest}"),
        Some(Waiting::Installing) => format!(", installing {newest}"),
        Some(Waiting::Held) => format!(", holding off {newest}"),
        Some(Waiting::LoadFailed) => format!(", could not load {newest}"),
        Some(Waiting::Repairing) => format!(", repairing {newest}"),
        Some(Waiting::Stopped) => return unconfirmed(Some(Stop::Confirmed)).into(),
        Some(Waiting::StopFailed) => return unconfirmed(Some(Stop::Failed)).into(),
    };
    let health = if report.health.fell_at_s.is_some() { ", unhealthy" } else { "" };
    let runs = running.map_or(unconfirmed(None).into(), |version| format!("runs {version}"));
    format!("{runs}{next}{health}")
}

/// For a boat whose detector has confirmed no version.
pub fn unconfirmed(stop: Option<Stop>) -> &'static str {
    match stop {
        None => "what it runs is not known",
        Some(Stop::Confirmed) => "stopped after a rollback or corruption, and no fallback has loaded yet",
        Some(Stop::Repeated) => {
            "ALERT: stopped again and again, since `current` is stuck on a forbidden model"
        }
        Some(Stop::Failed) => {
            "ALERT: it may still run a rolled-back version or a corrupt one, since `stop` failed or did not last"
        }
    }
}

pub fn stages(percents: &[f64]) -> String {
    percents.iter().map(|percent| format!("{percent}%")).collect::<Vec<_>>().join(", ")
}

/// As exact as a forecast deserves, and as the dashboard writes it. Half a minute is a large error in a short one.
pub fn span(seconds: u64) -> String {
    match seconds {
        ..300 => format!("{seconds} s"),
        300..5400 => format!("{} min", (seconds + 30) / 60),
        _ => format!("{:.1} h", seconds as f64 / 3600.0),
    }
}

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}
