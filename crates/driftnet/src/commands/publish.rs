//! Making a release. The delta is packed and signed here, so the station never sees the release key.
//! With `--records` it needs no station at all, and can run on a machine that has no network.

use std::{fmt, path::PathBuf};

use anyhow::{Context, Error, Result, ensure};
use clap::{ArgGroup, Args};
use driftnet_control::{Client, bundle::BundleWriter, operations::proof::caught_up};
use driftnet_host::{identity, keys::OutsideSigner, warn};
use driftnet_node::{Ledger, Radio, RadioNumber, ReleaseStatus, Unconfirmed, transfer::USUAL_HOPS};
use driftnet_release::{
    Allowance, Cut, Delta, Description, Manifest, Record, Release, TrackName, Verified, Version, join,
};
use driftnet_shore::FleetView;
use driftnet_store::ModelFiles;
use serde::Serialize;
use tempfile::TempDir;

use super::{
    ClientArgs, Format,
    base::{explain, from_shore, instead_of_a_lost_one},
    carry::{self, Destination},
    introduced::{LargeFile, PublishedFiles},
    last_published::LastPublished,
    model_parts::Parts,
    new_delta::NewDelta,
    new_model::NewModel,
    review::{self, Listing},
    terminal::busy,
};
use crate::forecast::Forecast;

#[derive(Args)]
#[command(group = ArgGroup::new("unsent").args(["out", "dry_run"]))]
pub struct Publish {
    /// The model: a file or a folder
    model: PathBuf,
    /// Higher than every version so far, or the one that this very model has already [default: the next unused one, unless the newest is this very model]
    #[arg(long)]
    version: Option<u32>,
    /// A short name, such as that of the training run. It is signed, and shown with the version
    #[arg(long, value_name = "TEXT")]
    label: Option<String>,
    /// A line on what has changed. It is signed too
    #[arg(long, value_name = "TEXT")]
    note: Option<String>,
    /// Do not ask about a model that looks broken, bytes that were rolled back, a file that is missing or left out, or a version far ahead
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
    parts: Parts,
    #[command(flatten)]
    station: ClientArgs,
    #[command(flatten)]
    destination: Destination,
}

/// What `publish` knows before it looks at the model.
struct Past {
    station: Client,
    ledger: Ledger,
    radio: Radio,
    /// The share of the first radio that other traffic leaves, as far as is known.
    air_left: f64,
    /// These two are known only if shore is there to ask.
    fleet: Option<FleetView>,
    releases: Vec<ReleaseStatus>,
}

/// A model's delta, and how the model differs from its base.
struct Packed<'a> {
    base: &'a Release,
    base_model: ModelFiles,
    new: NewDelta,
    files: Listing,
    large_files: Vec<LargeFile>,
    /// A sentence for each file that looks ruined beside the base's.
    doubts: Vec<String>,
    _download: Option<TempDir>,
}

impl Publish {
    pub fn run(self, format: Format) -> Result<()> {
        let (label, note) = (self.label.clone().unwrap_or_default(), self.note.clone().unwrap_or_default());
        let description = Description { label, note };
        description.validate().context("boats would refuse this release")?;
        let past = self.past()?;
        let model = NewModel::open(&self.model, &self.parts)?;
        let preview = match self.earlier_release_of(&model, &past.ledger)? {
            Some(earlier) => self.repeat(earlier, model, &description, &past)?,
            None => self.make(model, description, &past)?,
        };
        if self.dry_run {
            format.print(&preview)
        } else {
            format.print(&Published(preview, past.ledger.track()))
        }
    }

    fn past(&self) -> Result<Past> {
        let station = self.station.client()?;
        if let Some(path) = &self.records {
            let ledgers =
                carry::read_records(path, None).with_context(|| format!("cannot use {}", path.display()))?;
            let (ledger, radio) = (ledgers.into_ledger(station.track())?, self.station.radio()?);
            return Ok(Past { station, ledger, radio, air_left: 1.0, fleet: None, releases: Vec::new() });
        }
        let shore = caught_up(&station)?;
        ensure!(shore.fleet.is_some(), "only shore can publish; name its config with --config");
        let (ledger, radio) = (station.outline()?, self.station.radio()?);
        let has_all = shore.status.air_order.is_some_and(|it| it.allowance == Allowance::All);
        let air_left = shore.yielding(RadioNumber::FIRST).filter(|_| !has_all).map_or(1.0, |it| it.share);
        Ok(Past { station, ledger, radio, air_left, fleet: shore.fleet, releases: shore.status.releases })
    }

