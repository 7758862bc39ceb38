//! Shore's findings and actions in words, the same on the command line and on the dashboard.

use std::{borrow::Borrow, fmt::Display};

use driftnet_node::{ReleaseStatus, Stop};
use driftnet_release::{Label, State, TrackName, Version, Waiting, escape_bidi};
use driftnet_shore::{Alert, AuditAction, Author, BoatView, Ending, Entry, Finding, forecast::Range};
use humantime::format_duration;

use super::{no_model, verdict::Judgement};

/// A list names this many boats, and counts the rest.
const NAMES_SHOWN: usize = 10;

pub const NO_ACTIVATE: &str = "unconfirmed, since it has no `activate` and controls no detector";
pub const ONLY_RELAYS: &str = "it only relays this track, since its labels leave it out";

/// What follows a version's number, unless it is of the default track.
pub fn of_track(track: TrackName) -> String {
    if track.is_default() { String::new() } else { format!(" of {track}") }
}

/// The text, behind the name of any track but the default one.
pub fn on_track(track: TrackName, text: &str) -> String {
    if track.is_default() { text.into() } else { format!("Track {track}: {text}") }
}

/// The action, followed by the name of whoever ordered it.
pub fn entry(entry: &Entry) -> String {
    let who = entry.who.as_ref().map(|who| format!(" ({})", escape_bidi(who)));
    deed(entry) + &who.unwrap_or_default()
}

/// All that the entry says, but for who ordered it.
pub fn deed(entry: &Entry) -> String {
    let replaces = entry.replaces.map(|version| format!("; that ends the rollout of version {version}"));
    let approved = entry.approved.as_ref().map(|digest| format!("; approved, for the digest {digest}"));
    super::held_back::with_action(entry) + &replaces.unwrap_or_default() + &approved.unwrap_or_default()
}

/// The version that an entry is about. Any other entry is stored with whichever version was then the newest.
pub fn version_of(entry: &Entry) -> Option<Version> {
    use {Alert::*, AuditAction::*};
    match &entry.action {
        Published { .. }
        | Delivered { .. }
        | Began(_)
        | Paused
        | Resumed
        | Ended(_)
        | Staged { .. }
        | TookIn(_)
        | CannotSign(_)
        | Retried { .. }
        | Waived { .. }
        | Judged { .. }
        | PastVerdict(_)
        | RolledBack { .. }
        | Withdrawn { .. } => Some(entry.version),
        Alerted(alert) | Cleared(alert) => match *alert {
            Recalled(it)
            | Twins(it)
            | StageVoided(it)
            | BytesLost(it)
            | OlderInDoubt(it)
            | Stuck(it)
            | PlanLost(it)
            | RollbackRefused { version: it, .. }
            | UnrecordedRollback(it)
            | CannotRecall(it) => Some(it),
            _ => None,
        },
        _ => None,
    }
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
        AuditAction::CaughtUp => {
            "shore counts as current, for the first time since the restore or loss".into()
        }
        AuditAction::CannotSign(why) => format!("the next stage cannot be signed: {why}"),
        AuditAction::WithoutFallback(boats) => format!(
            "boats with no fallback: {} stopped, and {} that may still run a forbidden model",
            boats.stopped.len(),
            boats.stop_failed.len()
        ),
        AuditAction::TokenMade { name, role, .. } => format!("{role} token {name} made"),
        AuditAction::TokenRevoked { name, .. } => format!("token {name} revoked"),
        AuditAction::TokensConfirmed { .. } => "the tokens from before the restore confirmed".into(),
        AuditAction::TwoPeople { is_required: true } => {
            "from now on, a second person must approve each version".into()
        }
        AuditAction::TwoPeople { is_required: false } => "versions need no approval any more".into(),
        AuditAction::Paused => "rollout paused".into(),
        AuditAction::Resumed => "rollout resumed".into(),
        AuditAction::Judged { percent, finding } => {
            let Judgement { summary, grounds, .. } = Judgement::of(finding);
            format!("at {percent}%, {summary}. {grounds}")
        }
        AuditAction::PastVerdict(past) => format!("at {}%, {}. {}", past.percent, past.verdict, past.grounds),
        AuditAction::Unreadable { why, .. } => {
            format!("an entry that this program cannot read ({why}); `--json` shows it as it is stored")
        }
        AuditAction::Staged { percent, by } => format!("staged to {percent}% by {}", author(by)),
        AuditAction::TookIn(boats) => {
            format!(
                "the stage of 100% takes in the boats that were excluded: {}",
                names(boats.iter().map(String::as_str))
            )
        }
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
        AuditAction::Waived { boats: waived, by } => {
            format!("`may_switch` waived on {} by {}", boats(waived.len()), author(by))
        }
        AuditAction::Held { whom, hold, .. } if hold.length_s == 0 => format!("ended the hold of {whom}"),
        AuditAction::Held { whom, hold, .. } => {
            format!("put {whom} on hold for {}", span(hold.length_s.into()))
        }
        AuditAction::OrderedAir(order) => super::air_order::entry(order),
        AuditAction::AskedForLogs { whom, .. } => format!("asked for the log of {whom}"),
        AuditAction::GotLogs { boats: senders, .. } => format!("got the log of {}", boats(senders.len())),
        AuditAction::Published { by } => format!("published by {}", author(by)),
        AuditAction::Amended { number, by } => {
            format!("amendment {number} to the keys or boats, from {}", author(by))
        }
        AuditAction::Declared { what, by } => format!("{what}, from {}", author(by)),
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
    format!("ALERT: {}. {}", trouble(alert), remedy(alert))
}

