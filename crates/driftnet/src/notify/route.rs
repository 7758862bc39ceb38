//! The ways out of shore: the operator's command, and a webhook.

use std::{os::unix::net::UnixStream, path::PathBuf, process, time::Duration};

use serde::Deserialize;

use super::Notification;
use crate::{
    config::{CommandLine, Config},
    supervisor::{Brand, Supervisor},
};

/// curl brings TLS, proxies and the system's certificates, and keeps them out of the process that holds the rollout key.
/// The address goes in on stdin, since it often holds a secret. Only a status of 2xx says that it was delivered.
const POST: &str = r#"status=$(printf 'url = "%s"' "$DRIFTNET_WEBHOOK" | curl --config - --globoff --silent --show-error \
    --output /dev/null --write-out '%{http_code}' --header 'Content-Type: application/json' --data-raw "$DRIFTNET_JSON") || exit
    case $status in 2??) ;; *) echo "HTTP status $status" >&2; exit 1 ;; esac"#;

/// The config's `[notify]`.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Settings {
    command: Option<CommandLine>,
    webhook: Option<Webhook>,
    #[serde(with = "humantime_serde")]
    limit: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        // A guess: room for a handshake over a satellite.
        Self { command: None, webhook: None, limit: Duration::from_secs(30) }
    }
}

#[derive(Debug, Deserialize)]
#[serde(try_from = "String")]
struct Webhook(String);

impl TryFrom<String> for Webhook {
    type Error = &'static str;

    fn try_from(url: String) -> Result<Self, Self::Error> {
        let is_plain = url.bytes().all(|byte| byte.is_ascii_graphic() && !b"\"\\".contains(&byte));
        let is_http = url.starts_with("https://") || url.starts_with("http://");
        (is_plain && is_http)
            .then_some(Self(url))
            .ok_or("write an address that begins with https:// or http://")
    }
}

pub struct Route {
    pub name: &'static str,
    line: CommandLine,
    webhook: Option<String>,
    folder: PathBuf,
    limit: Duration,
}

impl Route {
    pub fn all(config: &Config) -> Vec<Self> {
        let Settings { command, webhook, limit } = &config.notify;
        let route =
            |name, line, webhook| Self { name, line, webhook, folder: config.folder.clone(), limit: *limit };
        let post = CommandLine { program: "/bin/sh".into(), arguments: vec!["-c".into(), POST.into()] };
        let command = command.clone().map(|line| route("command", line, None));
        let webhook = webhook.as_ref().map(|Webhook(url)| route("webhook", post, Some(url.clone())));
        command.into_iter().chain(webhook).collect()
    }

    /// Blocks until it is delivered, or the time limit has passed.
    pub fn send(&self, notification: &Notification) -> Result<(), String> {
        let json = serde_json::to_value(notification).expect("it is plain data");
        let mut command =
            Supervisor::command(&self.line, Brand::new("notify", std::process::id()), false, false);
        command
            .current_dir(&self.folder)
            .env("DRIFTNET_KIND", json["kind"].as_str().unwrap_or_default())
            .env("DRIFTNET_TEXT", &notification.text)
            .env("DRIFTNET_JSON", json.to_string())
            .envs(self.webhook.iter().map(|url| ("DRIFTNET_WEBHOOK", url)))
            .env_remove("NOTIFY_SOCKET");
        let tag = format!("notify {} {} {}", self.name, process::id(), notification.id);
        let mut supervisor = UnixStream::pair()
            .and_then(|(socket, far_end)| Supervisor::start(command, tag, socket, far_end))
            .map_err(|error| format!("cannot start its supervisor: {error}"))?;
        let outcome = supervisor.wait(self.limit);
        supervisor.end();
        outcome.result.map(drop).map_err(|failure| failure.to_string())
    }
}