    /// The release that an earlier run of the same command made: one with this model and this number, or the newest number.
    fn earlier_release_of<'a>(&self, model: &NewModel, ledger: &'a Ledger) -> Result<Option<&'a Release>> {
        let version = self.version.map_or(ledger.releases()[0].version, Version);
        let is_sent = !self.dry_run && self.destination.is_station();
        Ok(match ledger.live_release(version) {
            Ok(release) if is_sent && !release.is_factory() && model.is(release.model)? => Some(release),
            _ => None,
        })
    }

    fn make(&self, model: NewModel, description: Description, past: &Past) -> Result<Preview> {
        let Past { station, ledger, .. } = past;
        let key = self.key.as_ref().filter(|_| !self.dry_run);
        let public = ledger.trust().release_key(ledger.track());
        let public = public.context("the track's release key is retired; import the fleet's amendments")?;
        let key_file = self.key.as_deref().filter(|key| !OutsideSigner::is_named_by(key));
        let last = key.and(key_file).map(|path| LastPublished::beside(path, &public, ledger));
        let published = PublishedFiles::open(key_file, self.records.is_none().then_some(station))?;
        let key = key.map(|path| identity::read_key(path, &public)).transpose()?;
        let withdrawn = published.withdrawn(ledger);
        let version = withdrawn.number(self.version)?;
        let base = self.base.map(Version).or_else(|| instead_of_a_lost_one(ledger, past.fleet.as_ref()?));
        let base = ledger.base_for(version, base)?;
        if let Some(Err(lost)) = last.as_ref().map(|last| last.ensure_below(version)) {
            // The note was read after the ledger, so it may only be the newer of the two.
            let is_taken = || station.outline().is_ok_and(|now| now.releases()[0].version >= version);
            ensure!(
                self.records.is_none(),
                "this key has published version {version} or a later one, which the export lacks; export again"
            );
            ensure!(
                !is_taken(),
                "another run has just published version {version} or a later one; try again"
            );
            return Err(lost);
        }
        let must_ask = key.is_some() && !self.yes;
        model.inspect_for(ledger.track(), must_ask)?;

        let hops = past.fleet.as_ref().map_or(USUAL_HOPS, FleetView::depth);
        let packed = self.pack(&model, base, station, |len| driftnet_node::cut(&past.radio, hops, len))?;
        let (digest, delta) = (packed.new.outline.model, &packed.new.delta);
        let epoch = ledger.trust().epoch();
        let manifest = Manifest { version, epoch, model: digest, delta: Some(delta.clone()), description };
        let preview =
            Preview::new(&manifest, past.forecast(version, Some(base), delta), &packed.files, &model);
        match packed.files.advice_to_unpack(delta.len) {
            Some(advice) => warn(format_args!("Warning: {advice}")),
            None => preview.forecast.warn_if_slow(),
        }
        super::fit::warn_if_unfitted(&model.files, delta.len, base, &packed.base_model, ledger);
        let mut concerns = review::concerns(ledger, &withdrawn, version, digest, &packed.files);
        concerns.extend(packed.doubts.iter().cloned().chain(model.lost_change(&packed.files)));
        let introduced = published.introduced(ledger, base, &packed.large_files);
        concerns.extend(introduced.iter().filter_map(|(_, concern)| concern.clone()));
        if key.is_some() {
            warn(&preview);
        }
        review::raise(concerns, must_ask)?;
        let Some(key) = key else { return Ok(preview) };

        let record =
            manifest.sign_for(ledger.track(), &key, ledger.trust()).context("nothing was published")?;
        // This comes first, since the reply may be lost. The files of a release that never arrives count for nothing.
        published.note_files(&manifest, introduced.iter().map(|&(file, _)| file));
        let delivered = self.deliver(&record, &packed, past);
        // A release that is synced nowhere is at sea too, and is just what a restart makes shore forget.
        let is_out = delivered
            .as_ref()
            .err()
            .is_none_or(|error| error.is::<Unconfirmed>() || error.is::<driftnet_host::Unfinished>());
        last.iter().filter(|_| is_out && self.destination.is_station()).for_each(|last| last.note(version));
        is_out.then(|| published.note_release(ledger, &manifest));
        delivered?;
        if self.destination.is_station() {
            carry::tell_of_copies(station, record.content.release().expect("a manifest was signed"));
        }
        Ok(preview)
    }

    /// Signs nothing. The earlier run may have ended badly, so this hands shore the manifest again to have it synced, and
    /// the delta too if shore lacks that.
    fn repeat(
        &self,
        release: &Release,
        model: NewModel,
        description: &Description,
        past: &Past,
    ) -> Result<Preview> {
        let (Past { station, ledger, .. }, version) = (past, release.version);
        review::raise(model.questions(), !self.yes)?;
        let lost = || {
            format!(
                "shore lacks version {version}, which cannot be made again; publish with a higher --version"
            )
        };
        let record = ledger.records().find(|record| record.content.release() == Some(release));
        let record = record.expect("a release comes from its manifest");
        let (delta, base) = (release.delta.as_ref().with_context(lost)?, ledger.base_of(release));
        if past.releases.iter().any(|it| it.version == version && it.held_bytes == it.delta_bytes) {
            let mut bundle = BundleWriter::new(Vec::new(), ledger)?;
            bundle.record(record)?;
            station.submit(&bundle.finish()?[..])?;
        } else {
            let packed =
                self.pack(&model, base.with_context(lost)?, station, |_| delta.cut).with_context(lost)?;
            ensure!(packed.new.delta == *delta, lost());
            self.deliver(record, &packed, past)?;
        }
        if *description != release.description {
            warn(format_args!(
                "Warning: version {version} keeps the label and the note that it was signed with."
            ));
        }
        carry::tell_of_copies(station, release);
        let preview = Preview::new(release, past.forecast(version, base, delta), &Listing::default(), &model);
        Ok(Preview { already_published: true, ..preview })
    }

    /// `cut` is told the delta's length.
    fn pack<'a>(
        &self,
        model: &NewModel,
        base: &'a Release,
        station: &Client,
        cut: impl FnOnce(u64) -> Cut,
    ) -> Result<Packed<'a>> {
        let (base_model, _download) = match &self.base_model {
            Some(path) => (self.parts.open_copy(path, base.model)?, None),
            None => from_shore(station, base)?,
        };
        let (hints, unparsed) = driftnet_tensors::hints(&base_model, &model.files);
        unparsed.iter().for_each(|file| warn(format_args!("Warning: {file}.")));
        let is_model = driftnet_host::own_tracks::kind_of(base.track()).is_none();
        let compare = || {
            anyhow::Ok((
                Listing::new(&base_model, &model.files, |path| model.origin_of(path))?,
                LargeFile::find(&base_model, &model.files)?,
                if is_model { driftnet_tensors::doubts(&base_model, &model.files)? } else { Vec::new() },
            ))
        };
        let (new, compared) = join(|| NewDelta::pack(base, &base_model, &model.files, &hints, cut), compare);
        let unread = |error| self.explain_unread(base, station, error);
        let new = new
            .inspect_err(|_| _ = self.base_model.is_none().then(|| station.doubt(base.version)))
            .with_context(|| format!("cannot make a delta from version {}", base.version))
            .map_err(unread)?;
        let (files, large_files, doubts) =
            compared.context("cannot compare the model with its base").map_err(unread)?;
        model.ensure_unchanged(new.outline.model)?;
        Ok(Packed { base, base_model, new, files, large_files, doubts, _download })
    }

    /// Builds the release as a boat will, and then sends it.
    fn deliver(&self, record: &Verified<Record>, packed: &Packed, past: &Past) -> Result<()> {
        let Packed { base, base_model, new, .. } = packed;
        let release = record.content.release().expect("a manifest was signed");
        busy("Trying the delta", || new.try_out(release, base, base_model))
            .with_context(|| {
                format!(
                    "version {} changed while it was being read, so nothing was published; try again",
                    base.version
                )
            })
            .map_err(|error| self.explain_unread(base, &past.station, error))?;
        self.destination.deliver(new.delta.len, &past.station, |out| {
            let mut bundle = BundleWriter::new(out, &past.ledger)?;
            bundle.delta(record, new.chunks(release))?;
            Ok(bundle.finish().map(drop)?)
        })
    }

    fn explain_unread(&self, base: &Release, station: &Client, error: Error) -> Error {
        if self.base_model.is_some() { error } else { explain(station, base.version, error) }
    }
}

