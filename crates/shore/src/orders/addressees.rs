//! The boats that a hold, or a request for logs, is for.

use std::fmt;

use driftnet_release::Selection;
use serde::{Deserialize, Serialize};

/// The audit log names at most this many boats of one order.
const MOST_NAMED: usize = 20;

/// The boats with these names or, if there are none, those that the labels pick.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Addressees {
    pub names: Vec<String>,
    pub labels: Selection,
}

impl fmt::Display for Addressees {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.names.split_at(self.names.len().min(MOST_NAMED)) {
            ([], _) if self.labels.is_everyone() => write!(f, "every boat"),
            ([], _) => write!(f, "the boats that `{}` picks", self.labels),
            (named, []) => write!(f, "{}", named.join(", ")),
            (named, more) => write!(f, "{} and {} more", named.join(", "), more.len()),
        }
    }
}
