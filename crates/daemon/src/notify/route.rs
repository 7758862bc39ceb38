//! The ways out of shore: the operator's command, and a webhook.

use std::{
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    process,
    time::Duration,
};

use driftnet_host::config::{CommandLine, Config, Notify, Webhook};

use super::{Notification, webhook};
use crate::supervisor::{Brand, Supervisor};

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
        let Notify { command, webhook, limit, .. } = &config.notify;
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
            Way::Webhook(to) => webhook::post(to, &notification.payload().to_string(), self.limit),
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
    let mut command = Supervisor::command(line, Brand::new("notify", process::id()), false, false, None);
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