pub(super) fn remedy(alert: &Alert) -> &'static str {
    match alert {
        Alert::Recalled(_) => "The audit log says why. Staging a newer version ends this alert",
        Alert::StageVoided(_) => "Resume it if it is paused, stage it again, or roll it back",
        Alert::BytesLost(_) => {
            "Import its bundle and those of its bases, or roll it back and publish its model again"
        }
        Alert::OlderInDoubt(_) => "The audit log has the verdict. Roll it back, or move its boats on",
        Alert::NoRolloutKey => "Copy the newest rollout key into shore's identity folder, and restart it",
        Alert::SignerFails(_) => "See to the signer, which `driftnet doctor` tries. Shore goes on trying",
        Alert::CannotRecall(_) => {
            "Shore goes on trying. See to the rollout key, or give `driftnet rollback --key` another way to it"
        }
        Alert::RollbackRefused { .. } => {
            "Give the rollback again if it is still wanted. Staging or resuming that version, or a newer one, ends this alert"
        }
        Alert::TokensSuspended => {
            "At shore, revoke any in `driftnet token list` that you had revoked, and give `driftnet token confirm`"
        }
        Alert::CannotSave => "See to the disk of its data folder",
        Alert::Stuck(_) => "The audit log says why. Resume it, or begin it again with other picks",
        Alert::PlanLost(_) => {
            "Check its plan, and resume it. Each later stage then waits for `promote`, unless you give `rollout` another plan"
        }
        Alert::AirOrderLost => {
            "Give `driftnet deliveries` the order that you want. If the other is not yours, rotate the rollout key"
        }
        Alert::SlowRadio { .. } => "See to the radios, or put their true rate in the config",
        Alert::HearsNoBoat => "See to shore's radio. If that works, find out whether the boats still run",
        Alert::UnrecordedRollback(_) => {
            "If one of yours gave it, roll it back here too. If not, rotate the rollout key"
        }
        Alert::Twins(_) => "Roll it back, and publish the right one under a higher number",
        Alert::SecondShore { .. } => "Stop one of them. If the other is not yours, rotate the rollout key",
        Alert::Shore { .. } => {
            "See to that shore, its etcd member and its link. `driftnet status` there says more"
        }
        Alert::Cloned { .. } => {
            "Enrol one under a name of its own, and then give `driftnet resolve-clone` this name. If one is not yours, revoke the boat"
        }
        Alert::MaySwitchFails => "Mend it with a config release, or give `driftnet waive` for those boats",
        Alert::Split => "See “The fleet has split” in the runbook",
        Alert::UnknownBoats => {
            "Copy fleet/roster into shore's identity folder, import any fleet/amendments, and restart shore"
        }
    }
}

