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
    /// It is printed on terminals, where a control character could rewrite what else is shown.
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
        write!(f, "{}{between}{}", self.label, self.note)
    }
}
