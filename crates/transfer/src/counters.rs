//! How a strategy is watched: it notes what it does, and each note is both counted and traced.

use std::collections::BTreeMap;

/// How often each event has been noted, by its name and its reason. Most have no reason.
pub type Counters = BTreeMap<(&'static str, &'static str), u64>;

/// `note!(cx, "event", reason, field = value, …)` adds one to that counter, and emits a `tracing` event with the
/// target `transfer`. docs/internals/transfer.md lists the events.
macro_rules! note {
    ($cx:expr, $event:literal, $reason:expr $(, $field:ident = $value:expr)*) => {{
        let reason: &'static str = $reason;
        *$cx.counters.entry(($event, reason)).or_default() += 1;
        tracing::debug!(target: "transfer", boat = $cx.id.0, event = $event, reason $(, $field = $value)*);
    }};
}
