//! The tokens by which people and pipelines use shore's API.

use anyhow::Result;
use clap::Subcommand;
use driftnet_control::{
    operations::tokens::{Created, NewToken, list, revoke},
    status::words::{self},
};
use driftnet_host::warn;
use driftnet_release::TrackName;
use driftnet_shore::Order;

use super::{ClientArgs, Format};

#[derive(Subcommand)]
pub enum Token {
    /// Make a token, and print it. Shore keeps only its hash
    Create {
        #[command(flatten)]
        new: NewToken,
        #[command(flatten)]
        station: ClientArgs,
    },
    /// List the tokens that are not revoked
    List(ClientArgs),
    /// Make a token worthless, at once
    Revoke {
        name: String,
        #[command(flatten)]
        station: ClientArgs,
    },
    /// After a restore, accept the suspended tokens again. First revoke any that was revoked after the backup
    Confirm(ClientArgs),
}

impl Token {
    pub fn station(&self) -> &ClientArgs {
        let (Self::Create { station, .. }
        | Self::List(station)
        | Self::Confirm(station)
        | Self::Revoke { station, .. }) = self;
        station
    }

    pub fn run(self, format: Format) -> Result<()> {
        let shore = self.station().client()?;
        match self {
            Self::Create { new, .. } => {
                let (created, synced) = new.create(&shore)?;
                let Created { name, role, token } = &created;
                warn(format_args!("Made the {role} token {name}. Keep it secret: it cannot be shown again."));
                format.tell(&created, token).and(synced)
            }
            Self::List(_) => format.print(&list(&shore)?),
            Self::Confirm(_) => {
                if shore.on_track(TrackName::DEFAULT).order(Order::ConfirmTokens)?.may_have_lost_two_people {
                    warn(format_args!("Warning: {}", driftnet_control::status::approval::RULE_MAY_BE_LOST));
                }
                format.print(&list(&shore)?)
            }
            Self::Revoke { name, .. } => {
                let revoked = revoke(&shore, name)?;
                super::stage::warn_unless_witnessed(&shore);
                if revoked.is_unknown {
                    warn(format_args!(
                        "Warning: this shore is cut off, and knows no token of that name. Check the spelling with \
                         `driftnet token list` at another shore."
                    ));
                }
                if !revoked.out_of_touch.is_empty() {
                    warn(format_args!(
                        "Warning: the token may still work at these shores, which have not said that they heard of this: {}. \
                         Revoke it there too.",
                        words::list(&revoked.out_of_touch)
                    ));
                }
                format.tell(&revoked, format_args!("Revoked the token {}.", revoked.revoked))
            }
        }
    }
}
