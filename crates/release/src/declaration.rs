//! Declarations: how the root adds a track to the fleet, or labels its boats.
//!
//! Declarations are not amendments. A program that does not know tracks could not follow the chain of amendments past one, and
//! would then miss every later rotation and the rollbacks signed under it. So declarations form a set, and a rotation
//! lists those that it keeps, as it does stages.

use std::{collections::BTreeSet, fmt, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    BitSet, BoatId, Content, Delta, Epoch, Hash, Label, Manifest, Model, Public, Record, RecordId, Release,
    ReleaseId, Roster, Selection, SigningKey, TrackName, Trust, Verified, VerifyError, Version, role,
    signed::{self, Statement, kind},
};

/// Besides the default one. Each track that a boat runs has its own reports, and its own threads for its commands.
pub const MAX_TRACKS: usize = 15;
/// Every station keeps and compares one record for each label.
pub const MAX_LABELS: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    /// The signer's.
    pub epoch: Epoch,
    /// Counts the fleet's declarations from 1. Of two about one label, the later counts.
    pub serial: u32,
    pub subject: Subject,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a fleet has few declarations")]
pub enum Subject {
    Track(Founding),
    /// Another release key for a track. The rotation that retires the old one comes first.
    TrackKey {
        track: TrackName,
        key: Public<role::Release>,
    },
    /// All the boats that have this label, by number.
    Label {
        label: Label,
        boats: BitSet,
    },
}

/// To a track what the charter is to the default one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    pub track: TrackName,
    /// The boats that run the track. The others only relay it.
    pub boats: Selection,
    /// `None` leaves the track to the fleet's release key.
    pub key: Option<Public<role::Release>>,
    /// The track's version 1.
    pub factory: Model,
    /// Makes that model from [`Release::blank`], for stations that were provisioned without it.
    pub delta: Option<Delta>,
}

/// A declaration whose signature has been checked.
#[derive(Debug, PartialEq)]
pub struct Declared {
    pub id: RecordId,
    pub declaration: Declaration,
    /// If it founds a track: that track's version 1.
    pub factory: Option<Release>,
}

/// Each ends with the labels that exist.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SelectionError {
    #[error("there is no label {0}; {1}")]
    NoSuchLabel(Label, String),
    #[error("the labels leave no boat to run it; {0}")]
    NoBoat(String),
}

impl Statement for Declaration {
    const KIND: u8 = kind::DECLARATION;
    type Signer = role::Root;
}

impl Subject {
    /// Signs it as the next declaration.
    pub fn sign<K: SigningKey<role::Root>>(
        self,
        key: &K,
        trust: &Trust,
    ) -> Result<Verified<Record>, K::Error> {
        let serial = trust.declarations_made().saturating_add(1);
        let declaration = Declaration { epoch: trust.epoch(), serial, subject: self };
        Ok(trust.verify(signed::sign_with(&declaration, key, trust.fleet())?)?)
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Track(founding) => write!(f, "the track {} is added", founding.track),
            Self::TrackKey { track, .. } => write!(f, "the track {track} has a new release key"),
            Self::Label { label, boats } => {
                write!(f, "the label {label} is now on {} of the boats", boats.len())
            }
        }
    }
}

impl Founding {
    fn release(&self, name: Hash, epoch: Epoch) -> Result<Release, VerifyError> {
        let (model, delta) = (self.factory, self.delta.clone());
        model.validate()?;
        delta.iter().try_for_each(Delta::validate)?;
        if self.track.is_default() || delta.as_ref().is_some_and(|it| it.base != Release::blank().id()) {
            return Err(VerifyError::Invalid("a new track needs a name and a first model of its own"));
        }
        let manifest =
            Manifest { version: Version::FACTORY, epoch, model, delta, description: Default::default() };
        Ok(Release::new(ReleaseId(name), self.track, Verified(manifest)))
    }
}

impl Declared {
    fn label(&self) -> Option<(&Label, &BitSet)> {
        match &self.declaration.subject {
            Subject::Label { label, boats } => Some((label, boats)),
            _ => None,
        }
    }

    fn founding(&self) -> Option<&Founding> {
        if let Subject::Track(founding) = &self.declaration.subject { Some(founding) } else { None }
    }

