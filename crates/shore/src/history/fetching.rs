//! Fetches all that another shore has of the boats, as soon as a connection to it comes up.
//!
//! This shore asks about a few boats at a time, with the fingerprints of what it has. The other sends what differs, and says when
//! that was all. Nothing of this is saved, so it works alike after any restore.

use std::collections::BTreeMap;

use driftnet_base::Time;
use driftnet_history::{Dossier, Filing, Lookup};
use driftnet_release::BoatId;

use crate::{context::Context, timers::FETCH_RETRY};

/// A piece of a release waits on the connection behind no more than so many boats' history.
const BOATS_AT_ONCE: usize = 4;

#[derive(Default)]
pub(super) struct Fetching(BTreeMap<BoatId, Round>);

/// How far this shore has come with one other.
#[derive(Default)]
struct Round {
    /// The highest boat that it has begun with.
    last: u16,
    open: BTreeMap<BoatId, Fetch>,
    /// Whether it has had every boat once. A boat that is enrolled later is asked about too.
    is_complete: bool,
}

struct Fetch {
    /// It is filed in one go, so that one answer covers it all.
    received: Dossier,
    retry_at: Time,
}

impl Fetching {
    pub fn has_all_of(&self, shore: BoatId) -> bool {
        self.0.get(&shore).is_some_and(|round| round.is_complete)
    }

    pub fn begin_again_with(&mut self, shore: BoatId) {
        self.0.remove(&shore);
    }

    /// What to read, in order to ask about the next boats.
    pub fn review(&mut self, cx: &Context) -> Vec<Filing> {
        self.0.retain(|&shore, _| cx.backhaul.shores().any(|it| it.0 == shore));
        let mut reads = Vec::new();
        for (shore, _) in cx.backhaul.shores() {
            let round = self.0.entry(shore).or_default();
            while round.open.len() < BOATS_AT_ONCE && round.last < cx.last_boat() {
                round.last += 1;
                round
                    .open
                    .insert(BoatId(round.last), Fetch { received: Dossier::default(), retry_at: cx.now });
            }
            round.is_complete |= round.open.is_empty();
            for (&boat, fetch) in round.open.iter_mut().filter(|(_, it)| cx.now >= it.retry_at) {
                fetch.retry_at = cx.now + FETCH_RETRY;
                reads.push(Filing::Read(boat, Lookup::ToAsk(shore)));
            }
        }
        reads
    }

    fn fetch(&mut self, shore: BoatId, boat: BoatId) -> Option<&mut Fetch> {
        self.0.get_mut(&shore)?.open.get_mut(&boat)
    }

    pub fn handle_part(&mut self, now: Time, shore: BoatId, boat: BoatId, part: Dossier) {
        let Some(fetch) = self.fetch(shore, boat) else { return };
        fetch.received.append(part);
        // The other boats' answers wait behind this one.
        let open = self.0.get_mut(&shore).into_iter().flat_map(|round| round.open.values_mut());
        open.for_each(|fetch| fetch.retry_at = now + FETCH_RETRY);
    }

    /// Returns what is to be filed, if the other shore had more.
    pub fn handle_end(&mut self, shore: BoatId, boat: BoatId) -> Option<Filing> {
        let dossier = std::mem::take(&mut self.fetch(shore, boat)?.received);
        if dossier.is_empty() {
            self.handle_filed(shore, boat);
            return None;
        }
        Some(Filing::Fetched { shore, boat, dossier })
    }

    pub fn handle_filed(&mut self, shore: BoatId, boat: BoatId) {
        self.0.get_mut(&shore).map(|round| round.open.remove(&boat));
    }
}
