//! What each boat ran when, as far as shore can know it. There is no I/O or clock here.
//!
//! | Module | What it holds |
//! |---|---|
//! | `when` | A time that is known only to lie in a range. |
//! | `chronicle` | All that shore has of one boat's journal. |
//! | `filing` | What shore asks of the places that keep chronicles. |
//! | `outline` | Picks the runs that bear on a question. |
//! | `dating` | Narrows each entry's range by those of the others. |
//! | `timeline` | Turns a chronicle into spans, with every gap among them. |
//!
//! Every time is by shore's wall clock. A boat's own is only ever quoted.

mod chronicle;
mod dating;
mod filing;
mod outline;
#[cfg(test)]
mod tests;
mod timeline;
mod when;

pub use self::{
    chronicle::{Chronicle, Run},
    filing::{DatedPiece, Filed, Filing, Reading},
    outline::Outline,
    timeline::{Cause, Gap, Span, State, Timeline},
    when::When,
};