    /// The track to which it gives a release key, and that key.
    pub(crate) fn key(&self) -> Option<(TrackName, Public<role::Release>)> {
        match self.declaration.subject {
            Subject::Track(Founding { track, key, .. }) => Some((track, key?)),
            Subject::TrackKey { track, key } => Some((track, key)),
            Subject::Label { .. } => None,
        }
    }

    fn replaces(&self, other: &Self) -> bool {
        let rank = |it: &Self| (it.declaration.epoch, it.declaration.serial, it.id);
        self.label().zip(other.label()).is_some_and(|(one, two)| one.0 == two.0) && rank(self) > rank(other)
    }
}

/// What the declarations so far add up to.
impl Trust {
    /// The default track, and then the others by name.
    pub fn tracks(&self) -> BTreeSet<TrackName> {
        let founded = self.declared.iter().filter_map(|it| Some(it.founding()?.track));
        founded.chain([TrackName::DEFAULT]).collect()
    }

    /// Version 1 of a track, if there is such a track.
    pub fn factory_of(&self, track: TrackName) -> Option<&Release> {
        let founded = self.declared.iter().filter_map(|it| it.factory.as_ref());
        [self.factory()].into_iter().chain(founded).find(|factory| factory.track() == track)
    }

    /// `None` for the default track, which the charter founds.
    pub fn founding(&self, track: TrackName) -> Option<&Founding> {
        self.declared.iter().filter_map(|it| it.founding()).find(|it| it.track == track)
    }

    /// Each label that has ever been given, with the boats that have it now.
    pub fn labels(&self) -> impl Iterator<Item = (&Label, &BitSet)> {
        self.declared.iter().filter_map(|it| it.label())
    }

    /// The label as the fleet spells it.
    pub fn respell(&self, label: &Label) -> Label {
        label.as_spelled_in(self.labels().map(|(known, _)| known))
    }

    pub fn respell_selection(&self, Selection { only, never }: &Selection) -> Selection {
        let [only, never] = [only, never].map(|labels| labels.iter().map(|it| self.respell(it)).collect());
        Selection { only, never }
    }

    pub fn labels_of(&self, boat: BoatId) -> BTreeSet<&Label> {
        self.labels().filter(|(_, boats)| boats.contains(boat.0)).map(|(label, _)| label).collect()
    }

    pub fn selects(&self, selection: &Selection, boat: BoatId) -> bool {
        selection
            .picks(|wanted| self.labels().any(|(label, boats)| label == wanted && boats.contains(boat.0)))
    }

    /// Refuses a label that was never given, and a selection that has `picked` no boat.
    pub fn check_selection(&self, selection: &Selection, picked: &Roster) -> Result<(), SelectionError> {
        selection.labels().try_for_each(|label| self.check_label(label))?;
        if picked.boats.is_empty() { Err(SelectionError::NoBoat(self.labels_in_words())) } else { Ok(()) }
    }

    pub fn check_label(&self, label: &Label) -> Result<(), SelectionError> {
        match self.labels().any(|(known, _)| known == label) {
            true => Ok(()),
            false => Err(SelectionError::NoSuchLabel(label.clone(), self.labels_in_words())),
        }
    }

    fn labels_in_words(&self) -> String {
        let afloat = |boats: &BitSet| boats.iter().filter(|&boat| !self.is_revoked(BoatId(boat))).count();
        let labels: BTreeSet<_> =
            self.labels().map(|(label, boats)| format!("{label} ({})", afloat(boats))).collect();
        if labels.is_empty() {
            return "the fleet has no labels yet".into();
        }
        format!("the labels, with how many boats have each, are: {}", Vec::from_iter(labels).join(", "))
    }

    /// Whether the boat is to run the track, and not only relay it. A boat that has yet to hear of one of the track's labels
    /// may be among those that the label rules out.
    pub fn is_run_by(&self, track: TrackName, boat: BoatId) -> bool {
        let is_known = |wanted| self.labels().any(|(label, _)| label == wanted);
        track.is_default()
            || self
                .founding(track)
                .is_some_and(|it| it.boats.labels().all(is_known) && self.selects(&it.boats, boat))
    }

