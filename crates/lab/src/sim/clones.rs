//! Where a frame goes that is for a name which two hulls have. A daemon sends it to the address that it last heard from.

use super::packet::Outgoing;
use crate::{radio::Media, scenario::Station};

#[derive(Default)]
pub(super) struct Clones(Vec<Pair>);

struct Pair {
    boat: Station,
    hull: Station,
    last_heard: Station,
}

impl Clones {
    pub fn add(&mut self, boat: Station, hull: Station) {
        self.0.push(Pair { boat, hull, last_heard: boat });
    }

    /// Returns the hulls that had the boat's name.
    pub fn remove(&mut self, boat: Station) -> Vec<Station> {
        self.0.extract_if(.., |pair| pair.boat == boat).map(|pair| pair.hull).collect()
    }

    /// `sent` is in time order.
    pub fn readdress(&mut self, sent: &mut [Outgoing], media: &Media) {
        for pair in &mut self.0 {
            for frame in sent.iter_mut() {
                if [pair.boat, pair.hull].contains(&frame.from) {
                    pair.last_heard = frame.from;
                } else if frame.to == Some(pair.boat) {
                    let is_near = |station: &Station| media.neighbours(frame.from).contains(station);
                    frame.to = [pair.last_heard, pair.boat, pair.hull].into_iter().find(is_near).or(frame.to);
                }
            }
        }
    }
}
