//! Tries the routes by which shore wakes someone.

use anyhow::Result;
use serde_json::json;

use super::{Format, list};
use crate::{
    config::Config,
    control::Client,
    notify::{self, Route},
    warn,
};

/// A shore that runs sends the test itself: its user, sandbox and environment are not this command's.
pub fn test(config: &Config, format: Format) -> Result<()> {
    let shore = Client::new(config);
    let names = if shore.reach().is_ok() {
        shore.test_notify()?
    } else {
        warn(
            "Warning: shore is not running, so this does not show that shore can use the routes. Try again once it is.",
        );
        notify::test(&Route::all(config))?
    };
    format.tell(json!({ "sent_by": names }), format_args!("Sent a test by: {}.", list(&names)))
}
