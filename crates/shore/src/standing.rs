//! Troubles that only the audit log remembers. They outlast a restart, and are written again in each new volume, since
//! shore keeps only the newest two in mind.

use driftnet_release::{BoatId, Stage, Version, Waiting};
use serde::{Deserialize, Serialize};

use crate::{Alert, AuditAction, Author, Finding, Shore, audit::Audit};

/// The boats that last said that they had found no fallback.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WithoutFallback {
    pub stopped: Vec<BoatId>,
    pub stop_failed: Vec<BoatId>,
}

impl Shore {
    /// Why a boat has no fallback, by its report or else by what shore knew before its start.
    pub(crate) fn no_fallback(&self, boat: BoatId, logged: &WithoutFallback) -> Option<Waiting> {
        let reasons = [(Waiting::Stopped, &logged.stopped), (Waiting::StopFailed, &logged.stop_failed)];
        let is_so = |(reason, boats): &(Waiting, &Vec<BoatId>)| match self.reports.since_start(boat) {
            Some(report) => report.state.waiting == Some(*reason),
            None => boats.contains(&boat),
        };
        reasons.into_iter().find(is_so).map(|(reason, _)| reason)
    }

    /// Call only while nothing is being saved.
    pub(crate) fn log_standing_troubles(&mut self) {
        let (audit, ledger) = (&self.writer.audit, self.node.ledger());
        let (logged, roster) = (audit.without_fallback(), self.credentials.roster(ledger));
        let with = |reason| {
            let boats = roster.boats.iter().map(|member| member.id);
            boats.filter(|&boat| self.no_fallback(boat, &logged) == Some(reason)).collect()
        };
        let boats =
            WithoutFallback { stopped: with(Waiting::Stopped), stop_failed: with(Waiting::StopFailed) };
        let (has_changed, is_empty) = (boats != logged, boats == WithoutFallback::default());
        let boats = AuditAction::WithoutFallback(boats);
        let is_due = has_changed || !is_empty && !audit.is_in_newest_volume(&boats);

        // One that has just ended would be raised again by its own entry.
        let stands =
            |it: &Alert| matches!(it, Alert::Recalled(_) | Alert::Stuck(_)) && self.alerted.contains(it);
        let alerts = self.alerts(self.now).into_iter().filter(stands);
        let alerts = alerts.map(AuditAction::Alerted).filter(|it| !audit.is_in_newest_volume(it));
        let due: Vec<_> = alerts.chain(is_due.then_some(boats)).collect();
        if !due.is_empty() && self.standing_at.is_none_or(|at| self.now - at >= self.audit_rest()) {
            self.standing_at = Some(self.now);
            let version = ledger.releases()[0].version;
            due.into_iter().for_each(|action| self.audit(version, action, None));
        }
    }
}

impl Audit {
    pub fn without_fallback(&self) -> WithoutFallback {
        let latest = self.entries().rev().find_map(|entry| match &entry.action {
            AuditAction::WithoutFallback(boats) => Some(boats.clone()),
            _ => None,
        });
        latest.unwrap_or_default()
    }

    /// Whether it was rolled back, and not on an order given here.
    pub fn was_recalled(&self, version: Version) -> bool {
        let latest = self.entries().rev().find_map(|entry| match entry.action {
            AuditAction::RolledBack { by } if entry.version == version => Some(by != Author::Operator),
            AuditAction::Alerted(Alert::Recalled(recalled)) if recalled == version => Some(true),
            _ => None,
        });
        latest == Some(true)
    }

    /// Whether shore recalled it, and no newer version has been staged since. One may have been staged before.
    pub fn was_recalled_since_last_stage(&self, version: Version) -> bool {
        let latest = self.entries().rev().find_map(|entry| match entry.action {
            AuditAction::RolledBack { by } if entry.version == version => Some(by == Author::Shore),
            AuditAction::Alerted(Alert::Recalled(recalled)) if recalled == version => Some(true),
            AuditAction::Staged { .. } if entry.version > version => Some(false),
            _ => None,
        });
        latest == Some(true)
    }

    /// The last verdict on this stage, unless its version has been staged again since.
    pub fn last_finding(&self, stage: &Stage) -> Option<&Finding> {
        let mut entries = self.entries().rev().filter(|entry| entry.version == stage.version);
        entries.find_map(|entry| match &entry.action {
            AuditAction::Judged { percent, finding } => Some((*percent == stage.percent).then_some(&**finding)),
            AuditAction::Staged { .. } => Some(None),
            _ => None,
        })?
    }

    /// The version of the rollout under way, if shore paused that by itself.
    pub fn stuck(&self) -> Option<Version> {
        let latest = self.entries().rev().find_map(|entry| match entry.action {
            AuditAction::CannotSign(_) | AuditAction::Alerted(Alert::Stuck(_)) => Some(true),
            AuditAction::Began(_) | AuditAction::Resumed => Some(false),
            _ => None,
        });
        self.rollout.as_ref().filter(|it| it.paused && latest == Some(true)).map(|it| it.version)
    }

    fn is_in_newest_volume(&self, action: &AuditAction) -> bool {
        let actions = self.entries().rev().map(|entry| &entry.action);
        actions.take_while(|it| !matches!(it, AuditAction::Heading(_))).any(|it| it == action)
    }
}
