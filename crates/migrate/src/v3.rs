//! The notes that Driftnet 0.3.0 disguised, so that a shore on 0.2.0 could share its log.
//!
//! Such a note has a harmless `action`, or its place as its `serial`, and the true one in a field of its own.

use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Map, Value};

#[derive(Deserialize)]
struct Disguise {
    true_action: Option<IgnoredAny>,
    shown_serial: Option<IgnoredAny>,
}

/// Today's form of a note that 0.3.0 disguised, or `None` if `note` is not one.
pub fn upgrade_note(note: &[u8]) -> Option<Vec<u8>> {
    let Disguise { true_action, shown_serial } = serde_json::from_slice(note).ok()?;
    true_action.or(shown_serial)?;
    let mut fields: Map<String, Value> = serde_json::from_slice(note).ok()?;
    for (hidden, name) in [("true_action", "action"), ("shown_serial", "serial")] {
        if let Some(value) = fields.remove(hidden) {
            fields.insert(name.into(), value);
        }
    }
    Some(Value::Object(fields).to_string().into_bytes())
}
