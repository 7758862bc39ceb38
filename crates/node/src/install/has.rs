//! The one answer to "what does the detector have?". `may_switch`, the journal and the reports all go by it, and the
//! simulator checks that it always includes the truth.

use driftnet_release::{Release, Version};

/// What the boat's own commands have left in a detector.
#[derive(Clone, Debug, PartialEq)]
pub enum Has<'a> {
    /// The last command has confirmed this version, and nothing has cast doubt on that since.
    Surely(&'a Release),
    /// A command is under way or has failed, the detector has fallen silent, or the daemon has just started. The
    /// detector has one of these versions, or none.
    Maybe {
        /// In the order in which they were first offered.
        versions: Vec<&'a Release>,
        /// No command has succeeded in this run of the daemon. If the data folder is an old copy, the detector may have
        /// a version of which it knows nothing.
        or_unknown: bool,
    },
    /// `stop` has succeeded, no load has begun since, and `current` leads to nothing forbidden.
    Nothing,
}

impl<'a> Has<'a> {
    pub fn surely(&self) -> Option<&'a Release> {
        match self {
            Self::Surely(release) => Some(release),
            Self::Maybe { .. } | Self::Nothing => None,
        }
    }

    /// Whether the detector surely has no model. The blank version stands for none.
    pub fn is_no_model(&self) -> bool {
        *self == Self::Nothing || self.surely().is_some_and(|it| it.model == Release::blank().model)
    }

    /// The versions that the answer names.
    pub fn versions(&self) -> Vec<Version> {
        match self {
            Self::Surely(release) => vec![release.version],
            Self::Maybe { versions, .. } => versions.iter().map(|it| it.version).collect(),
            Self::Nothing => Vec::new(),
        }
    }
}
