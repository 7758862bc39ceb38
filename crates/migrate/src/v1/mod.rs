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

use self::entry::{Action, Basis, Entry};

/// The format that notes are converted to.
const FORMAT: u32 = 2;

/// Today's form of a note that 0.1.0 wrote, or `None` if `note` is not one.
pub fn upgrade_note(note: &[u8]) -> Option<Vec<u8>> {
    let (entry, tail): (Entry, _) = postcard::take_from_bytes(note).ok()?;
    let basis: Basis = if tail.is_empty() { Basis::default() } else { postcard::from_bytes(tail).ok()? };
    let Entry { serial, unix_s, version, action, who, scores } = entry;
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
