//! Shore's history on its disks: an SQLite file in the data folder, and another in the second place.
//!
//! - `database`: one file.
//! - `clerks`: the threads that write both, and bring each what only the other has.

mod clerks;
mod database;
#[cfg(test)]
mod tests;

pub use self::{
    clerks::Clerks,
    database::{Database, FILE},
};
