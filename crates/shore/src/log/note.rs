//! How an entry is stored: as one JSON object, which the disk calls a note.
//!
//! Kinds and fields go by name, so the format grows without a migration:
//! - Add a kind anywhere, and give it a [stand-in](super::stand_ins) until the next release, for the shores that are not yet upgraded.
//! - Give a new field `#[serde(default)]`. A field that is not known is ignored.
//! - Never rename a kind or a field, or change what it means.
//! - Raise [`FORMAT`] only for a change that an older program would misread.
//!
//! Reading never fails. A note that cannot be understood becomes [`AuditAction::Unreadable`], so the operator sees it.
//! Such an entry may have been a pause, so it pauses the rollout that was under way.

use bytes::Bytes;
use driftnet_migrate::{v1, v3};
use driftnet_release::Version;
use serde::{Deserialize, Serialize};

use super::{AuditAction, Basis, Entry, Sharing, Term, stand_in, stand_in_for_0_4_0};

const FORMAT: u32 = 3;

#[derive(Serialize)]
struct Note<'a> {
    format: u32,
    #[serde(flatten)]
    entry: &'a Entry,
    basis: &'a Basis,
    #[serde(skip_serializing_if = "Option::is_none")]
    later_action: Option<AuditAction>,
    #[serde(skip_serializing_if = "Option::is_none")]
    action_since_0_4_0: Option<AuditAction>,
}

#[derive(Deserialize)]
struct Hidden {
    #[serde(default)]
    basis: Basis,
    /// Replaces `action`, which is then a stand-in.
    later_action: Option<AuditAction>,
    /// Replaces both.
    action_since_0_4_0: Option<AuditAction>,
}

/// The fields that every format keeps, so that an entry which cannot be read still has its place in the log.
#[derive(Deserialize)]
struct Envelope {
    format: u32,
    serial: u64,
    unix_s: u64,
    version: Version,
    who: Option<String>,
    #[serde(default)]
    basis: Placing,
}

#[derive(Default, Deserialize)]
struct Placing {
    #[serde(default)]
    term: Term,
    sharing: Option<Sharing>,
}

impl Entry {
    pub(crate) fn to_note(&self) -> Bytes {
        let mut entry = self.clone();
        let action_since_0_4_0 =
            stand_in_for_0_4_0(&self.action).map(|it| std::mem::replace(&mut entry.action, it));
        let later_action = stand_in(&entry.action).map(|it| std::mem::replace(&mut entry.action, it));
        let note =
            Note { format: FORMAT, entry: &entry, basis: &self.basis, later_action, action_since_0_4_0 };
        serde_json::to_vec(&note).expect("an entry is plain data").into()
    }

    pub fn from_note(note: &Bytes) -> Self {
        let upgraded = v1::upgrade_note(note).or_else(|| v3::upgrade_note(note));
        let mut entry = read(upgraded.as_deref().unwrap_or(note));
        entry.basis.note = note.clone();
        entry
    }
}

fn read(json: &[u8]) -> Entry {
    let Ok(envelope) = serde_json::from_slice::<Envelope>(json) else {
        return Entry::new(0, Version::FACTORY, unreadable(json, "it is in no format that Driftnet has had"));
    };
    let whole = if envelope.format > FORMAT {
        Err(format!("a later release wrote it, in format {}", envelope.format))
    } else {
        serde_json::from_slice(json)
            .and_then(|Hidden { basis, later_action, action_since_0_4_0 }| {
                let entry: Entry = serde_json::from_slice(json)?;
                Ok(Entry {
                    basis,
                    action: action_since_0_4_0.or(later_action).unwrap_or(entry.action),
                    ..entry
                })
            })
            .map_err(|error| error.to_string())
    };
    whole.unwrap_or_else(|why| {
        let Envelope { serial, unix_s, version, who, basis, .. } = envelope;
        let basis = Basis { term: basis.term, sharing: basis.sharing, ..Basis::default() };
        Entry { serial, who, basis, ..Entry::new(unix_s, version, unreadable(json, &why)) }
    })
}

fn unreadable(note: &[u8], why: &str) -> AuditAction {
    let note = str::from_utf8(note).map_or_else(|_| hex::encode(note), String::from);
    AuditAction::Unreadable { why: why.into(), note }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::findings::Alert;

    #[test]
    fn a_shore_on_0_4_0_meets_no_kind_that_it_lacks() {
        let action = AuditAction::Alerted(Alert::PlanLost(Version(2)));
        let note = Entry::new(0, Version::FACTORY, action.clone()).to_note();
        let fields: serde_json::Value = serde_json::from_slice(&note).unwrap();
        assert!(fields["action"]["declared"].is_object() && fields["later_action"].is_null());
        assert_eq!(Entry::from_note(&note).action, action);
    }

    #[test]
    fn a_shore_on_0_3_0_meets_no_kind_that_it_lacks() {
        let note = Entry::new(0, Version::FACTORY, AuditAction::Alerted(Alert::Split)).to_note();
        let fields: serde_json::Value = serde_json::from_slice(&note).unwrap();
        assert!(fields["action"]["declared"].is_object() && fields["true_action"].is_null());
        assert_eq!(Entry::from_note(&note).action, AuditAction::Alerted(Alert::Split));
    }
}
