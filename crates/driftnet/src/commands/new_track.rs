//! Adding a track to the fleet. This runs in the fleet's folder, where the root key is, with no station.
//!
//! Stations that are made afterwards are provisioned with the track's first model. For those that exist already, the model
//! is packed as a delta from nothing, and spreads over the air as a release does.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftnet_control::{bundle::BundleWriter, operations::options::SelectionArgs, status::words::list};
use driftnet_host::{
    Unfinished,
    config::{self, Config},
    files, identity,
    keys::{NewReleaseKey, UsedKeys},
    own_tracks,
};
use driftnet_node::transfer::USUAL_HOPS;
use driftnet_release::{
    BitSet, Founding, Index, MAX_TRACKS, MemoryModel, Release, Selection, SigningKey, Subject, TrackName,
    role,
};
use serde_json::json;

use super::{Format, fleet::Fleet, new_delta::NewDelta, new_model::NewModel, terminal::busy};

#[derive(Args)]
pub struct NewTrack {
    /// The track's name, such as classifier. The tracks driftnet and driftnet-config carry Driftnet's own program and config
    name: TrackName,
    /// The folder that `new-fleet` made
    #[arg(long, value_name = "FOLDER")]
    fleet: PathBuf,
    /// A file or folder that the track's boats run at once as version 1, with no rollout [default: no model, until
    /// you roll out version 2]
    #[arg(long, value_name = "PATH")]
    model: Option<PathBuf>,
    #[command(flatten)]
    boats: SelectionArgs,
    /// Make a release key for this track alone. The fleet's then cannot sign for it
    #[arg(long)]
    own_key: bool,
    /// A station's config, so that the model is cut to suit its radio [default: the radio of a new config]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Do not ask about a model that looks broken
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    parts: super::model_parts::Parts,
    #[command(flatten)]
    outside: NewReleaseKey,
}

impl NewTrack {
    pub fn run(self, format: Format) -> Result<()> {
        let (track, mut fleet) = (self.name, Fleet::open(&self.fleet)?);
        let boats = fleet.trust().respell_selection(&self.boats.into());
        let (is_own, scratch) = (own_tracks::kind_of(track).is_some(), tempfile::tempdir()?);
        let is_empty = self.model.is_none() && !is_own;
        let model = NewModel::open(&first_version(track, self.model, scratch.path())?, &self.parts)?;
        if let Some(founding) = fleet.trust().founding(track)
            && founding.boats == boats
            && founding.delta.is_some()
            && !fleet.bundle_of(track).try_exists()?
            && model.is(founding.factory)?
            && let packed = pack_whole(&model, self.config.clone(), &fleet)?
            && founding.delta.as_ref() == Some(&packed.delta)
        {
            return finish(&fleet, track, Some(packed), None, is_empty, format);
        }
        check_room(&fleet, track)?;
        check_labels(&mut fleet, &boats)?;
        // That may have made the labels.
        let boats = fleet.trust().respell_selection(&boats);
        let choice = self.outside.choice();
        let new_key = || choice.key::<role::Release>(&fleet.folder, &mut UsedKeys::of(fleet.trust()));
        // Code needs more trust than a model, so the key that signs models must not be able to sign it.
        let own_key = (self.own_key || is_own || choice.is_outside()).then(new_key).transpose()?;
        model.inspect(!self.yes)?;
        let factory = busy("Reading the model", || Index::in_parallel(&model.files))?.model();
        let packed = fleet.has_stations()?.then(|| pack_whole(&model, self.config, &fleet)).transpose()?;
        ensure!(
            packed.as_ref().is_none_or(|it| it.outline.model == factory),
            "the model changed while it was being read"
        );

        let key_file = own_key.as_ref().map(|key| identity::add_key(&fleet.folder, key)).transpose()?;
        let (key, key_file) =
            (own_key.map(|key| key.public()), key_file.map(|file| file.display().to_string()));
        let delta = packed.as_ref().map(|packed| packed.delta.clone());
        fleet.declare(Subject::Track(Founding { track, boats, key, factory, delta }))?;
        fleet.keep_factory(track, &model.files)?;
        finish(&fleet, track, packed, key_file, is_empty, format)
    }
}