pub(super) fn trouble(alert: &Alert) -> String {
    match alert {
        Alert::Recalled(version) => format!("version {version} was recalled"),
        Alert::StageVoided(version) => format!(
            "a rotation has voided a stage of version {version}, so boats that lack it will not get it, and shore does not judge those that run it"
        ),
        Alert::BytesLost(version) => format!("shore lacks some of version {version}, and no boat runs it"),
        Alert::OlderInDoubt(version) => format!("version {version}, which boats still run, may be sick"),
        Alert::NoRolloutKey => "shore lacks the rollout key, so it can neither stage nor recall".into(),
        Alert::SignerFails(why) => format!("shore can neither stage nor recall: {why}"),
        Alert::CannotRecall(version) => {
            format!("version {version} is sick, and shore cannot sign its rollback")
        }
        Alert::RollbackRefused { version, why } => {
            format!("a rollback of version {version} was refused after its caller had gone: {why}")
        }
        Alert::TokensSuspended => "shore refuses the tokens from before its restore".into(),
        Alert::CannotSave => "shore cannot save in its data folder".into(),
        Alert::Stuck(version) => {
            format!("shore has paused the rollout of version {version}, since it cannot go on")
        }
        Alert::PlanLost(version) => {
            format!(
                "shore may have lost the plan of version {version}, so it has paused and gated its rollout"
            )
        }
        Alert::AirOrderLost => {
            "shore's last order about deliveries may have been replaced by one that its log lacks".into()
        }
        Alert::SlowRadio { name, radio, percent } => {
            format!(
                "radio {radio} of {name} has about {percent}% of its stated rate, and others may be as slow"
            )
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
        Alert::Shore { name, trouble } => format!("{name} {}", super::shores::trouble(*trouble)),
        Alert::Cloned { name, .. } => format!("two boats have run as {name}"),
        Alert::MaySwitchFails => "some boats cannot switch, since their `may_switch` keeps failing".into(),
        Alert::Split => "some boats follow amendments that contradict shore's, and may get no release".into(),
        Alert::UnknownBoats => "shore has heard of boats that its roster lacks, and cannot watch them".into(),
    }
}

pub fn verdict(finding: &Finding) -> String {
    Judgement::of(finding).summary
}

pub fn state(boat: &BoatView, is_without_model: bool, are_deliveries_paused: bool) -> String {
    let report = match (boat.no_fallback, &boat.report) {
        (Some(Waiting::Stopped), _) => return unconfirmed(Some(Stop::Confirmed)).into(),
        (Some(_), _) => return unconfirmed(Some(Stop::Failed)).into(),
        (None, None) => return "not heard from".into(),
        (None, Some(report)) => report,
    };
    let State { running, newest, waiting, .. } = report.state;
    let next = match waiting {
        None => String::new(),
        // A boat with no model fetches one all the same.
        Some(Waiting::Downloading) if are_deliveries_paused && running.is_some() && !is_without_model => {
            format!(", waiting for deliveries of {newest} to resume")
        }
        Some(Waiting::Downloading) => format!(", downloading {newest}"),
        Some(Waiting::NoStage) => format!(", waiting for a stage of {newest}"),
        Some(Waiting::Installing) => format!(", installing {newest}"),
        Some(Waiting::Held) if boat.may_switch.is_waiting() => {
            format!(", waiting for a safe moment to switch to {newest}")
        }
        Some(Waiting::Held) => format!(", holding off {newest}"),
        Some(Waiting::Turn) => format!(", waiting for its turn to switch to {newest}"),
        Some(Waiting::Shore) => ", upgrading, and waiting for shore's answer".into(),
        Some(Waiting::HeldBack) => format!(", held back from {newest} as a comparison"),
        Some(Waiting::SteppedBack) => format!(", stepped back from {newest}"),
        Some(Waiting::LoadFailed) => format!(", could not load {newest}"),
        Some(Waiting::Repairing) => format!(", repairing {newest}"),
        Some(Waiting::Stopped) => return unconfirmed(Some(Stop::Confirmed)).into(),
        Some(Waiting::StopFailed) => return unconfirmed(Some(Stop::Failed)).into(),
    };
    let health = if boat.unhealthy { ", unhealthy" } else { "" };
    let runs = match running {
        _ if is_without_model => no_model::STATE.into(),
        Some(version) => format!("runs {version}"),
        None => unconfirmed(None).into(),
    };
    let is_unconfirmed = running.is_some() && report.diagnosis.no_activate;
    let caveat = if is_unconfirmed { format!("; {NO_ACTIVATE}") } else { String::new() };
    format!("{runs}{next}{health}{caveat}")
}

/// The state of a boat whose detector has confirmed no version.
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

pub fn names<T: Borrow<str>>(names: impl Iterator<Item = T>) -> String {
    let names: Vec<_> = names.collect();
    match names.split_at(names.len().min(NAMES_SHOWN)) {
        (shown, []) => shown.join(", "),
        (shown, more) => format!("{} and {} more", shown.join(", "), more.len()),
    }
}

pub fn labels(labels: &[Label]) -> String {
    labels.iter().map(Label::to_string).collect::<Vec<_>>().join(", ")
}

pub fn boats(count: usize) -> String {
    if count == 1 { "1 boat".into() } else { format!("{count} boats") }
}

pub fn label(releases: &[ReleaseStatus], version: Version) -> Option<String> {
    let release = releases.iter().find(|release| release.version == version)?;
    Some(escape_bidi(&release.description.label)).filter(|label| !label.is_empty())
}

pub fn sentence(text: &str) -> String {
    let mut letters = text.chars();
    letters.next().into_iter().flat_map(char::to_uppercase).chain(letters).chain(['.']).collect()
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

/// Rounded outwards, so that the words are right whenever the range is.
pub fn range(Range { least_s, most_s }: Range) -> String {
    let (unit_s, unit) = if most_s < 300 { (1, "s") } else { (60, "min") };
    match (least_s / unit_s, most_s.div_ceil(unit_s)) {
        (0, most) => format!("at most {most} {unit}"),
        (least, most) => format!("{least} to {most} {unit}"),
    }
}

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

/// A file's name as text on one line, with whatever does not print as itself escaped.
pub fn shown(name: &str) -> String {
    name.escape_debug().to_string().replace("\\'", "'")
}

pub fn list(items: impl IntoIterator<Item = impl std::fmt::Display>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "none".into() } else { items.join(", ") }
}

pub fn versions(releases: &[&driftnet_release::Release]) -> String {
    list(releases.iter().map(|release| format!("{}{}", release.version, of_track(release.track()))))
}
