//! What each boat ran when, as far as shore can know it. There is no I/O or clock here.
//!
//! | Module | What it holds |
//! |---|---|
//! | `when` | A time that is known only to lie in a range. |
//! | `chronicle` | All that shore has of one boat's journal. |
//! | `dossier` | That and the boat's reports, and what another shore lacks of them. |
//! | `filing` | What shore asks of the places that keep chronicles. |
//! | `outline` | A few numbers about a run, which are stored beside it. |
//! | `dating` | Gives each entry the range of its time. |
//! | `timeline` | Turns a chronicle into spans, with every gap among them. |
//! | `leads` | Picks the spans in which a boat may have had a version. |
//!
//! Every time is by shore's wall clock. A boat's own is only ever quoted.

mod chronicle;
mod dating;
mod dossier;
mod filing;
mod leads;
mod outline;
#[cfg(test)]
mod tests;
mod timeline;
mod when;

pub use self::{
    chronicle::{Chronicle, Run},
    dossier::{Dossier, Fingerprints, Reading},
    filing::{DatedPiece, Filed, Filing, Lookup},
    leads::Leads,
    outline::Outline,
    timeline::{Cause, Gap, Span, State, Timeline},
    when::When,
};
