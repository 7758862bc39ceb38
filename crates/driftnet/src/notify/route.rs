//! The ways out of shore: the operator's command, and a webhook.

use std::{
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    process,
    time::Duration,
};

use serde::Deserialize;

use super::{Notification, webhook::Webhook};
use crate::{
    config::{CommandLine, Config},
    supervisor::{Brand, Supervisor},
};

pub const NO_ROUTE: &str =
    "nobody would be woken by an alert; set `command` or `webhook` under [notify], and restart shore";
const HOW_TO_WAIVE: &str = "If something else watches shore, set `required = false` there";

/// The config's `[notify]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Settings {
    #[serde(deserialize_with = "crate::config::non_blank_command")]
    pub command: Option<CommandLine>,
    webhook: Option<Webhook>,
    /// Whether it is a fault to have no route.
    required: bool,
    #[serde(deserialize_with = "crate::commands::quantities::written_duration")]
    limit: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        // The limit is a guess: room for a handshake over a satellite.
        Self { command: None, webhook: None, required: true, limit: Duration::from_secs(30) }
    }
}

impl Settings {
    /// Says how alerts leave shore. Fails if they cannot, unless the config waives that.
    pub fn check(&self) -> anyhow::Result<String> {
        match (self.command.is_some() || self.webhook.is_some(), self.required) {
            (true, _) => Ok("alerts have a route, which `driftnet test-notify` tries".into()),
            (false, false) => Ok("alerts have no route, as `required = false` allows".into()),
            (false, true) => anyhow::bail!("{NO_ROUTE}. {HOW_TO_WAIVE}"),
        }
    }
}

pub struct Route {
    pub name: &'static str,
    way: Way,
    limit: Duration,
}

enum Way {
    Command { line: CommandLine, folder: PathBuf },
    Webhook(Webhook),
}

impl Route {
    pub fn all(config: &Config) -> Vec<Self> {
        let Settings { command, webhook, limit, .. } = &config.notify;
        let ways = [
            ("command", command.clone().map(|line| Way::Command { line, folder: config.folder.clone() })),
            ("webhook", webhook.clone().map(Way::Webhook)),
        ];
        ways.into_iter().filter_map(|(name, way)| Some(Self { name, way: way?, limit: *limit })).collect()
    }

    /// Blocks until the notification is delivered, or the time limit has passed.
    pub fn send(&self, notification: &Notification) -> Result<(), String> {
        match &self.way {
            Way::Command { line, folder } => run(line, folder, notification, self.limit),
            Way::Webhook(webhook) => webhook.post(&notification.payload().to_string(), self.limit),
        }
    }
}

fn run(
    line: &CommandLine,
    folder: &Path,
    notification: &Notification,
    limit: Duration,
) -> Result<(), String> {
    let json = notification.payload();
    let mut command = Supervisor::command(line, Brand::new("notify", process::id()), false, false);
    command
        .current_dir(folder)
        .env("DRIFTNET_KIND", json["kind"].as_str().unwrap_or_default())
        .env("DRIFTNET_TRACK", notification.track.as_str())
        .env("DRIFTNET_TEXT", &notification.text)
        .env("DRIFTNET_JSON", json.to_string())
        .env_remove("NOTIFY_SOCKET");
    let tag = format!("notify command {} {}", process::id(), notification.id);
    let mut supervisor = UnixStream::pair()
        .and_then(|(socket, far_end)| Supervisor::start(command, tag, socket, far_end))
        .map_err(|error| format!("cannot start its supervisor: {error}"))?;
    let outcome = supervisor.wait(limit);
    supervisor.end();
    outcome.result.map(drop).map_err(|failure| failure.to_string())
}
