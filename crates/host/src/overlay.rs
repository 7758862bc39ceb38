//! A release of the config: keys that are laid over those of each boat's own file.
//!
//! Tables are merged key by key. Any other value, a list too, takes the place of the boat's.

use std::{fs, path::Path};

use anyhow::{Context, Error, Result, ensure};
use driftnet_launcher::Kind;
use toml::{Table, Value};

use crate::{config::Config, own_tracks};

/// The first three say where the boat keeps its slots and its keys, so going back could not undo a change to them. The
/// others must be the same on every station: a boat that changed one would pass its trial, and then download nothing.
const FIXED: [&str; 5] = ["data", "second", "identity", "radio.kind", "transfer.strategy"];
/// Shore does not know the boats' own files, so it tries an overlay on these.
const TYPICAL: [&str; 2] = [
    "radio = { kind = 'channel', rate = '2Mbps', interface = 'wlan0' }\ndetector = { activate = ':', stop = ':' }",
    "radio = { kind = 'links', rate = '2Mbps', interface = 'wlan0' }\ndetector = { activate = ':', stop = ':' }",
];
/// A boat's own file may have further radios too, of which an overlay changes only some keys.
const FURTHER_RADIOS: &str = "radios.2 = { kind = 'channel', rate = '2Mbps' }\n\
    radios.3 = { kind = 'channel', rate = '2Mbps' }\nradios.4 = { kind = 'channel', rate = '2Mbps' }";

pub struct Overlay(Table);

impl Overlay {
    /// Refuses what is wrong on any boat: bad syntax, an unknown key, a value of the wrong type, or a fixed key.
    pub fn parse(text: &str) -> Result<Self> {
        let overlay = Self(text.parse()?);
        let whole = Value::Table(overlay.0.clone());
        for key in FIXED {
            ensure!(
                key.split('.').try_fold(&whole, |table, name| table.get(name)).is_none(),
                "a release cannot change `{key}`; only the boat's own file can"
            );
        }
        overlay.on(&format!("{}\n{FURTHER_RADIOS}", TYPICAL[0]))?;
        Ok(overlay)
    }

    pub fn read(file: &Path) -> Result<Self> {
        Self::parse(&fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?)
    }

    pub fn has_commands(&self) -> bool {
        self.0.contains_key("detector") || self.0.contains_key("tracks")
    }

    /// Why no typical boat would accept the overlay, if none would.
    pub fn doubt(&self) -> Option<Error> {
        let [on_a_channel, on_links] = TYPICAL.map(|own| self.on(own).and_then(Config::checked).err());
        on_links.and(on_a_channel)
    }

    /// The result still has the `text` of the boat's own file. That is what the boat keeps as its last good config, and
    /// the packaged program must be able to read it.
    pub fn apply(&self, own: Config) -> Result<Config> {
        let merged = self.on(&own.text)?.checked()?;
        for (number, radio) in &own.radios {
            ensure!(
                merged.radios[number].kind == radio.kind,
                "a release cannot change `radios.{number}.kind`; only the boat's own file can"
            );
        }
        let Config { folder, file, text, data, second, identity, .. } = own;
        Ok(Config { folder, file, text, data, second, identity, ..merged })
    }

    /// Applies the release that the boat's daemon last ran on, if there is one.
    pub fn apply_current(own: Config) -> Result<Config> {
        Self::apply_in(&own.on_track(own_tracks::track_of(Kind::Config)).current(), own)
    }

    /// Applies the release that is built in this folder, if there is one.
    pub fn apply_in(folder: &Path, own: Config) -> Result<Config> {
        let mut files = fs::read_dir(folder).into_iter().flatten().flatten();
        let Some(file) = files.find(|file| file.file_name() != own_tracks::PLACEHOLDER) else {
            return Ok(own);
        };
        let file = file.path();
        Self::read(&file)?.apply(own).with_context(|| format!("with {} laid over it", file.display()))
    }

    fn on(&self, own: &str) -> Result<Config> {
        let mut table = own.parse()?;
        merge(&mut table, &self.0);
        Ok(table.try_into()?)
    }
}

fn merge(under: &mut Table, over: &Table) {
    for (key, value) in over {
        match (under.get_mut(key), value) {
            (Some(Value::Table(under)), Value::Table(over)) => merge(under, over),
            _ => _ = under.insert(key.clone(), value.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_can_add_a_radio_or_change_one_key_of_it() {
        let added = "[radios.2]\nkind = 'channel'\nrate = '2Mbps'\ninterface = 'wlan1'";
        let own = Config::from_text(TYPICAL[0].into(), Path::new("/driftnet.toml")).unwrap();
        let overlay = Overlay::parse(added).unwrap();
        assert!(overlay.doubt().is_none() && overlay.apply(own).unwrap().has_several_radios());

        let own = Config::from_text(format!("{}\n{added}", TYPICAL[0]), Path::new("/driftnet.toml")).unwrap();
        let overlay = Overlay::parse("radios.2.share = 0.5").unwrap();
        assert!(overlay.doubt().is_some(), "a boat with one radio would refuse it");
        assert!(Overlay::parse("radios.2.kind = 'links'").unwrap().apply(own.clone()).is_err());
        let config = overlay.apply(own).unwrap();
        assert_eq!(Vec::from_iter(config.radios().map(|(_, it)| it.nominal().share)), [1.0, 0.5]);
    }

    #[test]
    fn tables_are_merged_and_other_values_replaced_however_the_file_was_saved() {
        let own = "data = 'd'\n[radio]\nkind = 'links'\nrate = '2Mbps'\nneighbours = ['192.0.2.1:1', '192.0.2.2:1']";
        let own = Config::from_text(own.into(), Path::new("/driftnet.toml")).unwrap();
        let overlay =
            "\u{feff}[radio]\r\nneighbours = ['192.0.2.3:1']\r\n[tracks.sorter]\r\nhealth = 'true'\r\n";
        let config = Overlay::parse(overlay).unwrap().apply(own.clone()).unwrap();
        assert_eq!(config.radio.neighbours, ["192.0.2.3:1".parse().unwrap()]);
        assert_eq!(config.radio.nominal().bits_per_second, 2_000_000);
        assert!(config.tracks[&"sorter".parse().unwrap()].health.is_some());
        assert_eq!((config.data, config.text), (own.data, own.text));
    }
}
