//! The notes of shore's audit log as Driftnet 0.1.0 stored them.
//!
//! A note of that release is postcard, which names no fields, so only the very types that wrote it can read it. They
//! are frozen here, and refer to no other crate of Driftnet. Never change their fields or the order of their variants.
//!
//! A note is converted to the JSON that shore stores today. That format only ever gains kinds and fields, so the
//! conversion does not need to follow shore's types.

mod entry;
mod finding;

use serde_json::{Value, json};

use self::entry::{Action, Basis, Entry, Steered};

/// The format that notes are converted to.
const FORMAT: u32 = 2;

/// Today's form of a note that 0.1.0 wrote, or `None` if `note` is not one.
pub fn upgrade_note(note: &[u8]) -> Option<Vec<u8>> {
    let (entry, tail): (Entry, _) = postcard::take_from_bytes(note).ok()?;
    let basis: Basis = if tail.is_empty() { Basis::default() } else { postcard::from_bytes(tail).ok()? };
    let Entry { serial, unix_s, version, action, who, scores } = entry;
    let basis = upgrade_basis(&basis, serial, &action);
    let upgraded = json!({
        "format": FORMAT,
        "serial": serial,
        "unix_s": unix_s,
        "version": version,
        "action": upgrade_action(action),
        "who": who,
        "scores": scores,
        "basis": basis,
    });
    Some(upgraded.to_string().into_bytes())
}

fn upgrade_action(action: Action) -> Value {
    match action {
        Action::Judged { percent, finding } => json!({ "past_verdict": finding.to_past_verdict(percent) }),
        unchanged => json!(unchanged),
    }
}

/// Each restore that the writer knew of counts as one term. A term's ID is made from the whole set of restores, so the terms
/// that it continues are those of the sets with one fewer.
fn upgrade_basis(basis: &Basis, serial: u64, action: &Action) -> Value {
    let (number, id) = (basis.restores.len(), basis.restores.iter().fold(0, |id, restore| id ^ restore));
    let parents: Vec<_> = basis.restores.iter().map(|restore| id ^ restore).collect();
    let position = |serial| json!({ "term": number, "term_id": id, "serial": serial });
    let mut upgraded = json!({ "term": { "number": number, "id": id, "parents": parents } });
    if basis.draft.is_some() {
        // A draft was never shown, and one that was sent has an ordinary entry too. An entry that overtakes itself is void.
        upgraded["is_conditional"] = true.into();
        upgraded["overtakes"] = json!([position(serial)]);
    }
    if let Action::Heading(heading) = action {
        let Steered { began, switched } =
            basis.steered.unwrap_or(Steered { began: serial, switched: serial });
        let paused = heading.rollout.as_ref().is_some_and(|rollout| rollout.paused);
        let switch = json!({ "at": position(switched), "version": null, "paused": paused });
        let steering = json!({ "rollout": heading.rollout, "began": position(began), "switch": switch });
        upgraded["snapshot"] = json!({ "steering": steering });
    }
    upgraded
}
