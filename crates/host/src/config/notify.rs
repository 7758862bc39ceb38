//! The routes by which shore wakes someone.

use std::time::Duration;

use serde::Deserialize;

use super::CommandLine;

pub const NO_ROUTE: &str =
    "nobody would be woken by an alert; set `command` or `webhook` under [notify], and restart shore";
const HOW_TO_WAIVE: &str = "If something else watches shore, set `required = false` there";

/// The config's `[notify]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Notify {
    #[serde(deserialize_with = "super::non_blank_command")]
    pub command: Option<CommandLine>,
    pub webhook: Option<Webhook>,
    /// Whether it is a fault to have no route.
    required: bool,
    #[serde(deserialize_with = "crate::quantities::written_duration")]
    pub limit: Duration,
}

impl Default for Notify {
    fn default() -> Self {
        // The limit is a guess: room for a handshake over a satellite.
        Self { command: None, webhook: None, required: true, limit: Duration::from_secs(30) }
    }
}

impl Notify {
    /// Says how alerts leave shore. Fails if they cannot, unless the config waives that.
    pub fn check(&self) -> anyhow::Result<String> {
        match (self.command.is_some() || self.webhook.is_some(), self.required) {
            (true, _) => Ok("alerts have a route, which `driftnet test-notify` tries".into()),
            (false, false) => Ok("alerts have no route, as `required = false` allows".into()),
            (false, true) => anyhow::bail!("{NO_ROUTE}. {HOW_TO_WAIVE}"),
        }
    }
}

/// The address often holds a secret, so no error message repeats it.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Webhook(pub String);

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
