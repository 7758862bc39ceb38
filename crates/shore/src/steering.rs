//! Which rollout the audit log adds up to.
//!
//! A heading gives no order of its own. It repeats the orders that its writer knew, each under its first serial number.
//! So an order that comes late, from a second place that was slow to answer, counts as it would with no heading.

use driftnet_release::Version;
use serde::{Deserialize, Serialize};

use crate::{AuditAction, Entry, Rollout};

/// The serial numbers of the entries that decide the rollout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Steered {
    /// The last rollout was begun, though it may have ended since.
    pub began: u64,
    /// It was last begun, paused or resumed.
    pub switched: u64,
}

enum Step<'a> {
    Begin(Option<Rollout>),
    /// With no version, it is of whichever rollout is under way.
    Switch {
        version: Option<&'a Version>,
        paused: bool,
    },
    End(Version),
}

/// The entries must be in order.
pub(crate) fn add_up<'a>(entries: impl Iterator<Item = &'a Entry>) -> (Option<Rollout>, Steered) {
    let mut steps: Vec<_> = entries.flat_map(steps).collect();
    steps.sort_by_key(|&(serial, _)| serial);
    let (mut rollout, mut steered) = (None, Steered::default());
    for (serial, step) in steps {
        match step {
            Step::Begin(begun) => (rollout, steered) = (begun, Steered { began: serial, switched: serial }),
            Step::Switch { version, paused } => {
                if let Some(it) = rollout.as_mut().filter(|it| version.is_none_or(|&of| of == it.version)) {
                    (it.paused, steered.switched) = (paused, serial);
                }
            }
            Step::End(version) => _ = rollout.take_if(|it| it.version == version),
        }
    }
    (rollout, steered)
}

fn steps(entry: &Entry) -> Vec<(u64, Step<'_>)> {
    let (serial, version) = (entry.serial, entry.version);
    let step = match &entry.action {
        AuditAction::Began(plan) => Step::Begin(Some(Rollout { version, plan: plan.clone(), paused: false })),
        AuditAction::Paused => Step::Switch { version: Some(&entry.version), paused: true },
        AuditAction::Resumed => Step::Switch { version: Some(&entry.version), paused: false },
        AuditAction::Restored => Step::Switch { version: None, paused: true },
        AuditAction::Ended(_) => Step::End(version),
        AuditAction::Heading(heading) => {
            // An earlier program gave no numbers.
            let at = entry.basis.steered.unwrap_or(Steered { began: serial, switched: serial });
            let switch = (heading.rollout.iter())
                .map(|it| (at.switched, Step::Switch { version: Some(&it.version), paused: it.paused }));
            return [(at.began, Step::Begin(heading.rollout.clone()))].into_iter().chain(switch).collect();
        }
        _ => return Vec::new(),
    };
    vec![(serial, step)]
}
