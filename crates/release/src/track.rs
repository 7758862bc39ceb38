//! The names of tracks and labels, and the selection of boats by label.

use std::{collections::BTreeSet, fmt, str::FromStr};

use arrayvec::ArrayString;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// A track's name is part of its files' names, and of each report about it.
const MAX_TRACK_NAME: usize = 20;
const MAX_LABEL: usize = 63;
const DEFAULT: &str = "default";

/// Names one line of versions. A version's number means something only beside its track.
///
/// The default track is the one that the charter founds. It sorts before all others.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TrackName(ArrayString<MAX_TRACK_NAME>);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadName {
    #[error(
        "{0:?} cannot name a track; use up to {MAX_TRACK_NAME} lower-case letters, digits, - and _, and begin with a letter"
    )]
    Track(String),
    #[error(
        "{0:?} cannot be a label; use up to {MAX_LABEL} letters, digits, -, _, . and =, and begin with a letter or a digit"
    )]
    Label(String),
}

impl TrackName {
    pub const DEFAULT: Self = Self(ArrayString::new_const());

    pub fn is_default(&self) -> bool {
        self.0.is_empty()
    }

    pub fn as_str(&self) -> &str {
        if self.is_default() { DEFAULT } else { &self.0 }
    }

    /// What a command needs at its end to be about this track, such as ` --track classifier`.
    pub fn flag(&self) -> String {
        if self.is_default() { String::new() } else { format!(" --track {self}") }
    }
}

impl FromStr for TrackName {
    type Err = BadName;

    fn from_str(name: &str) -> Result<Self, BadName> {
        let is_plain = name.starts_with(|c: char| c.is_ascii_lowercase())
            && name.chars().all(|c| matches!(c, 'a'..='z' | '0'..='9' | '-' | '_'));
        match ArrayString::from(name) {
            _ if name == DEFAULT => Ok(Self::DEFAULT),
            Ok(name) if is_plain => Ok(Self(name)),
            _ => Err(BadName::Track(name.into())),
        }
    }
}

impl fmt::Display for TrackName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for TrackName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl Serialize for TrackName {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for TrackName {
    fn deserialize<D: Deserializer<'de>>(text: D) -> Result<Self, D::Error> {
        String::deserialize(text)?.parse().map_err(de::Error::custom)
    }
}

/// A word that the root key attaches to some boats, such as `new-gpu`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Label(String);

impl Label {
    /// Letter case makes no new label. But a fleet may have been given two spellings before that was so, and signed
    /// records name them, so labels still compare exactly. What a person types is [respelled](Self::as_spelled_in) first.
    pub fn is_like(&self, other: &Self) -> bool {
        self.0.eq_ignore_ascii_case(&other.0)
    }

    /// The one of the `known` labels that this means. It stays as it is if that could be none of them, or several.
    pub fn as_spelled_in<'a>(&'a self, known: impl IntoIterator<Item = &'a Self>) -> Self {
        match Vec::from_iter(known.into_iter().filter(|it| it.is_like(self)))[..] {
            [only] => only.clone(),
            _ => self.clone(),
        }
    }
}

impl TryFrom<String> for Label {
    type Error = BadName;

    fn try_from(label: String) -> Result<Self, BadName> {
        let is_plain = label.len() <= MAX_LABEL
            && label.starts_with(|c: char| c.is_ascii_alphanumeric())
            && label.chars().all(|c| c.is_ascii_alphanumeric() || "-_.=".contains(c));
        if is_plain { Ok(Self(label)) } else { Err(BadName::Label(label)) }
    }
}

impl FromStr for Label {
    type Err = BadName;

    fn from_str(label: &str) -> Result<Self, BadName> {
        label.to_owned().try_into()
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// Picks boats by their labels. The default picks every boat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// A boat must have one of these, unless there are none.
    pub only: BTreeSet<Label>,
    /// A boat must have none of these.
    pub never: BTreeSet<Label>,
}

impl Selection {
    pub fn is_everyone(&self) -> bool {
        self.labels().next().is_none()
    }

    pub fn labels(&self) -> impl Iterator<Item = &Label> {
        self.only.iter().chain(&self.never)
    }

    /// Whether it picks the boat that `has` just those labels.
    pub fn picks(&self, has: impl Fn(&Label) -> bool) -> bool {
        (self.only.is_empty() || self.only.iter().any(&has)) && !self.never.iter().any(&has)
    }
}

/// As it is written on a command line.
impl fmt::Display for Selection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let only = self.only.iter().map(|label| format!("--only {label}"));
        let never = self.never.iter().map(|label| format!("--never {label}"));
        f.pad(&Vec::from_iter(only.chain(never)).join(" "))
    }
}

#[cfg(test)]
mod tests {
    use super::Label;

    #[test]
    fn a_fleet_that_has_two_spellings_of_a_label_keeps_both() {
        let known = ["gpu", "GPU", "ice"].map(|it| it.parse::<Label>().unwrap());
        for (typed, meant) in [("gpu", "gpu"), ("GPU", "GPU"), ("Gpu", "Gpu"), ("ICE", "ice"), ("New", "New")]
        {
            assert_eq!(typed.parse::<Label>().unwrap().as_spelled_in(&known).to_string(), meant);
        }
    }
}
