//! How a command finds its station: by a config on this computer, or by shore's address and a token.

use std::{env, fs, path::PathBuf, sync::OnceLock};

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftnet_control::{
    Client,
    api::{ShoreUrl, Shores, TokenSecret},
};
use driftnet_host::config::Config;
use driftnet_node::Radio;
use driftnet_release::TrackName;

use super::StationArgs;

const TOKEN: &str = "DRIFTNET_TOKEN";

#[derive(Args)]
pub struct ClientArgs {
    #[command(flatten)]
    pub(super) local: StationArgs,
    /// Use shore's API at https://HOST:PORT, with the token in $DRIFTNET_TOKEN. Of several shores, one that answers is used
    #[arg(
        long,
        value_name = "URLS",
        env = "DRIFTNET_SHORE",
        value_delimiter = ',',
        conflicts_with = "config"
    )]
    shore: Vec<ShoreUrl>,
    /// Read the token for --shore from this file
    #[arg(long, value_name = "FILE", requires = "shore")]
    token_file: Option<PathBuf>,
    #[arg(skip)]
    loaded: OnceLock<Box<Config>>,
}

impl ClientArgs {
    pub fn client(&self) -> Result<Client> {
        if self.is_remote() {
            Ok(Client::remote(
                Shores::new(self.shore.clone(), self.token()?)?,
                self.track().unwrap_or_default(),
            ))
        } else {
            Ok(Client::new(self.config()?))
        }
    }

    pub fn is_remote(&self) -> bool {
        !self.shore.is_empty()
    }

    /// The fleet's radio. A config gives it even if its station is not running.
    pub fn radio(&self) -> Result<Radio> {
        if self.is_remote() { Ok(self.client()?.about()?.radio) } else { Ok(self.config()?.radio.nominal()) }
    }

    /// The config is read only once, so that a spoilt one is warned of once.
    pub fn config(&self) -> Result<&Config> {
        match self.loaded.get() {
            Some(config) => Ok(config),
            None => self.local.config().map(|config| &**self.loaded.get_or_init(|| config.into())),
        }
    }

    /// The track that `--track` names.
    pub fn track(&self) -> Option<TrackName> {
        self.local.track
    }

    /// No option takes the token itself, since every user of a computer can read its command lines.
    fn token(&self) -> Result<TokenSecret> {
        let Some(file) = &self.token_file else {
            let text = env::var(TOKEN).ok().filter(|text| !text.is_empty()).with_context(|| {
                format!("--shore needs a token in ${TOKEN}, or --token-file; `driftnet token create` at shore makes one")
            })?;
            return text.parse().with_context(|| format!("cannot use ${TOKEN}"));
        };
        ensure!(
            file.to_string_lossy().parse::<TokenSecret>().is_err(),
            "--token-file takes the name of a file, and not the token itself"
        );
        let read = || fs::read_to_string(file)?.parse();
        read().with_context(|| format!("cannot use {}", file.display()))
    }
}
