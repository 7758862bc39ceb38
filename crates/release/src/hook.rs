//! The detector's commands, as a node calls them and a report names them.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hook {
    /// Is this built model fit to load?
    Check,
    /// `current` points at it. Load it, and confirm that it loaded.
    Activate,
    /// The disk will not move `current`. Load it from its own folder, and confirm that it loaded.
    ActivateFolder,
    /// How well is it doing?
    Health,
    /// Run nothing: this version is rolled back or corrupt, and you have confirmed no other in time.
    Stop,
    /// Is this a safe moment to switch to it? No report names this hook, since an earlier release could not read one that did.
    MaySwitch,
}

impl Hook {
    pub fn loads(self) -> bool {
        matches!(self, Self::Activate | Self::ActivateFolder)
    }

    /// The answer if there is no such command. A detector without `activate` follows `current` by itself, but none
    /// leaves `current`, or stops, without being told.
    pub fn passes_unset(self) -> bool {
        matches!(self, Self::Check | Self::Activate | Self::MaySwitch)
    }
}
