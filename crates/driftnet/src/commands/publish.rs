//! Making a release. The delta is packed and signed here, so the station never sees the release key.
//! With `--records` it needs no station at all, and can run on a machine that has no network.

use std::{fmt, path::PathBuf};

use anyhow::{Context, Result};
use clap::{ArgGroup, Args};
use driftnet_node::{Ledger, Unconfirmed, transfer::USUAL_HOPS};
use driftnet_release::{Description, Manifest, TrackName, Version, join};
use driftnet_shore::FleetView;
use serde::Serialize;

use super::{
    Format, StationArgs,
    base::{explain, instead_of_a_lost_one, wait_for_build},
    carry::{self, Destination},
    introduced::{Introduced, PublishedFiles},
    last_published::LastPublished,
    new_delta::NewDelta,
    new_model::{NewModel, open_copy},
    restored::caught_up,
    review::{self, Listing},
    terminal::busy,
};
use crate::{BundleWriter, control::Client, forecast::Forecast, identity, keys::Signer, warn};

#[derive(Args)]
#[command(group = ArgGroup::new("unsent").args(["out", "dry_run"]))]
pub struct Publish {
    /// The model: a file or a folder
    model: PathBuf,
    /// Higher than every version so far
    #[arg(long)]
    version: u32,
    /// A short name, such as that of the training run. It is signed, and shown with the version
    #[arg(long, value_name = "TEXT")]
    label: Option<String>,
    /// A line on what has changed. It is signed too
    #[arg(long, value_name = "TEXT")]
    note: Option<String>,
    /// Do not ask about a model that looks broken, bytes that were rolled back, a missing file, or a version far ahead
    #[arg(long)]
    yes: bool,
    /// The version to send the differences from [default: the newest that is not rolled back]
    #[arg(long, value_name = "VERSION")]
    base: Option<u32>,
    /// The fleet's release.key, or a signer: a pkcs11: URI, or command: and a line for the shell
    #[arg(long, value_name = "KEY", required_unless_present = "dry_run")]
    key: Option<PathBuf>,
    /// Show the files, the delta's size and how long it would take to deliver, and sign nothing
    #[arg(long)]
    dry_run: bool,
    /// Sign with no station, going by this `driftnet export`. --config is then read only for its radio
    #[arg(long, value_name = "FILE", requires = "base_model", requires = "unsent")]
    records: Option<PathBuf>,
    /// Your own copy of the base version's model [default: the station's]
    #[arg(long, value_name = "PATH")]
    base_model: Option<PathBuf>,
    #[command(flatten)]
    station: StationArgs,
    #[command(flatten)]
    destination: Destination,
}

