//! A station's records and releases, as a bundle.

use std::{collections::BTreeSet, io::Write};

use anyhow::Result;
use driftnet_node::Ledgers;
use driftnet_release::Release;
use driftnet_shore::Unproven;

use super::proof::{await_proof, refusal};
use crate::{bundle::BundleWriter, client::Client, requests::Request};

/// What goes into an export.
pub struct ExportContents {
    pub ledgers: Ledgers,
    /// Of the releases that are wanted: those whose whole delta the station holds, and the others.
    pub held: Vec<Release>,
    pub lacking: Vec<Release>,
    pub may_be_old: Option<Unproven>,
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
