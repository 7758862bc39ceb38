//! What the operator is told of a rollback that has not yet left the station.

use anyhow::Result;

use crate::client::Client;

const NOT_SHARED: &str = "Warning: the rollback is saved here, but no other station has said that it has it. This one goes on \
    sending it. If this computer is lost first, give the rollback again.";
const NEITHER_SYNCED_NOR_SHARED: &str = "Warning: the rollback is in force here, but no other station has said that it has it. \
    This one goes on sending it. If it is lost here first, give the rollback again.";

/// The warning for a rollback that no other station confirms in time.
pub fn unless_shared(station: &Client, synced: &Result<()>) -> Option<&'static str> {
    (!station.is_soon_in_step()).then_some(if synced.is_ok() {
        NOT_SHARED
    } else {
        NEITHER_SYNCED_NOR_SHARED
    })
}
