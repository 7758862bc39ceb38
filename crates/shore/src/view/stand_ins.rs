//! Keeps a [`FleetView`] readable for the commands of 0.3.0, which refuse a whole reply for one kind that they lack.
//!
//! They ignore a field that they lack. So each later kind travels in such a field, and a stand-in takes its place.

use serde::{Deserialize, Serialize};

use super::FleetView;
use crate::{
    findings::{Alert, Unproven},
    log::{AuditAction, stand_in},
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
        // No older alert means the same, so an older command learns of these only from the audit log.
        for (at, alert) in std::mem::take(&mut self.alerts).into_iter().enumerate() {
            match alert {
                Alert::Split | Alert::MaySwitchFails => self.displaced.push(Displaced::Alert(at, alert)),
                _ => self.alerts.push(alert),
            }
        }
        for (at, entry) in self.audit.iter_mut().enumerate() {
            let action = stand_in(&entry.action).map(|it| std::mem::replace(&mut entry.action, it));
            self.displaced.extend(action.map(|it| Displaced::Action(at, it)));
        }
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
        for displaced in std::mem::take(&mut self.displaced) {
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
}