impl Past {
    fn forecast(&self, version: Version, base: Option<&Release>, delta: &Delta) -> Forecast {
        let deliveries = self.fleet.as_ref().map_or(&[][..], |fleet| &fleet.history.deliveries);
        let radio = self.fleet.as_ref().and_then(|fleet| fleet.radios_as_one).unwrap_or(self.radio);
        let order = self.fleet.as_ref().and_then(|fleet| fleet.air_order.as_ref());
        Forecast::new(version, base.map(|it| it.version), delta, radio, self.air_left, deliveries)
            .under(order)
    }
}

#[derive(Serialize)]
struct Preview {
    #[serde(flatten)]
    forecast: Forecast,
    description: Description,
    files: Listing,
    left_out: Vec<String>,
    /// The hash of the model's index, which covers every file's path, mode and bytes.
    digest: String,
    /// An earlier run had published this model, so nothing was signed and `files` is empty.
    already_published: bool,
}

impl Preview {
    fn new(manifest: &Manifest, forecast: Forecast, files: &Listing, model: &NewModel) -> Self {
        Self {
            forecast,
            description: manifest.description.clone(),
            files: files.clone(),
            left_out: model.left_out.keys().cloned().collect(),
            digest: manifest.model.index.to_string(),
            already_published: false,
        }
    }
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
        if self.0.already_published {
            return write!(f, "This model is already published, as version {version}.");
        }
        write!(f, "Signed version {version}. No boat runs it until `driftnet rollout {version}{flag}`.")
    }
}
