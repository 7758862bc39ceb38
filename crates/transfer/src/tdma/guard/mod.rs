//! All distrust of beacons. Any captured boat can send one, and under any name unless the fleet is wary and signs its talk.
//!
//! - Unsigned, a schedule takes two beacons that agree on it, which stops altered and replayed ones.
//! - Signed, a word that steers many boats counts only from two of them, or from one that has *proven* itself by sending
//!   symbols faster than a liar can afford to. A lone relay does that in its first turn. A false schedule that gets
//!   past this is bounded by the [limits](super::limits) and the lease.
//! - A claim that comes at second hand needs the same. Until then it is a *rumour*, and matters only to its teller.
//! - A listener that gains nothing of what it is sent weighs less, and is then passed over.
//! - A sender that wins rounds and sends nothing loses its say until it is heard to send. An honest one goes on
//!   sending when it wins, and so gets its say back.

mod credibility;
mod progress;
mod promises;

pub(super) use self::{
    credibility::{Credibility, Rumours},
    progress::ProgressCheck,
    promises::{PromiseCheck, showed},
};
