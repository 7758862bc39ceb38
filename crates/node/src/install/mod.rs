//! From records and chunks to a running model: promises 2, 3 and 4 are kept here.
//!
//! | Modules | Their job |
//! |---|---|
//! | `installed` | Knows which versions are on the disk, and which of them are fallbacks. |
//! | `goals`, `upgrade`, `builder`, `relay_set` | Choose the versions to build, and the chunks to fetch. |
//! | `search` | Finds a whole model when its deltas are gone. |
//! | `activator`, `retries` | Give the detector one version after another. |
//! | `detector`, `has`, `holdings`, `watchdog` | Track what the detector may have, and stop it if that is forbidden. |
//! | `scrubber`, `parities`, `read_errors` | Find corruption. |

mod activator;
mod builder;
mod detector;
mod goals;
mod has;
mod holdings;
mod installed;
mod parities;
mod pause;
mod read_errors;
mod relay_set;
mod retries;
mod scrubber;
mod search;
mod streak;
pub(crate) mod timers;
mod upgrade;
mod watchdog;

pub(crate) use self::{
    activator::{Activator, Outlook, SUSPICIOUS_TRIES},
    builder::{BuildInputs, Builder, Damage},
    goals::{Goals, in_reserve, needed_again},
    installed::Installed,
    parities::Parities,
    pause::Pause,
    read_errors::ReadErrors,
    retries::Retries,
    scrubber::Scrubber,
    search::Search,
    upgrade::is_at_hand,
};
pub use self::{
    has::Has,
    timers::{LOADED_BY, STOP_AFTER, STOP_LIMIT},
    watchdog::Stop,
};
