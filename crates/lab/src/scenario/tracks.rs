//! A scenario's tracks besides the default one, and the labels that choose their boats.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use driftnet_release::{Label, MAX_LABELS, MAX_TRACKS, Selection, TrackName};
use serde::{Deserialize, Deserializer};

use super::{Boats, FACTORY, Publish, Scenario, Selector, Station, Version};
use crate::units::Size;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrackSettings {
    pub model: Size,
    /// The boats that run the track, if not all do.
    pub boats: Option<Boats>,
}

impl Scenario {
    pub fn other_tracks(&self) -> impl Iterator<Item = TrackName> {
        self.fleet.tracks.keys().copied()
    }

    /// The default track comes first.
    pub fn tracks(&self) -> impl Iterator<Item = TrackName> {
        [TrackName::DEFAULT].into_iter().chain(self.other_tracks())
    }

    /// A scenario uses each number once. Version 1 counts as the default track's.
    pub fn track_of(&self, version: Version) -> TrackName {
        self.releases().find(|release| release.version == version).map(|it| it.track).unwrap_or_default()
    }

    pub fn model_size(&self, track: TrackName) -> u64 {
        self.fleet.tracks.get(&track).map_or(self.fleet.model, |it| it.model).0
    }

    /// The boats that run the track. The others only relay it.
    pub fn runners(&self, track: TrackName) -> BTreeSet<Station> {
        let boats = |selector: &Selector| -> Vec<_> {
            match selector {
                Selector::Name(name) => self.chart.find(name).into_iter().collect(),
                Selector::Group(group) => self.chart.group(group).collect(),
                _ => self.chart.boats().collect(),
            }
        };
        self.selectors(track).iter().flat_map(boats).filter(|&it| !self.chart.is_shore(it)).collect()
    }

    /// A track whose boats are not given by groups has a label of its own.
    pub fn selection(&self, track: TrackName) -> Result<Selection> {
        let selectors = self.selectors(track);
        if selectors.contains(&Selector::All) {
            return Ok(Selection::default());
        }
        let group = |it: &Selector| if let Selector::Group(group) = it { Some(group.clone()) } else { None };
        let groups: Option<Vec<_>> = selectors.iter().map(group).collect();
        let names = groups.unwrap_or_else(|| vec![format!("runs-{track}")]);
        Ok(Selection {
            only: names.iter().map(|name| label(name)).collect::<Result<_>>()?,
            ..Selection::default()
        })
    }

    /// Each label with its boats. A fleet with one track has none.
    pub fn labels(&self) -> Result<BTreeMap<Label, BTreeSet<Station>>> {
        let mut labels = BTreeMap::<_, BTreeSet<_>>::new();
        for boat in self.chart.boats().filter(|_| !self.fleet.tracks.is_empty()) {
            let group = self.chart.group_of(boat);
            if !group.is_empty() {
                labels.entry(label(group)?).or_default().insert(boat);
            }
        }
        for track in self.other_tracks() {
            for label in self.selection(track)?.only {
                labels.entry(label).or_insert_with(|| self.runners(track));
            }
        }
        Ok(labels)
    }

    fn selectors(&self, track: TrackName) -> &[Selector] {
        self.fleet
            .tracks
            .get(&track)
            .and_then(|it| it.boats.as_ref())
            .map_or(&[Selector::All], |boats| &boats.0)
    }

    pub(super) fn check_tracks(&self) -> Result<()> {
        ensure!(self.fleet.tracks.len() <= MAX_TRACKS, "a fleet can have {MAX_TRACKS} more tracks");
        for track in self.other_tracks() {
            self.check_track(track).with_context(|| format!("fleet.tracks.{track}"))?;
        }
        ensure!(self.labels()?.len() <= MAX_LABELS, "a fleet with tracks can have {MAX_LABELS} groups");
        self.expect
            .running
            .iter()
            .filter(|_| !self.fleet.tracks.is_empty())
            .try_for_each(|&it| self.check_version(it))
    }

    fn check_track(&self, track: TrackName) -> Result<()> {
        ensure!(!track.is_default(), "the default track's model is `fleet.model`");
        ensure!(self.model_size(track) > 0, "model must be above zero");
        let is_fixed = |it: &Selector| matches!(it, Selector::Name(_) | Selector::Group(_) | Selector::All);
        ensure!(self.selectors(track).iter().all(is_fixed), "boats must be names, groups or `all`");
        self.check_boats(&Boats(self.selectors(track).to_vec()), &[])?;
        ensure!(!self.runners(track).is_empty(), "no boat runs it");
        Ok(())
    }

    pub(super) fn check_track_of(&self, &Publish { track, base, .. }: &Publish) -> Result<()> {
        if self.tracks().all(|known| known != track) {
            let names = Vec::from_iter(self.tracks().map(|it| it.to_string())).join(", ");
            bail!("there is no track named {track}; the tracks are: {names}");
        }
        ensure!(
            base.is_none_or(|base| base == FACTORY || self.track_of(base) == track),
            "base is on another track"
        );
        Ok(())
    }
}

fn label(name: &str) -> Result<Label> {
    name.parse().map_err(anyhow::Error::msg).with_context(|| format!("the group {name:?} cannot be a label"))
}

/// Reads one version, or a list with one for each of several tracks.
pub(super) fn one_or_more<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Version>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a version or a list of versions")]
    enum Versions {
        One(Version),
        More(Vec<Version>),
    }
    Ok(match Versions::deserialize(from)? {
        Versions::One(version) => vec![version],
        Versions::More(versions) => versions,
    })
}