/// The bundle comes last, so that no declaration gets out that the fleet's folder lacks. A repeat of the command makes a
/// bundle that is missing.
fn finish(
    fleet: &Fleet,
    track: TrackName,
    packed: Option<NewDelta>,
    key_file: Option<String>,
    is_empty: bool,
    format: Format,
) -> Result<()> {
    fleet.save()?;
    let mut lines = vec![format!("Added the track {track}.")];
    lines.extend(is_empty.then(|| "Its boats run no model until you publish and roll out version 2.".into()));
    lines.extend(key_file.as_ref().map(|file| format!("Its release key is {file}.")));
    let bundle = packed.map(|packed| write_bundle(fleet, track, &packed)).transpose().map_err(|error| {
        Unfinished(format!("{} But {error:#}; repeat the command to make that file", lines.join(" ")))
    })?;
    lines.extend(
        bundle.as_ref().map(|it| format!("It takes effect with `driftnet import {it}`, at any station.")),
    );
    format.tell(json!({ "track": track, "key": key_file, "bundle": bundle }), lines.join("\n"))
}

/// Returns the file's path.
fn write_bundle(fleet: &Fleet, track: TrackName, packed: &NewDelta) -> Result<String> {
    let (file, factory) = (fleet.bundle_of(track), fleet.ledgers.of(track)?.factory());
    let record = fleet.ledgers.records().find(|it| it.content.release() == Some(factory));
    let record = record.context("the track was declared")?;
    files::replace_with(&file, files::SECRET, |out| {
        let mut bundle = BundleWriter::new(out, fleet.ledgers.main())?;
        bundle.delta(record, packed.chunks(factory))?;
        Ok(bundle.finish().map(drop)?)
    })?;
    Ok(file.display().to_string())
}

/// Version 1 of Driftnet's own tracks stands for what each boat has already, so its one file is only a placeholder. So is
/// that of a track with [no model](driftnet_host::no_model).
fn first_version(track: TrackName, model: Option<PathBuf>, scratch: &Path) -> Result<PathBuf> {
    if own_tracks::kind_of(track).is_none() {
        let blank = MemoryModel::blank();
        let write_blank = || fs::write(scratch.join(&blank.files[0].path), &blank.blocks[0]);
        return Ok(model.map_or_else(|| write_blank().map(|()| scratch.to_owned()), Ok)?);
    }
    ensure!(model.is_none(), "version 1 of {track} is what is installed on each boat; leave out --model");
    fs::write(
        scratch.join(own_tracks::PLACEHOLDER),
        "Version 1 is the packaged program, and the boat's own config.\n",
    )?;
    Ok(scratch.to_owned())
}

fn check_room(fleet: &Fleet, track: TrackName) -> Result<()> {
    let tracks = fleet.trust().tracks();
    ensure!(
        !tracks.contains(&track),
        "the fleet has a track named {track} already; its tracks are: {}",
        list(&tracks)
    );
    ensure!(tracks.len() <= MAX_TRACKS, "a fleet can have {MAX_TRACKS} tracks besides the default one");
    fleet.root_key().map(drop)
}

/// A fleet with no boats has no labels either, so there the track's labels are made ready for `enrol`.
fn check_labels(fleet: &mut Fleet, boats: &Selection) -> Result<()> {
    let mut roster = fleet.roster()?.amended(fleet.trust());
    if roster.boats.is_empty() {
        return fleet
            .relabel(&BitSet::default(), &Vec::from_iter(boats.labels().cloned()), |_| false)
            .map(drop);
    }
    roster.boats.retain(|boat| fleet.trust().selects(boats, boat.id));
    Ok(fleet.trust().check_selection(boats, &roster)?)
}

fn pack_whole(model: &NewModel, config: Option<PathBuf>, fleet: &Fleet) -> Result<NewDelta> {
    let starter = || Config::from_text(config::STARTER.into(), &fleet.folder.join(config::FILE_NAME));
    let radio = config.as_deref().map_or_else(starter, Config::load)?.radio.nominal();
    let (blank, cut) = (MemoryModel::blank(), |len| driftnet_node::cut(&radio, USUAL_HOPS, len));
    let (hints, _) = driftnet_tensors::hints(&blank, &model.files);
    NewDelta::pack(Release::blank(), &blank, &model.files, &hints, cut).context("cannot pack the model")
}
