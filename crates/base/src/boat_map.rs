//! A map by boat, for tables that are looked up at every frame, walked often and seldom changed.

use crate::BoatId;

/// A place beyond the end of any map, since no table of boats may grow without bound.
const ABSENT: u16 = u16::MAX;

/// A lookup reads two places in memory, and a walk reads one array, however large the crowd. Adding or removing a
/// boat takes as long as a walk.
pub struct BoatMap<T> {
    /// By rising number.
    entries: Vec<(BoatId, T)>,
    /// By number, where each boat is in `entries`.
    places: Vec<u16>,
}

impl<T> BoatMap<T> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn contains(&self, boat: BoatId) -> bool {
        self.place(boat).is_some()
    }

    pub fn get(&self, boat: BoatId) -> Option<&T> {
        self.place(boat).map(|at| &self.entries[at].1)
    }

    pub fn get_mut(&mut self, boat: BoatId) -> Option<&mut T> {
        self.place(boat).map(|at| &mut self.entries[at].1)
    }

    /// By rising number.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (BoatId, &T)> {
        self.entries.iter().map(|(boat, value)| (*boat, value))
    }

    /// The entries as a slice, for a caller that will read only a few.
    pub fn entries(&self) -> &[(BoatId, T)] {
        &self.entries
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.entries.iter_mut().map(|(_, value)| value)
    }

    pub fn insert(&mut self, boat: BoatId, value: T) {
        if let Some(old) = self.get_mut(boat) {
            *old = value;
            return;
        }
        assert!(self.len() < ABSENT.into());
        let at = self.entries.partition_point(|(other, _)| *other < boat);
        self.entries.insert(at, (boat, value));
        self.places.resize(self.places.len().max(usize::from(boat.0) + 1), ABSENT);
        self.note_places(at);
    }

    pub fn retain(&mut self, mut keep: impl FnMut(BoatId, &T) -> bool) {
        self.entries.iter().for_each(|(boat, _)| self.places[usize::from(boat.0)] = ABSENT);
        self.entries.retain(|(boat, value)| keep(*boat, value));
        self.note_places(0);
    }

    /// How many boats come before this one, if it is here.
    pub fn place(&self, boat: BoatId) -> Option<usize> {
        self.places.get(usize::from(boat.0)).filter(|&&at| at != ABSENT).map(|&at| at.into())
    }

    fn note_places(&mut self, from: usize) {
        for (at, (boat, _)) in self.entries.iter().enumerate().skip(from) {
            self.places[usize::from(boat.0)] = at as u16;
        }
    }
}

impl<T> Default for BoatMap<T> {
    fn default() -> Self {
        Self { entries: Vec::new(), places: Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::Rng;

    #[test]
    fn it_agrees_with_an_ordinary_map() {
        let boats = [0, 1, 2, 7, 900, u16::MAX].map(BoatId);
        let (mut rng, mut map, mut model) = (Rng::with_seed(1), BoatMap::default(), BTreeMap::new());
        for step in 0..1000 {
            let boat = boats[rng.usize(..boats.len())];
            if rng.bool() {
                map.insert(boat, step);
                model.insert(boat, step);
            } else {
                map.retain(|other, _| other != boat);
                model.remove(&boat);
            }
            assert!(map.iter().eq(model.iter().map(|(boat, value)| (*boat, value))));
            assert!(boats.iter().all(|boat| map.get(*boat) == model.get(boat)));
        }
    }
}
