//! What shore asks of each place that keeps the history, and the answers.

use driftnet_release::{
    BoatId, TrackName,
    journal::{Piece, Receipt, RunId, Tag},
};

use crate::{Chronicle, Dossier, Fingerprints, Reading, Run, When};

#[derive(Clone, Debug)]
pub enum Filing {
    /// [File](DatedPiece::file) it. Once that is synced, answer with [`Filed::Piece`].
    Piece(DatedPiece),
    /// The boat's name comes before all else of it, and is kept even once the boat has been revoked.
    Name(BoatId, String),
    Reading(BoatId, TrackName, Reading),
    /// [Add](Chronicle::add) these runs from another shore.
    Runs(BoatId, Vec<Run>),
    /// Add all that a shore has sent of the boat, but only the readings that are [news](Dossier::keep_news). Once that is synced,
    /// answer with [`Filed::Fetched`].
    Fetched {
        shore: BoatId,
        boat: BoatId,
        dossier: Dossier,
    },
    /// [Answer](Lookup::answer) once, from what both places have of the boat.
    Read(BoatId, Lookup),
}

/// Why shore reads what it has of a boat.
#[derive(Clone, Debug)]
pub enum Lookup {
    Chronicle,
    /// To ask this shore for what else it has.
    ToAsk(BoatId),
    /// This shore has asked, and has so much.
    ToTell(BoatId, Fingerprints),
}

impl Lookup {
    pub fn needs_readings(&self) -> bool {
        !matches!(self, Self::Chronicle)
    }

    pub fn answer(&self, boat: BoatId, own: Dossier) -> Filed {
        match *self {
            Self::Chronicle => Filed::Chronicle(boat, own.runs.into_iter().collect()),
            Self::ToAsk(shore) => Filed::ToAsk { shore, boat, own: own.fingerprints() },
            Self::ToTell(shore, ref theirs) => Filed::ToTell { shore, boat, more: own.beyond(theirs) },
        }
    }
}

/// A place that fails gives no answer.
#[derive(Clone, Debug)]
pub enum Filed {
    Piece(BoatId, Tag, Receipt),
    Chronicle(BoatId, Chronicle),
    ToAsk {
        shore: BoatId,
        boat: BoatId,
        own: Fingerprints,
    },
    ToTell {
        shore: BoatId,
        boat: BoatId,
        more: Dossier,
    },
    Fetched {
        shore: BoatId,
        boat: BoatId,
    },
    /// The place has begun a new file, so shore may have lost some of what it had fetched.
    BegunAgain,
}

/// A verified piece of a journal, with what shore can tell of its times.
#[derive(Clone, Debug)]
pub struct DatedPiece {
    pub boat: BoatId,
    pub tag: Tag,
    /// The entry just before the piece, unless the boat no longer has that.
    after: Option<(RunId, u32)>,
    runs: Vec<Run>,
}

impl DatedPiece {
    pub fn new(piece: &Piece, tag: Tag, written: When) -> Self {
        let dated = piece.pages.iter().map(|page| {
            Run::of(page, |uptime_ms| match page.boot == piece.boot {
                true => written.moved(piece.uptime_ms, uptime_ms),
                false => When::by(written.latest),
            })
        });
        let first = piece.pages.first().filter(|_| !piece.is_oldest);
        let after = first.and_then(|page| Some((page.run, page.first.checked_sub(1)?)));
        Self { boat: piece.boat, tag, after, runs: dated.collect() }
    }

    /// The only runs that [`file`](Self::file) reads or changes.
    pub fn run_ids(&self) -> impl Iterator<Item = RunId> {
        self.runs.iter().map(|run| run.id)
    }

    /// Keeps the piece only if the chronicle has the entry before it, so that a receipt also covers all that came earlier.
    pub fn file(&self, chronicle: &mut Chronicle) -> Filed {
        let has = |(run, number)| chronicle.0.get(&run).is_some_and(|run: &Run| run.has(number));
        let receipt = if self.after.is_none_or(has) { Receipt::Kept } else { Receipt::Lacking };
        if receipt == Receipt::Kept {
            self.runs.iter().for_each(|run| chronicle.add(run));
        }
        Filed::Piece(self.boat, self.tag, receipt)
    }
}
