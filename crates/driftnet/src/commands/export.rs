//! Writing a station's records and releases to a bundle, which can be carried to any other station.

use std::{collections::BTreeSet, io::Write, path::PathBuf};

use anyhow::Result;
use clap::Args;
use driftnet_node::Ledgers;
use driftnet_release::Release;
use driftnet_shore::Unproven;
use serde_json::json;

use super::{
    ClientArgs, Format,
    carry::{numbers, versions},
    restored::{await_proof, refusal},
    terminal::busy,
};
use crate::{
    BundleWriter,
    control::{Client, Request},
    files, warn,
};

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

/// What goes into an export.
pub struct ExportContents {
    ledgers: Ledgers,
    /// Of the releases that are wanted: those whose whole delta the station holds, and the others.
    held: Vec<Release>,
    lacking: Vec<Release>,
    may_be_old: Option<Unproven>,
}

impl ExportContents {
    pub fn choose(station: &Client, wants_delta: impl Fn(&Release) -> bool) -> Result<Self> {
        let (_, may_be_old) = await_proof(station)?;
        // Such a shore has nothing but its backup to give.
        if let Some(why @ Unproven::Restored) = may_be_old {
            return Err(refusal(why));
        }
        let (ledgers, kept) = (station.ledgers()?, station.about()?.deltas_kept);
        let listed = station.every_status()?.into_iter().flat_map(|track| track.status.releases);
        let whole: BTreeSet<_> =
            listed.filter(|it| it.held_bytes == it.delta_bytes).map(|it| it.id).collect();
        let releases = ledgers.iter().flat_map(|ledger| ledger.in_demand(kept).into_iter().rev());
        let wanted = releases.filter(|release| wants_delta(release)).cloned();
        let (held, lacking) = wanted.partition(|release| whole.contains(&release.id().0.to_string()));
        Ok(Self { ledgers, held, lacking, may_be_old })
    }

    /// For a caller who would not see a warning.
    pub fn if_current(self) -> Result<Self> {
        self.may_be_old.clone().map_or(Ok(self), |why| Err(refusal(why)))
    }

    /// The records of every track go in, or a rotation that was made from the export would withdraw the other tracks' releases.
    pub fn write(&self, station: &Client, out: &mut dyn Write) -> Result<()> {
        let Self { ledgers, held, .. } = self;
        let mut bundle = match self.may_be_old {
            None => BundleWriter::export(out, ledgers.main())?,
            Some(_) => BundleWriter::unproven_export(out, ledgers.main())?,
        };
        let mut of_others =
            ledgers.records().filter(|it| it.content.track().is_some_and(|it| !it.is_default()));
        of_others.try_for_each(|record| bundle.record(record))?;
        for release in held {
            let manifest = ledgers.records().find(|record| record.content.release() == Some(release));
            let out = bundle.begin_delta(manifest.expect("a release comes from its manifest"))?;
            station.download(Request::Delta(release.id()), out)?;
        }
        Ok(bundle.finish().map(drop)?)
    }
}
