//! Tries the routes by which shore wakes someone.

use anyhow::Result;
use driftnet_control::status::words::list;
use driftnet_daemon::notify::{self, Route};
use driftnet_host::warn;
use serde_json::json;

use super::{ClientArgs, Format};

/// A shore that runs sends the test itself: its user, sandbox and environment are not this command's.
pub fn test(station: &ClientArgs, format: Format) -> Result<()> {
    let config = (!station.is_remote()).then(|| station.local.config_as_written()).transpose()?;
    let shore = station.client()?;
    let names = if let Some(config) = config.filter(|_| shore.reach().is_err()) {
        warn(
            "Warning: shore is not running, so this does not show that shore can use the routes. Try again once it is.",
        );
        notify::test(&Route::all(&config))?
    } else {
        shore.test_notify()?
    };
    format.tell(json!({ "sent_by": names }), format_args!("Sent a test by: {}.", list(&names)))
}
