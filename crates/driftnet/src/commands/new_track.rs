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
use driftnet_node::transfer::USUAL_HOPS;
use driftnet_release::{
    BitSet, Founding, Index, MAX_TRACKS, MemoryModel, Release, Selection, SigningKey, Subject, TrackName,
    role,
};
use serde_json::json;

use super::{
    Format, fleet::Fleet, label::SelectionArgs, list, new_delta::NewDelta, new_model::NewModel,
    terminal::busy,
};
use crate::{
    BundleWriter,
    config::{self, Config},
    files, identity,
    keys::{NewReleaseKey, UsedKeys},
    own_tracks,
};

#[derive(Args)]
pub struct NewTrack {
    /// The track's name, such as classifier. The tracks driftnet and driftnet-config carry Driftnet's own program and config
    name: TrackName,
    /// The folder that `new-fleet` made
    #[arg(long, value_name = "FOLDER")]
    fleet: PathBuf,
    /// The track's version 1, which its boats run at once and keep for good: a file or a folder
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
    outside: NewReleaseKey,
}

impl NewTrack {
    pub fn run(self, format: Format) -> Result<()> {
        let (track, boats, mut fleet) = (self.name, Selection::from(self.boats), Fleet::open(&self.fleet)?);
        check_room(&fleet, track)?;
        check_labels(&mut fleet, &boats)?;
        let choice = self.outside.choice();
        let new_key = || choice.key::<role::Release>(&fleet.folder, &mut UsedKeys::of(fleet.trust()));
        let (is_own, scratch) = (own_tracks::kind_of(track).is_some(), tempfile::tempdir()?);
        // Code needs more trust than a model, so the key that signs models must not be able to sign it.
        let own_key = (self.own_key || is_own || choice.is_outside()).then(new_key).transpose()?;
        let model = NewModel::open(&first_version(track, self.model, scratch.path())?)?;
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
        let record = fleet.declare(Subject::Track(Founding { track, boats, key, factory, delta }))?;
        fleet.keep_factory(track, &model.files)?;
        let mut lines = vec![format!("Added the track {track}.")];
        lines.extend(key_file.as_ref().map(|file| format!("Its release key is {file}.")));
        let file = packed.is_some().then(|| fleet.bundle_of(track));
        if let Some((packed, file)) = packed.zip(file.as_ref()) {
            let factory = fleet.trust().factory_of(track).context("the track was declared")?;
            files::replace_with(file, files::SECRET, |out| {
                let mut bundle = BundleWriter::new(out, fleet.ledgers.main())?;
                bundle.delta(&record, packed.chunks(factory))?;
                Ok(bundle.finish().map(drop)?)
            })?;
            lines.push(format!("It takes effect with `driftnet import {}`, at any station.", file.display()));
        }
        fleet.save()?;
        let bundle = file.map(|file| file.display().to_string());
        format.tell(json!({ "track": track, "key": key_file, "bundle": bundle }), lines.join("\n"))
    }
}

/// Version 1 of Driftnet's own tracks stands for what each boat has already, so its one file is only a placeholder.
fn first_version(track: TrackName, model: Option<PathBuf>, scratch: &Path) -> Result<PathBuf> {
    if own_tracks::kind_of(track).is_none() {
        return model.context("name the track's first version with --model");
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
