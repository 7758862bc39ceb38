//! Writing a station's records and releases to a bundle, which can be carried to any other station.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use driftnet_control::{operations::export::ExportContents, status::words::versions};
use driftnet_host::{files, warn};
use serde_json::json;

use super::{ClientArgs, Format, carried_pauses, carry::numbers, terminal::busy};

#[derive(Args)]
pub struct Export {
    /// The file to make
    file: PathBuf,
    /// Leave out every delta. That is enough for `publish --records` and `rotate`
    #[arg(long)]
    records_only: bool,
    /// Leave out the deltas of this version and older ones, on the default track or that of --track
    #[arg(
        long,
        value_name = "VERSION",
        default_value_t = 0,
        hide_default_value = true,
        conflicts_with = "records_only"
    )]
    after: u32,
    #[command(flatten)]
    station: ClientArgs,
}

impl Export {
    pub fn run(self, format: Format) -> Result<()> {
        let station = self.station.client()?;
        let contents = ExportContents::choose(&station, |release| {
            let is_too_old = release.track() == station.track() && release.version.0 <= self.after;
            !self.records_only && self.station.local.is_about(release.track()) && !is_too_old
        })?;
        files::create_with(&self.file, files::SECRET, |mut file| {
            busy("Exporting", || contents.write(&station, &mut file))
        })
        .map_err(files::in_last_step)?;
        carried_pauses::write(&self.file, &station)?;

        let [held, lacking] = [&contents.held, &contents.lacking].map(Vec::from_iter);
        if !lacking.is_empty() {
            warn(format_args!(
                "Left out, because this station lacks some of the delta: {}.",
                versions(&lacking)
            ));
        }
        if let Some(why) = &contents.may_be_old {
            warn(format_args!(
                "Warning: this export may be old, because {why}. Stations can import it, but `rotate` and `publish` refuse it; for those, {}.",
                why.remedy()
            ));
        }
        let records = contents.ledgers.records().count();
        format.tell(
            json!({ "records": records, "deltas": numbers(&held), "lacking": numbers(&lacking), "may_be_old": contents.may_be_old }),
            format_args!("Exported {records} records. Deltas: {}.", versions(&held)),
        )
    }
}
