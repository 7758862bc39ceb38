//! Keeps a [`FleetView`] readable for the commands of earlier releases, which refuse a whole reply for one kind that they lack.
//!
//! They ignore a field that they lack. So each later kind travels in such a field, and a stand-in takes its place.

use std::mem;

use serde::{Deserialize, Serialize};

use super::FleetView;
use crate::{
    findings::{Alert, Unproven},
    log::{AuditAction, stand_in, stand_in_for_0_4_0},
};

/// What was taken out of a view, and from which place in its list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Displaced {
    Alert(usize, Alert),
    Action(usize, AuditAction),
    MayBeOld(Unproven),
}

impl FleetView {
    pub fn with_stand_ins(mut self) -> Self {
        self.displaced_since_0_4_0 = self.displace(|it| it.words_for_0_4_0().is_some(), stand_in_for_0_4_0);
        self.displaced = self.displace(|it| matches!(it, Alert::Split | Alert::MaySwitchFails), stand_in);
        let older = match self.may_be_old {
            Some(Unproven::Unanswered { answered, needed }) => {
                Unproven::FewBoats { agreeing: answered, boats: needed }
            }
            Some(Unproven::Overtaken) => Unproven::Restored,
            _ => return self,
        };
        self.displaced.extend(self.may_be_old.replace(older).map(Displaced::MayBeOld));
        self
    }

    pub fn without_stand_ins(mut self) -> Self {
        for displaced in
            mem::take(&mut self.displaced).into_iter().chain(mem::take(&mut self.displaced_since_0_4_0))
        {
            match displaced {
                Displaced::Alert(at, alert) => self.alerts.insert(at.min(self.alerts.len()), alert),
                Displaced::Action(at, action) => {
                    if let Some(entry) = self.audit.get_mut(at) {
                        entry.action = action;
                    }
                }
                Displaced::MayBeOld(why) => self.may_be_old = Some(why),
            }
        }
        self
    }

    /// No older alert means the same as a new one, so an older command learns of those only from the audit log.
    fn displace(
        &mut self,
        is_new: fn(&Alert) -> bool,
        stand_in: fn(&AuditAction) -> Option<AuditAction>,
    ) -> Vec<Displaced> {
        let mut displaced = Vec::new();
        for (at, alert) in mem::take(&mut self.alerts).into_iter().enumerate() {
            match is_new(&alert) {
                true => displaced.push(Displaced::Alert(at, alert)),
                false => self.alerts.push(alert),
            }
        }
        for (at, entry) in self.audit.iter_mut().enumerate() {
            let action = stand_in(&entry.action).map(|it| mem::replace(&mut entry.action, it));
            displaced.extend(action.map(|it| Displaced::Action(at, it)));
        }
        displaced
    }
}
