//! Which model each boat ran when.
//!
//! - `question`: what an operator can ask, and `moment`: how a time is written.
//! - `answer`: what shore says, as it goes into JSON.
//! - `search`: how shore finds that in its files, and `turns`: how many searches run at once.
//! - `table`: the answer as CSV. `status::history` puts it into words.

mod answer;
mod moment;
mod question;
mod search;
mod table;
mod turns;

pub use self::{
    answer::{BoatHistory, History, Range, Reported, Span, State, Why},
    question::{HistoryArgs, Question},
    search::{Fleet, Unanswerable, is_behind, search},
    table::to_csv,
};
