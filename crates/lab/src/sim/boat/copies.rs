//! Copies one simulated boat's folders to another hull.

use std::time::Duration;

use super::Boat;
use crate::{
    scenario::Station,
    sim::{disk::MemoryDisk, inspector::Corrupted},
    units::Micros,
};

/// Both of a boat's disks, with the bytes of its data folder that were corrupt when they were copied.
pub(in crate::sim) struct Image([MemoryDisk; 2], Corrupted);

impl Boat {
    pub fn image(&self, now: Micros) -> Image {
        let now = Duration::from_micros(self.paused_at.unwrap_or(now) - self.paused_for);
        Image([&self.disk, &self.second].map(|disk| disk.snapshot(now)), self.inspector.corrupted.clone())
    }

    /// The boat must be down.
    pub fn take_data_folder(&mut self, Image([data, _], corrupted): &Image) {
        self.disk.restore(data);
        self.inspector.corrupted.clone_from(corrupted);
    }

    /// The hull must be down. From its next start it has that boat's name and key.
    pub fn become_a_clone(&mut self, boat: Station, image: &Image) {
        self.take_data_folder(image);
        self.second.restore(&image.0[1]);
        self.clone_of = Some(boat);
    }
}
