//! What the publisher says about a release. It is part of the manifest, so it is signed, and every station shows the same.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::VerifyError;

const MAX_LABEL: usize = 64;
const MAX_NOTE: usize = 500;

/// For people. Nothing is decided by it. Either part may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// A short name, such as that of the training run.
    pub label: String,
    /// What has changed.
    pub note: String,
}

impl Description {
    /// A description is printed on terminals, where a control character could rewrite what else is shown.
    pub fn validate(&self) -> Result<(), VerifyError> {
        let fits = |text: &str, most| text.len() <= most && !text.chars().any(char::is_control);
        (fits(&self.label, MAX_LABEL) && fits(&self.note, MAX_NOTE)).then_some(()).ok_or(
            VerifyError::Invalid(
                "a label has 64 bytes at most and a note 500, each as one line of plain text",
            ),
        )
    }

    pub fn is_empty(&self) -> bool {
        self.label.is_empty() && self.note.is_empty()
    }
}

impl fmt::Display for Description {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let between = if self.label.is_empty() || self.note.is_empty() { "" } else { ": " };
        f.write_str(&escape_bidi(&format!("{}{between}{}", self.label, self.note)))
    }
}

/// Spells out the characters that reverse the direction of the text after them. They are not control characters, so
/// a signed label may hold them.
pub fn escape_bidi(text: &str) -> String {
    let spell = |letter: char| match letter {
        '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => letter.escape_unicode().to_string(),
        _ => letter.into(),
    };
    text.chars().map(spell).collect()
}