impl Publish {
    pub fn run(self, format: Format) -> Result<()> {
        let (label, note) = (self.label.clone().unwrap_or_default(), self.note.clone().unwrap_or_default());
        let description = Description { label, note };
        description.validate().context("boats would refuse this release")?;
        let config = self.station.config()?;
        let station = Client::new(&config);
        let (ledger, fleet) = self.past(&station)?;
        let hops = fleet.as_ref().map_or(USUAL_HOPS, FleetView::depth);
        let base = self.base.map(Version).or_else(|| instead_of_a_lost_one(&ledger, fleet.as_ref()?));
        let deliveries = fleet.map(|fleet| fleet.history.deliveries).unwrap_or_default();
        let key = self.key.as_ref().filter(|_| !self.dry_run);
        let public = ledger.trust().release_key(config.track);
        let public = public.context("the track's release key is retired; import the fleet's amendments")?;
        let key_file = self.key.as_deref().filter(|key| !Signer::is_named_by(key));
        let last = key.and(key_file).map(|path| LastPublished::beside(path, &public, &ledger));
        let published = PublishedFiles::open(key_file, self.records.is_none().then_some(&station));
        let key = key.map(|path| identity::read_key(path, &public)).transpose()?;
        let version = Version(self.version);
        let base = ledger.base_for(version, base)?;
        last.iter().try_for_each(|last| last.ensure_below(version))?;
        let model = NewModel::open(&self.model)?;
        let must_ask = key.is_some() && !self.yes;
        model.inspect_for(config.track, must_ask)?;

        let base_model = match &self.base_model {
            Some(path) => open_copy(path, base.model)?,
            None => wait_for_build(&station, &config, base)?,
        };
        let unread = |error| match self.base_model {
            Some(_) => error,
            None => explain(&station, base.version, error),
        };
        let (hints, unparsed) = driftnet_tensors::hints(&base_model, &model.files);
        unparsed.iter().for_each(|file| warn(format_args!("Warning: {file}.")));
        let radio = config.radio.nominal();
        let cut = |len| driftnet_node::cut(&radio, hops, len);
        let (packed, compared) = join(
            || NewDelta::pack(base, &base_model, &model.files, &hints, cut),
            || {
                anyhow::Ok((
                    Listing::new(&base_model, &model.files)?,
                    Introduced::find(&base_model, &model.files)?,
                ))
            },
        );
        let packed = packed
            .inspect_err(|_| _ = self.base_model.is_none().then(|| station.doubt(base.version)))
            .with_context(|| format!("cannot make a delta from version {}", base.version))
            .map_err(unread)?;
        let forecast = Forecast::new(version, base.version, &packed.delta, radio, &deliveries);
        forecast.warn_if_slow();
        super::fit::warn_if_unfitted(&model.files, packed.delta.len, base, &base_model, &ledger);
        let (files, introduced) =
            compared.context("cannot compare the model with its base").map_err(unread)?;
        let mut concerns = review::concerns(&ledger, version, packed.outline.model, &files);
        concerns.extend(published.concerns(&ledger, &introduced));
        model.ensure_unchanged(packed.outline.model)?;
        let preview = Preview { forecast, description: description.clone(), files, left_out: model.left_out };
        if key.is_some() {
            warn(&preview);
        }
        review::raise(concerns, must_ask)?;
        let Some(key) = key else { return format.print(&preview) };

        let manifest = Manifest {
            version,
            epoch: ledger.trust().epoch(),
            model: packed.outline.model,
            delta: Some(packed.delta.clone()),
            description,
        };
        let record =
            manifest.sign_for(config.track, &key, ledger.trust()).context("nothing was published")?;
        let release = record.content.release().expect("a manifest was signed");
        busy("Trying the delta", || packed.try_out(release, base, &base_model))
            .with_context(|| {
                format!(
                    "version {} changed while it was being read, so nothing was published; try again",
                    base.version
                )
            })
            .map_err(unread)?;

        let delivered = self.destination.deliver(packed.delta.len, &station, |out| {
            let mut bundle = BundleWriter::new(out, &ledger)?;
            bundle.delta(&record, packed.chunks(release))?;
            Ok(bundle.finish().map(drop)?)
        });
        // One that is synced nowhere is at sea too, and is just what a restart makes shore forget.
        let is_out = delivered
            .as_ref()
            .err()
            .is_none_or(|error| error.is::<Unconfirmed>() || error.is::<crate::Unfinished>());
        last.iter().filter(|_| is_out && self.destination.is_station()).for_each(|last| last.note(version));
        if is_out {
            published.note(release.model, &introduced);
        }
        delivered?;
        if self.destination.is_station() {
            carry::tell_of_copies(&station, release);
        }
        format.print(&Published(preview, config.track))
    }

    /// The records, and what shore knows of the fleet if shore is there to ask.
    fn past(&self, station: &Client) -> Result<(Ledger, Option<FleetView>)> {
        if let Some(path) = &self.records {
            let ledgers =
                carry::read_records(path, None).with_context(|| format!("cannot use {}", path.display()))?;
            return Ok((ledgers.into_ledger(station.track())?, None));
        }
        let fleet =
            caught_up(station)?.fleet.context("only shore can publish; name its config with --config")?;
        Ok((station.outline()?, Some(fleet)))
    }
}

#[derive(Serialize)]
struct Preview {
    #[serde(flatten)]
    forecast: Forecast,
    description: Description,
    files: Listing,
    left_out: Vec<String>,
}

impl fmt::Display for Preview {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if !self.description.is_empty() {
            writeln!(f, "{}", self.description)?;
        }
        write!(f, "{}{}", self.files, self.forecast)
    }
}

#[derive(Serialize)]
#[serde(transparent)]
struct Published(Preview, #[serde(skip)] TrackName);

impl fmt::Display for Published {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (version, flag) = (self.0.forecast.version, self.1.flag());
        write!(f, "Signed version {version}. No boat runs it until `driftnet rollout {version}{flag}`.")
    }
}
