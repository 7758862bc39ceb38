//! Which model each boat ran when.
//!
//! - `question`: what an operator can ask.
//! - `answer`: what shore says, as it goes into JSON.
//! - `search`: how shore finds that in its database.
//! - `table`: the answer as CSV. `status::history` puts it into words.

mod answer;
mod question;
mod search;
mod table;

pub use self::{
    answer::{BoatHistory, History, Range, Reported, Span, State, Why},
    question::{HistoryArgs, Question},
    search::{Fleet, Unanswerable, search},
    table::to_csv,
};