    /// The highest serial number so far. No declaration has replaced the one that bears it.
    pub fn declarations_made(&self) -> u32 {
        self.declared.iter().map(|it| it.declaration.serial).max().unwrap_or(0)
    }

    /// Whether a later declaration about the same label is known.
    pub fn has_replaced(&self, declared: &Declared) -> bool {
        self.declared.iter().any(|known| known.replaces(declared))
    }

    /// The declarations that `merged` has lost, though it has no later one about the same label. One folder never signs such a pair.
    pub fn declarations_lost_in(&self, merged: &Self) -> impl Iterator<Item = &Subject> {
        let stands = move |old: &Declared| {
            let follows =
                |new: &Declared| new.replaces(old) && new.declaration.serial > old.declaration.serial;
            merged.declared.iter().any(|new| new.id == old.id || follows(new))
        };
        self.declared.iter().filter(move |it| !stands(it)).map(|it| &it.declaration.subject)
    }

    /// The key that signs the track's next release.
    pub fn release_key(&self, track: TrackName) -> Option<Public<role::Release>> {
        self.release_keys(track, self.epoch()).last()
    }

    /// Every key of the track's own that may still sign. There are several if two copies of the fleet's folder each declared one.
    pub fn own_keys_of(&self, track: TrackName) -> impl Iterator<Item = Public<role::Release>> {
        self.release_keys(track, self.epoch()).filter(|key| *key != self.keys().release)
    }

    /// The keys that may sign the track's manifests of that epoch, oldest first. More declarations only ever add to these,
    /// so the order in which they arrive cannot make a station believe a manifest that it later should not.
    pub(crate) fn release_keys(
        &self,
        track: TrackName,
        epoch: Epoch,
    ) -> impl Iterator<Item = Public<role::Release>> {
        let has_no_key = track.is_default() || self.founding(track).is_some_and(|it| it.key.is_none());
        let fleets = self.keys_of(epoch).map(|keys| keys.release);
        let is_in_force = move |key: &Public<role::Release>| {
            let mut before = self.rotations().take(epoch.0.saturating_sub(Epoch::FIRST.0) as usize);
            fleets.is_some() && !before.any(|rotation| rotation.retires(key))
        };
        let own = self.declared.iter().filter_map(move |it| it.key().filter(|it| it.0 == track));
        fleets.filter(|_| has_no_key).into_iter().chain(own.map(|(_, key)| key).filter(is_in_force))
    }

    /// Returns whether the declaration is new, and counts.
    pub(crate) fn declare(&mut self, declared: &Arc<Declared>) -> bool {
        let is_new = self.declared.iter().all(|known| known.id != declared.id);
        if !is_new || !self.upholds_declaration(declared) || self.has_replaced(declared) {
            return false;
        }
        self.declared.retain(|known| !declared.replaces(known));
        self.declared.push(declared.clone());
        self.declared.sort_by_key(|it| (it.declaration.serial, it.id));
        true
    }

    pub(crate) fn upholds_declaration(&self, declared: &Declared) -> bool {
        self.is_open_or_lists(declared.declaration.epoch, declared.id) && !self.is_founded_otherwise(declared)
    }

    /// Of two declarations that found one track, the first to arrive stays, as with two amendments for one place.
    pub(crate) fn is_founded_otherwise(&self, declared: &Declared) -> bool {
        declared.factory.iter().any(|new| self.factory_of(new.track()).is_some_and(|known| known != new))
    }

    pub(crate) fn verify_declaration(&self, bytes: &[u8]) -> Result<(Content, Hash), VerifyError> {
        let keys = self.known_keys(signed::peek::<Declaration>(bytes)?.epoch)?;
        let (declaration, name) = signed::verify::<Declaration>(bytes, &keys.root, self.fleet())?;
        let mut declared = Declared { id: RecordId(name), declaration, factory: None };
        let factory = declared.founding().map(|it| it.release(name, declared.declaration.epoch));
        declared.factory = factory.transpose()?;
        if self.is_founded_otherwise(&declared) {
            return Err(VerifyError::Fork);
        }
        if !self.upholds_declaration(&declared) {
            return Err(VerifyError::Lapsed);
        }
        Ok((Content::Declaration(Arc::new(declared)), name))
    }
}
