//! The positions file: who is in the fleet, and where.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read, Write},
    ops::Range,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use driftnet_release::BoatId;
use serde::Serialize;

/// A boat or a shore station: its index in the [`Chart`]. A boat's is also its number in the fleet.
pub type Station = usize;
/// The first shore.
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

impl Place {
    fn is_shore(&self) -> bool {
        self.name == "shore" || self.group == "shore"
    }
}

/// Every station: the first shore, then the boats, then any further shores, each in the file's order.
#[derive(Clone, Debug, Default)]
pub struct Chart {
    places: Vec<Place>,
    boats: usize,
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
        let mut shores = Vec::from_iter(places.extract_if(.., |place| place.is_shore()));
        shores.sort_by_key(|place| place.name != "shore");
        ensure!(!shores.is_empty(), "no row is named \"shore\", or has that group");
        ensure!(
            BoatId::shore(shores.len() - 1).is_some(),
            "a fleet has room for {} shores",
            BoatId::MOST_SHORES
        );
        for Place { name, .. } in &shores {
            ensure!(
                name.starts_with("shore"),
                "{name} is in the group \"shore\", so its name must begin with that"
            );
        }
        let boats = places.len();
        ensure!(boats > 0, "there are no boats");
        places.insert(SHORE, shores.remove(0));
        places.append(&mut shores);
        let mut by_name = BTreeMap::new();
        for (station, Place { name, x, y, .. }) in places.iter().enumerate() {
            ensure!(x.is_finite() && y.is_finite(), "the position of {name} is not a number");
            ensure!(by_name.insert(name.clone(), station).is_none(), "two rows are named {name:?}");
        }
        Ok(Self { places, boats, by_name })
    }

    pub fn stations(&self) -> Range<Station> {
        SHORE..self.places.len()
    }

    pub fn boats(&self) -> Range<Station> {
        SHORE + 1..self.boats + 1
    }

    pub fn shores(&self) -> impl Iterator<Item = Station> + Clone + use<> {
        [SHORE].into_iter().chain(self.boats().end..self.places.len())
    }

    pub fn has_several_shores(&self) -> bool {
        self.boats().end < self.places.len()
    }

    pub fn is_shore(&self, station: Station) -> bool {
        !self.boats().contains(&station)
    }

    /// The station's number on the air.
    pub fn id(&self, station: Station) -> BoatId {
        let further_shore = station.checked_sub(self.boats).filter(|&place| place > 0);
        further_shore.and_then(BoatId::shore).unwrap_or(BoatId(station as u16))
    }

    /// The reverse of [`id`](Self::id). A number that no station has gives an index beyond them all.
    pub fn station(&self, id: BoatId) -> Station {
        let boat = Some(usize::from(id.0)).filter(|boat| self.boats().contains(boat));
        boat.or_else(|| self.shores().find(|&shore| self.id(shore) == id)).unwrap_or(self.places.len())
    }

    pub fn name(&self, station: Station) -> &str {
        &self.places[station].name
    }

    pub fn group_of(&self, station: Station) -> &str {
        &self.places[station].group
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
