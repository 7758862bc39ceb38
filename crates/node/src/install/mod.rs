//! From records and chunks to a running model: promises 2, 3 and 4 are kept here.

mod activator;
mod builder;
mod detector;
mod goals;
mod holdings;
mod installed;
mod parities;
mod read_errors;
mod relay_set;
mod retries;
mod scrubber;
mod search;
mod streak;
mod timers;
mod upgrade;
mod watchdog;

pub(crate) use self::{
    activator::{Activator, Outlook, SUSPICIOUS_TRIES},
    builder::{Builder, Damage, Stock},
    goals::{Goals, in_reserve, needed_again},
    installed::Installed,
    parities::Parities,
    read_errors::{LASTING, ReadErrors},
    retries::Retries,
    scrubber::{BUSY_FOR, Scrubber},
    search::Search,
    upgrade::is_at_hand,
};
pub use self::{timers::LOADED_BY, watchdog::Stop};
