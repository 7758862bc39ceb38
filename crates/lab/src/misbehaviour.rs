//! The ways in which the stand-in for the detector can misbehave.

use serde::{Deserialize, Serialize};

use crate::units::{Micros, SECOND};

/// How long a detector that is slow to load or to confirm takes. It is within the default limit of `activate`.
pub const SLOWNESS: Micros = 15 * SECOND;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Misbehaviour {
    #[default]
    None,
    /// `activate` fails, and the detector keeps the model that it has.
    Refuses,
    /// `activate` never ends, and the detector keeps the model that it has.
    Hangs,
    /// `activate` loads the model as usual, and is slow to say so.
    ConfirmsLate,
    /// `activate` is slow to load the model, and leaves its process group to do it.
    Escapes,
    /// There is no `activate_folder`.
    OnlyCurrent,
    /// `check` alters the model, and passes it.
    Spoils,
    /// No command can be started.
    Unstartable,
    /// Neither `activate` nor `stop` ever ends, or has any effect.
    Deaf,
}

impl Misbehaviour {
    pub fn fails_sound_versions(self) -> bool {
        matches!(self, Self::Refuses | Self::Hangs | Self::Spoils | Self::Deaf)
    }
}
