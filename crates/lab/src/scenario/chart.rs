//! The positions file: who is in the fleet, and where.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read, Write},
    ops::Range,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

/// A boat or the shore station: its index in the [`Chart`], and its identity in the fleet.
pub type Station = usize;
pub const SHORE: Station = 0;

/// `[x, y]` in radio ranges.
pub type Point = [f64; 2];

#[derive(Clone, Debug, Serialize)]
pub struct Place {
    pub name: String,
    pub x: f64,
    pub y: f64,
    pub group: String,
}

/// Every station: shore first, then the boats in the file's order.
#[derive(Clone, Debug, Default)]
pub struct Chart {
    places: Vec<Place>,
    by_name: BTreeMap<String, Station>,
}

impl Chart {
    pub fn load(path: &Path) -> Result<Self> {
        let read = || Self::read(File::open(path)?);
        read().with_context(|| format!("cannot read positions (name,x,y,group) from {}", path.display()))
    }

    pub fn read(csv: impl Read) -> Result<Self> {
        let text = io::read_to_string(csv).context("save it as CSV in UTF-8")?;
        Self::new(super::positions::read(&text)?)
    }

    pub fn write(&self, csv: impl Write) -> Result<()> {
        let mut writer = csv::Writer::from_writer(csv);
        self.places.iter().try_for_each(|place| writer.serialize(place))?;
        Ok(writer.flush()?)
    }

    pub fn new(mut places: Vec<Place>) -> Result<Self> {
        places.sort_by_key(|place| place.name != "shore");
        ensure!(places.first().is_some_and(|place| place.name == "shore"), "no row is named \"shore\"");
        ensure!(places.len() > 1, "there are no boats");
        let mut by_name = BTreeMap::new();
        for (station, Place { name, x, y, .. }) in places.iter().enumerate() {
            ensure!(x.is_finite() && y.is_finite(), "the position of {name} is not a number");
            ensure!(by_name.insert(name.clone(), station).is_none(), "two rows are named {name:?}");
        }
        Ok(Self { places, by_name })
    }

    pub fn stations(&self) -> Range<Station> {
        SHORE..self.places.len()
    }

    pub fn boats(&self) -> Range<Station> {
        SHORE + 1..self.places.len()
    }

    pub fn name(&self, station: Station) -> &str {
        &self.places[station].name
    }

    pub fn find(&self, name: &str) -> Option<Station> {
        self.by_name.get(name).copied()
    }

    /// The stations of a group. Shore is one of them if its row says so.
    pub fn group<'a>(&'a self, group: &'a str) -> impl Iterator<Item = Station> + 'a {
        self.stations().filter(move |&station| self.places[station].group == group)
    }

    pub fn points(&self) -> Vec<Point> {
        self.places.iter().map(|place| [place.x, place.y]).collect()
    }
}
