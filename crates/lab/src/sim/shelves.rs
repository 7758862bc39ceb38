//! A simulated shore's history. It stands in for the two SQLite files, and shares the fate of the disk that each would be on.

use std::collections::BTreeMap;

use driftnet_history::{Chronicle, Dossier, Filed, Filing, Run};
use driftnet_release::BoatId;
use driftnet_shore::Station;
use driftnet_store::Place;

use crate::{history::Mishap, scenario::Site};

pub(crate) type Shelf = BTreeMap<BoatId, Chronicle>;

/// The data folder's, and then the second place's.
#[derive(Default)]
pub(super) struct Shelves {
    pub now: [Shelf; 2],
    snapshot: [Shelf; 2],
}

impl Shelves {
    /// Files all that shore asks for, in each place that `can_write`.
    pub fn serve(&mut self, shore: &mut Station, can_write: impl Fn(Place) -> bool) {
        while let Some(filing) = shore.poll_filing() {
            if let Filing::Read(boat, lookup) = &filing {
                let mut both = Chronicle::default();
                self.now.iter().filter_map(|shelf| shelf.get(boat)).for_each(|it| both.merge(it));
                shore.handle_filed(Place::Data, lookup.answer(*boat, Dossier::of(both, Vec::new())));
                continue;
            }
            for (place, shelf) in [Place::Data, Place::Second].into_iter().zip(&mut self.now) {
                let mut add =
                    |boat, runs: &[Run]| runs.iter().for_each(|run| shelf.entry(boat).or_default().add(run));
                let filed = match filing {
                    _ if !can_write(place) => None,
                    Filing::Piece(ref piece) => Some(piece.file(shelf.entry(piece.boat).or_default())),
                    Filing::Runs(boat, ref runs) => {
                        add(boat, runs);
                        None
                    }
                    Filing::Fetched { shore, boat, ref dossier } => {
                        add(boat, &dossier.runs);
                        Some(Filed::Fetched { shore, boat })
                    }
                    Filing::Read(..) | Filing::Name(..) | Filing::Reading(..) => None,
                };
                filed.into_iter().for_each(|filed| shore.handle_filed(place, filed));
            }
        }
    }

    pub fn take_snapshot(&mut self) {
        self.snapshot.clone_from(&self.now);
    }

    pub fn strike(&mut self, mishap: Mishap, place: Site) {
        match mishap {
            Mishap::Restore => self.now[place as usize].clone_from(&self.snapshot[place as usize]),
            Mishap::Wipe => self.now[place as usize].clear(),
            Mishap::ReadOnly | Mishap::Writable => {}
        }
    }
}
