//! Shore's history on its disks: an SQLite file in the data folder, and another in the second place.
//!
//! - `database`: one file. `runs`, `readings` and `names` are its tables, and `sums` shows damage in them.
//! - `files`: the two files, and what is known to be wrong with each.
//! - `reader`: reads both as one, for questions, backups and other shores.
//! - `clerks`: the threads that write both, and mend them.

mod clerks;
mod database;
mod files;
mod names;
mod reader;
mod readings;
mod runs;
mod sums;
#[cfg(test)]
mod tests;

pub use self::{
    clerks::Clerks,
    database::{Database, FILE},
    files::Files,
    reader::Reader,
};
