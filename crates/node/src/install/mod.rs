//! From records and chunks to a running model: promises 2, 3 and 4 are kept here.

mod activator;
mod builder;
mod detector;
mod freight;
mod goals;
mod read_errors;
mod route;
mod scrubber;
mod search;
mod shelf;

pub(crate) use self::{
    activator::{Activator, SUSPICIOUS_TRIES},
    builder::{Builder, Stock},
    goals::Goals,
    route::is_at_hand,
    search::Search,
    shelf::Shelf,
};
pub(crate) use self::{
    read_errors::{LASTING, ReadErrors},
    scrubber::Scrubber,
};
