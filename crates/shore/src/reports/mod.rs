//! What the boats have reported, and what shore learns from that.
//!
//! - `table`, `boots`: each boat's latest report, and the starts of the boat that put its reports in order.
//! - `last_words`: what lost boats had in hand, by their neighbours' word.
//! - `answers`: the replies that boats wait for while they change their program or config.
//! - `second_shore`: which of two shores that hear each other only by radio takes the reports.

mod answers;
mod boots;
mod confirmations;
mod last_words;
mod second_shore;
mod table;

pub use self::table::Heard;
pub(crate) use self::{
    answers::{Answers, room_in},
    second_shore::{LEADER, SecondShore},
    table::{Fate, LastRan, ReportTable},
};
