//! How an entry is stored: as one JSON object, which the disk calls a note.
//!
//! Kinds and fields go by name, so the format grows without a migration:
//! - Add a kind anywhere, and give it a [`stand_in`] for the shores that are not yet upgraded.
//! - Give a new field `#[serde(default)]`. A field that is not known is ignored.
//! - Never rename a kind or a field, or change what it means.
//! - Raise [`FORMAT`] only for a change that an older program would misread.
//!
//! Reading never fails. A note that cannot be understood becomes [`AuditAction::Unreadable`], so the operator sees it.
//! Such an entry may have been a pause, so it pauses the rollout that was under way.

use bytes::Bytes;
use driftnet_release::Version;
use serde::{Deserialize, Serialize};

use super::{AuditAction, Author, Basis, Entry, Sharing, Term};
use crate::findings::Alert;

const FORMAT: u32 = 3;

#[derive(Serialize)]
struct Note<'a> {
    format: u32,
    #[serde(flatten)]
    entry: &'a Entry,
    basis: &'a Basis,
    #[serde(skip_serializing_if = "Option::is_none")]
    true_action: Option<AuditAction>,
    #[serde(skip_serializing_if = "Option::is_none")]
    later_action: Option<AuditAction>,
    #[serde(skip_serializing_if = "Option::is_none")]
    shown_serial: Option<u64>,
}

#[derive(Deserialize)]
struct Hidden {
    #[serde(default)]
    basis: Basis,
    /// Replaces `action`, which is then a stand-in.
    true_action: Option<AuditAction>,
    /// The same, for a kind that 0.3.0 lacks. That release reads `true_action`, and ignores this field.
    later_action: Option<AuditAction>,
    /// Replaces `serial`. That field holds the entry's place, since a shore on 0.2.0 sorts by it and counts on from it.
    shown_serial: Option<u64>,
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
        let mut entry = Self { serial: self.position().serial, ..self.clone() };
        let true_action = stand_in(&self.action).map(|it| std::mem::replace(&mut entry.action, it));
        let later_action =
            stand_in_for_0_3_0(&self.action).map(|it| std::mem::replace(&mut entry.action, it));
        let shown_serial = (entry.serial != self.serial).then_some(self.serial);
        let note = Note {
            format: FORMAT,
            entry: &entry,
            basis: &self.basis,
            true_action,
            later_action,
            shown_serial,
        };
        serde_json::to_vec(&note).expect("an entry is plain data").into()
    }

    pub fn from_note(note: &Bytes) -> Self {
        let upgraded = driftnet_migrate::v1::upgrade_note(note);
        let mut entry = read(upgraded.as_deref().unwrap_or(note));
        entry.basis.note = note.clone();
        entry
    }
}

/// What a shore on 0.2.0 reads in place of a kind that it lacks. It shows the words, and changes no state.
fn stand_in(action: &AuditAction) -> Option<AuditAction> {
    let what = match action {
        AuditAction::Alerted(Alert::UnknownBoats) => "alert: shore hears boats that its roster lacks",
        AuditAction::Cleared(Alert::UnknownBoats) => "alert over: shore hears boats that its roster lacks",
        AuditAction::Alerted(Alert::TokensSuspended) => "alert: tokens are suspended",
        AuditAction::Cleared(Alert::TokensSuspended) => "alert over: tokens are suspended",
        AuditAction::TokensConfirmed { .. } => "tokens confirmed",
        _ => return None,
    };
    Some(AuditAction::Declared { what: what.into(), by: Author::Shore })
}

fn stand_in_for_0_3_0(action: &AuditAction) -> Option<AuditAction> {
    let what = match action {
        AuditAction::Alerted(Alert::Split) => "alert: some boats follow other amendments",
        AuditAction::Cleared(Alert::Split) => "alert over: some boats follow other amendments",
        _ => return None,
    };
    Some(AuditAction::Declared { what: what.into(), by: Author::Shore })
}

fn read(json: &[u8]) -> Entry {
    let Ok(envelope) = serde_json::from_slice::<Envelope>(json) else {
        return Entry::new(0, Version::FACTORY, unreadable(json, "it is in no format that Driftnet has had"));
    };
    let whole = if envelope.format > FORMAT {
        Err(format!("a later release wrote it, in format {}", envelope.format))
    } else {
        serde_json::from_slice(json)
            .and_then(|Hidden { basis, true_action, later_action, shown_serial }| {
                let entry: Entry = serde_json::from_slice(json)?;
                let serial = shown_serial.unwrap_or(entry.serial);
                Ok(Entry {
                    basis,
                    serial,
                    action: later_action.or(true_action).unwrap_or(entry.action),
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
    use driftnet_release::BoatId;

    use super::*;
    use crate::{
        log::{LocalLog, State},
        orders::{Role, TokenHash},
    };

    /// Ignores every field that 0.2.0 lacks.
    fn read_as_0_2_0(note: &Bytes) -> Entry {
        serde_json::from_slice(note).unwrap()
    }

    fn entry(action: AuditAction) -> Entry {
        Entry::new(0, Version::FACTORY, action)
    }

    #[test]
    fn a_shore_on_0_2_0_meets_no_kind_that_it_lacks() {
        let alerts = [Alert::UnknownBoats, Alert::TokensSuspended].into_iter();
        let actions = alerts.flat_map(|it| [AuditAction::Alerted(it.clone()), AuditAction::Cleared(it)]);
        for action in actions.chain([AuditAction::TokensConfirmed { hashes: Vec::new() }]) {
            let note = entry(action.clone()).to_note();
            assert!(matches!(read_as_0_2_0(&note).action, AuditAction::Declared { .. }));
            assert_eq!(Entry::from_note(&note).action, action);
        }
    }

    #[test]
    fn nor_does_one_on_0_3_0() {
        let note = entry(AuditAction::Alerted(Alert::Split)).to_note();
        let fields: serde_json::Value = serde_json::from_slice(&note).unwrap();
        assert!(fields["action"]["declared"].is_object() && fields["true_action"].is_null());
        assert_eq!(Entry::from_note(&note).action, AuditAction::Alerted(Alert::Split));
    }

    #[test]
    fn a_token_that_0_2_0_makes_after_a_late_revocation_is_valid() {
        let mut log = LocalLog::default().shared_as(Some(BoatId::SHORE));
        for name in ["other", "ci"] {
            let note =
                log.note_for(entry(AuditAction::TokenRevoked { name: name.into(), hashes: Vec::new() }));
            log.commit(&note);
        }
        let mut shared = vec![Entry { serial: 9, ..entry(AuditAction::CaughtUp) }.to_note()];
        log.take_in(&shared);
        shared.extend(log.placings());
        let serial = shared.iter().map(|note| read_as_0_2_0(note).serial).max().unwrap() + 1;
        let made =
            AuditAction::TokenMade { name: "ci".into(), role: Role::View, hash: TokenHash("new".into()) };
        shared.push(Entry { serial, ..entry(made) }.to_note());
        log.take_in(&shared);
        assert_eq!(State::of(log.entries()).tokens.named("ci").len(), 1);
        assert_eq!(Vec::from_iter(log.entries().iter().map(|it| it.serial)), [9, 1, 2, 12]);
    }
}
