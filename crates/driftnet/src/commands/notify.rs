//! Tries the routes by which shore wakes someone.

use anyhow::{Result, anyhow, ensure};
use serde_json::json;

use super::{Format, list};
use crate::{
    config::Config,
    notify::{self, Kind, Notification, Route},
};

pub fn test(config: &Config, format: Format) -> Result<()> {
    let routes = Route::all(config);
    ensure!(!routes.is_empty(), "nobody would be woken; set `command` or `webhook` under [notify]");
    let text = "This is a test from Driftnet's shore station.".into();
    let notification = Notification::new(Kind::Test, notify::unix_s(), text);
    for route in &routes {
        route.send(&notification).map_err(|reason| anyhow!("the {} failed: {reason}", route.name))?;
    }
    let names: Vec<_> = routes.iter().map(|route| route.name).collect();
    format.tell(json!({ "sent_by": names }), format_args!("Sent a test by: {}.", list(&names)))
}
