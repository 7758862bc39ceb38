//! The fleet's list of its further shores: one name a line, in the order of their numbers.

use std::{fs, io::ErrorKind};

use anyhow::{Context, Result, ensure};
use driftnet_host::{files, identity::Nameplate};
use driftnet_release::BoatId;

use super::{boat_list::is_name, fleet::Fleet};

const FILE: &str = "shores";

/// Every shore's name, beginning with the first shore's, which the file leaves out.
pub struct ShoreNames(Vec<String>);

impl ShoreNames {
    pub fn read(fleet: &Fleet) -> Result<Self> {
        let path = fleet.folder.join(FILE);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        Ok(Self(
            [Nameplate::shore().name].into_iter().chain(text.split_whitespace().map(String::from)).collect(),
        ))
    }

    pub fn into_names(self) -> Vec<String> {
        self.0
    }

    pub fn are_several(&self) -> bool {
        self.0.len() > 1
    }

    pub fn number_of(&self, name: &str) -> Option<BoatId> {
        BoatId::shore(self.0.iter().position(|other| other == name)?)
    }

    /// A name that is known keeps its number, so that the new station replaces the old. A new one needs [`save`](Self::save).
    pub fn enrol(&mut self, fleet: &Fleet, name: &str) -> Result<BoatId> {
        if let Some(number) = self.number_of(name) {
            return Ok(number);
        }
        ensure!(
            is_name(name) && name.starts_with("shore"),
            "{name:?} cannot name a shore; begin with \"shore\", as in shore-west, and use letters, digits, - and _"
        );
        ensure!(
            fleet.roster()?.ever_enrolled(fleet.trust()).all(|boat| boat.name != name),
            "{name} is a boat; choose another name"
        );
        let number = BoatId::shore(self.0.len()).with_context(|| {
            format!("a fleet has room for {} shores; use the name of one that is gone", BoatId::MOST_SHORES)
        })?;
        self.0.push(name.into());
        Ok(number)
    }

    pub fn save(&self, fleet: &Fleet) -> Result<()> {
        files::replace(&fleet.folder.join(FILE), (self.0[1..].join("\n") + "\n").as_bytes())
    }
}
