//! The fleet's folder, from which every station's folder is made.
//!
//! The folder holds the keys, the roster, the amendments and declarations, and `factory/`: a data folder as it leaves
//! the factory, with the first model of every track.

use std::{
    fs::{self, Permissions},
    io::ErrorKind,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use driftnet_control::bundle::{BundleReader, BundleWriter};
use driftnet_host::{
    config,
    data::Data,
    files::{self, DraftFolder},
    identity::{self, Nameplate},
    keys::{Key, NewKeys, UsedKeys},
    lock::Lock,
    random_seed, warn,
};
use driftnet_node::Ledgers;
use driftnet_release::{
    BoatId, Change, Charter, FrameKey, Index, Licence, ModelSource, Record, Release, Roster, Secret,
    SigningKey, Subject, TrackName, Trust, Verified, role,
};
use driftnet_store::{Done, Job, RealDisk, Store};
use serde_json::json;

use super::{Format, carry, new_model::NewModel, shores::ShoreNames, signed_here, terminal::busy};

const FACTORY: &str = "factory";
pub(super) const AMENDMENTS: &str = "amendments";
/// This file counts the amendments and declarations. Their own file is carried about, and may be moved away or come
/// back older.
const AMENDED: &str = "amended";
/// This file exists once the fleet has had a shore, whose releases the next one does not know.
const HAS_SHORE: &str = "has-shore";

#[derive(Args)]
pub struct NewFleet {
    /// The folder to make
    fleet: PathBuf,
    /// Version 1, which every boat keeps for good: a file or a folder
    #[arg(long, value_name = "PATH")]
    model: PathBuf,
    /// How many of the newest releases boats keep and compare the records of. Rollbacks are kept for good
    #[arg(long, value_name = "RELEASES", default_value_t = Charter::HISTORY)]
    #[arg(value_parser = clap::value_parser!(u16).range(16..))]
    history: u16,
    /// Do not ask about a model that looks broken
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    parts: super::model_parts::Parts,
    #[command(flatten)]
    keys: NewKeys,
}

impl NewFleet {
    pub fn run(self, format: Format) -> Result<()> {
        let model = NewModel::open(&self.model, &self.parts)?;
        model.inspect(!self.yes)?;
        let factory = busy("Reading the model", || Index::in_parallel(&model.files))?.model();
        let (folder, used) = (DraftFolder::new(&self.fleet)?, &mut UsedKeys::default());
        let root = self.keys.of::<role::Root>().key(folder.path(), used)?;
        let release = self.keys.of::<role::Release>().key(folder.path(), used)?;
        let rollout = self.keys.of::<role::Rollout>().key(folder.path(), used)?;
        let charter = Charter {
            root: root.public(),
            release: release.public(),
            rollout: rollout.public(),
            factory,
            history: self.history,
        };
        let trust = charter.sign_unique(random_seed(), &root)?;

        let disk = RealDisk::new(folder.path().join(FACTORY));
        busy("Copying the model", || Store::provision(&disk, &trust, &model.files))?;
        model.ensure_unchanged(factory)?;
        identity::write_key(folder.path(), &root)?;
        identity::write_key(folder.path(), &release)?;
        identity::write_key(folder.path(), &rollout)?;
        identity::write_key(folder.path(), &Key::<role::Boat>::random())?;
        identity::write_frame_key(folder.path(), &FrameKey(random_seed()))?;
        files::replace(&identity::roster_path(folder.path()), &Roster::default().sign_with(&root, &trust)?)?;
        folder.finish()?;
        format.tell(
            json!({ "fleet": self.fleet.to_string_lossy() }),
            format_args!(
                "Made the fleet in {}. Back it up, and keep root.key and release.key away from shore.\n\
             Next: `driftnet enrol`, then `driftnet new-shore`.",
                self.fleet.display()
            ),
        )
    }
}

#[derive(Args)]
pub struct NewShore {
    #[command(flatten)]
    fleet: FleetArgs,
    /// The folder to make
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// A new name, such as shore-west, adds a shore. One that the fleet has replaces that shore
    #[arg(long, default_value = "shore", value_parser = driftnet_host::quantities::name)]
    name: String,
}

impl NewShore {
    pub fn run(self, format: Format) -> Result<()> {
        let fleet = Fleet::open(&self.fleet.fleet)?;
        let key = identity::find_key(&fleet.folder, &fleet.trust().keys().rollout)?;
        let boats = fleet.roster()?.amended(fleet.trust()).boats.len();
        let roster = fs::read(identity::roster_path(&fleet.folder))?;

        let (draft, mut shores) = (DraftFolder::new(&self.out)?, ShoreNames::read(&fleet)?);
        let is_new = shores.number_of(&self.name).is_none();
        let plate = Nameplate { number: shores.enrol(&fleet, &self.name)?, name: self.name };
        let mark = fleet.folder.join(HAS_SHORE);
        let has_shore = fs::exists(&mark).with_context(|| format!("cannot look for {}", mark.display()))?;
        // Such a shore learns the past from the shared log.
        let joins = plate.number != BoatId::SHORE || has_shore && shores.are_several();

        let own_key = fleet.shore_key()?;
        let licence = Licence { station: plate.number, key: own_key.public() }
            .sign_with(&fleet.root_key()?, fleet.trust())?;
        fleet.mend_factory()?;
        let station = fleet.draft_station(plate.number, draft, self.fleet.link, |folder| {
            identity::write_key(folder, &key)?;
            identity::write_station_key(folder, &own_key, &licence)?;
            driftnet_host::anchor::write(folder, fleet.trust(), fleet.ledgers.amendments())?;
            joins.then(|| plate.write(folder)).transpose()?;
            files::replace(&identity::roster_path(folder), &roster)
        })?;
        fleet.hand_on_first_deltas(&station.path().join(config::DATA))?;
        let replaces = has_shore && !joins;
        if replaces {
            Data::open(&station.path().join(config::DATA))?.mark_restored()?;
        }
        if is_new {
            shores.save(&fleet)?;
        }
        station.finish()?;
        let mut text = format!(
            "Made the shore station for {boats} boats. Set its radio in {}, then run `driftnet shore` there.",
            self.out.join(config::FILE_NAME).display()
        );
        if key.lacks_signer() {
            text += "\nIts identity/rollout.key has only the public key, so first name the signer there: see docs/keys.md.";
        }
        if joins {
            text +=
                "\nIt is one of several, so it first needs `driftnet certify`, and [backhaul] in its config.";
        } else if replaces {
            text += &format!(
                "\nThe fleet has had another, so this one publishes nothing until it has met a boat. If no other ever \
                 published, you can remove {} and make it again.",
                mark.display()
            );
        } else if let Err(error) = files::replace(&mark, b"") {
            warn(format_args!("Warning: {error:#}."));
        }
        format.tell(json!({ "shore": self.out.to_string_lossy(), "boats": boats }), text)
    }
}

#[derive(Args)]
pub struct FleetArgs {
    /// The folder that `new-fleet` made
    #[arg(long, value_name = "FOLDER")]
    pub fleet: PathBuf,
    /// Hard-link the factory model instead of copying it, to save space while folders share a disk
    #[arg(long)]
    pub link: bool,
}

#[derive(Args)]
pub struct CatchUp {
    /// A fresh `driftnet export`, from which an old copy of the fleet's folder learns the amendments that it lacks
    #[arg(long, value_name = "FILE")]
    pub records: Vec<PathBuf>,
}

/// The fleet's folder, which is locked while it is open, so that two commands cannot hand out one number, or sign two
/// amendments for one place.
pub struct Fleet {
    pub folder: PathBuf,
    /// The records, which include at least the amendments and the declarations.
    pub ledgers: Ledgers,
    frame_key: FrameKey,
    factory: Data,
    /// The key is kept once it is read, so that a token's PIN is asked for once.
    root_key: OnceLock<Key<role::Root>>,
}

impl Fleet {
    pub fn open(folder: &Path) -> Result<Self> {
        Self::open_with(folder, &[])
    }

    /// Adds the records of these exports. Their amendments and declarations are kept by the next [`save`](Self::save).
    pub fn open_with(folder: &Path, exports: &[PathBuf]) -> Result<Self> {
        let folder = std::path::absolute(folder)?;
        let frame_key = identity::read_frame_key(&folder)
            .context("--fleet must name the folder that `new-fleet` made")?;
        let factory = Data::open(&folder.join(FACTORY))?;
        let mut ledgers = read_amendments(&folder, &factory.contents.trust).with_context(|| {
            format!("cannot use {}; put the newest copy of it back", folder.join(AMENDMENTS).display())
        })?;
        for export in exports {
            // Any other bundle would pass for a fleet with next to nothing to keep, so it must stand alone too.
            ledgers = carry::read_records(export, None)
                .and_then(|_| carry::read_records(export, Some(ledgers)))
                .with_context(|| format!("cannot use {}", export.display()))?;
        }
        // The exports come first, since they show which branch the fleet follows.
        let ledgers = signed_here::caught_up(ledgers)?;
        Ok(Self { folder, ledgers, frame_key, factory, root_key: OnceLock::new() })
    }

    pub fn trust(&self) -> &Trust {
        self.ledgers.trust()
    }

    pub fn roster(&self) -> Result<Verified<Roster>> {
        let roster = identity::read_roster(&self.folder, self.trust())?;
        // An enrolment before the first amendment leaves no record from which an old copy could catch up.
        if let Some(BoatId(number)) = roster.first_lacking(self.trust()) {
            bail!(
                "{} is older than the fleet's amendments, and lacks boat number {number}; put the one from shore's identity \
                 folder in its place",
                identity::roster_path(&self.folder).display()
            );
        }
        Ok(roster)
    }

    pub fn root_key(&self) -> Result<Key<role::Root>> {
        let wanted = self.trust().keys().root;
        if let Some(key) = self.root_key.get().filter(|key| key.public() == wanted) {
            return Ok(key.clone());
        }
        identity::find_key(&self.folder, &wanted).inspect(|key| _ = self.root_key.set(key.clone()))
    }

    /// The shore station's own key. Through it, this folder opens each new frame key as any station does.
    pub fn shore_key(&self) -> Result<Secret<role::Boat>> {
        match self.trust().shore_key().map(|key| identity::find_key(&self.folder, &key)).transpose()? {
            None => identity::read_station_key(&self.folder),
            Some(Key::Secret(key)) => Ok(*key),
            Some(Key::Outside(_)) => bail!("a station's own key must be a secret in a file"),
        }
    }

    /// Signs the change, and leaves it for [`save`](Self::save).
    pub fn sign(&mut self, change: Change, root: &Key<role::Root>) -> Result<()> {
        let parts = change.sign_in_parts(root, self.trust()).context("the fleet was not amended")?;
        parts.into_iter().for_each(|part| _ = self.ledgers.insert(part));
        Ok(())
    }

    /// Signs a declaration, and leaves it for [`save`](Self::save).
    pub fn declare(&mut self, subject: Subject) -> Result<Verified<Record>> {
        let record = subject.sign(&self.root_key()?, self.trust()).context("the fleet was not amended")?;
        self.ledgers.insert(record.clone());
        Ok(record)
    }

    pub fn amend(&mut self, change: Change, root: &Key<role::Root>) -> Result<()> {
        self.sign(change, root)?;
        self.save()
    }

    /// The file that is synced is also the one that leaves the folder, so no amendment gets out unremembered.
    pub fn save(&self) -> Result<()> {
        let bundle = BundleWriter::new(Vec::new(), self.ledgers.main())?.finish()?;
        files::replace(&self.folder.join(AMENDMENTS), &bundle).map_err(files::in_last_step)?;
        signed_here::remember(self.trust(), &bundle);
        let count = format!("{}\n", count_signed(self.trust()));
        // The amendment is made all the same.
        if let Err(error) = files::replace(&self.folder.join(AMENDED), count.as_bytes()) {
            warn(format_args!("Warning: {error:#}."));
        }
        Ok(())
    }

    pub fn next_step(&self) -> String {
        format!(
            "It takes effect with `driftnet import {}`, at any station.",
            self.folder.join(AMENDMENTS).display()
        )
    }

    /// Call before any station is drafted. A link shares the model without reading it.
    pub fn mend_factory(&self) -> Result<()> {
        self.factories().try_for_each(|factory| self.mend(factory))
    }

    /// Version 1 of each track, the default one's first.
    fn factories(&self) -> impl Iterator<Item = &Release> {
        self.ledgers.iter().map(|ledger| ledger.factory())
    }

    /// Whether the folder of any station has been made yet.
    pub fn has_stations(&self) -> Result<bool> {
        Ok(self.roster()?.ever_enrolled(self.trust()).next().is_some()
            || fs::exists(self.folder.join(HAS_SHORE))?)
    }

    /// Keeps the first model of a track that has just been declared, for the stations that are yet to be made.
    pub fn keep_factory(&self, track: TrackName, model: &dyn ModelSource) -> Result<()> {
        let (disk, factory) = (RealDisk::new(self.folder.join(FACTORY)), self.ledgers.of(track)?.factory());
        Ok(busy("Copying the model", || Store::provision_track(&disk, factory, model))?)
    }

    /// The file that brings a track, with its first model, to stations that were made before it.
    pub fn bundle_of(&self, track: TrackName) -> PathBuf {
        self.folder.join(format!("{track}.track"))
    }

    fn mend(&self, factory: &Release) -> Result<()> {
        let build = Job::Build { release: factory.clone(), base: None };
        let Done::Build(_, mended) = busy("Verifying", || self.factory.store.run(build)) else {
            unreachable!("a job is answered in kind")
        };
        mended.with_context(|| {
            format!(
                "the factory model is damaged; restore {} from a backup",
                self.folder.join(FACTORY).display()
            )
        })
    }

    /// Makes what every station has. `own` adds this station's own files to its `identity/`.
    pub fn draft_station(
        &self,
        number: BoatId,
        station: DraftFolder,
        link: bool,
        own: impl FnOnce(&Path) -> Result<()>,
    ) -> Result<DraftFolder> {
        // Whatever the umask, the detector's group must get through it.
        let mode = fs::metadata(station.path())?.permissions().mode();
        fs::set_permissions(station.path(), Permissions::from_mode(mode | 0o050))?;
        let disk = RealDisk::new(station.path().join(config::DATA));
        if link {
            Store::provision_linked(&disk, self.trust(), &self.folder.join(FACTORY))
                .context("cannot link the factory model; leave out --link")?;
        } else {
            Store::provision(&disk, self.trust(), &self.factory.store.model(self.trust().factory())?)?;
        }
        self.provision_tracks(&disk, number, link)?;
        Lock::provide(&station.path().join(config::DATA))?;
        self.hand_on_amendments(&station.path().join(config::DATA))?;
        self.draft_identity(&station, own)?;
        files::create(&station.path().join(config::FILE_NAME), config::STARTER.as_bytes(), files::PUBLIC)?;
        Ok(station)
    }

    /// Makes only the station's `identity/`, to which `own` adds its own files.
    pub fn draft_identity(&self, station: &DraftFolder, own: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        let identity = station.path().join(config::IDENTITY);
        fs::create_dir(&identity)?;
        identity::write_frame_key(&identity, &self.frame_key)?;
        own(&identity)
    }

    /// A boat gets the first model of each track that it runs, and shore gets them all.
    fn provision_tracks(&self, disk: &RealDisk, number: BoatId, link: bool) -> Result<()> {
        let is_needed = |it: &&Release| number.is_shore() || self.trust().is_run_by(it.track(), number);
        for factory in self.factories().skip(1).filter(is_needed) {
            if link {
                Store::provision_track_linked(disk, factory, &self.folder.join(FACTORY))?;
            } else {
                Store::provision_track(disk, factory, &self.factory.store.model(factory)?)?;
            }
        }
        Ok(())
    }

    /// Boats that were made before a track may have had no shore yet to bring them its first model.
    fn hand_on_first_deltas(&self, shore: &Path) -> Result<()> {
        for factory in self.factories().filter(|factory| factory.delta.is_some()) {
            let (path, data) = (self.bundle_of(factory.track()), Data::open(shore)?);
            let file = match fs::File::open(&path) {
                // The file has been carried off to a station, and shore can still serve the model block by block.
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                file => file?,
            };
            let failed = || format!("cannot copy the model from {}", path.display());
            let mut bundle = BundleReader::new(file, Some(self.trust().clone())).with_context(failed)?;
            while let Some(part) = bundle.next_part().with_context(failed)? {
                let Done::SaveDelta(_, saved) = data.store.run(Job::SaveDelta(factory.clone(), part.chunks))
                else {
                    unreachable!("a job is answered in kind")
                };
                saved.with_context(failed)?;
            }
        }
        Ok(())
    }

    /// Without the amendments a new station would believe retired keys, and send under a frame key that a revoked boat has.
    fn hand_on_amendments(&self, data: &Path) -> Result<()> {
        let amendments: Vec<_> = self.ledgers.main().roots_records().into_iter().cloned().collect();
        if amendments.is_empty() {
            return Ok(());
        }
        let Done::SaveRecords(_, saved) = Data::open(data)?.store.run(Job::SaveRecords(amendments)) else {
            unreachable!("a job is answered in kind")
        };
        saved.context("cannot save the amendments")
    }
}

/// Fails rather than miss an amendment, since the next would then be signed for a place that is taken.
fn read_amendments(folder: &Path, founded: &Trust) -> Result<Ledgers> {
    let (none, path) = (Ledgers::new(founded.clone()), folder.join(AMENDMENTS));
    let ledgers = match fs::symlink_metadata(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => none,
        _ => carry::read_records(&path, Some(none))?,
    };
    let made = match fs::read_to_string(folder.join(AMENDED)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
        count => count.map_err(anyhow::Error::from).and_then(|count| Ok(count.trim().parse()?)),
    };
    let made = made.with_context(|| format!("`{AMENDED}` does not say how many amendments there are"))?;
    let found = count_signed(ledgers.trust());
    ensure!(found >= made, "{made} amendments have been made, and {found} are there");
    Ok(ledgers)
}

/// How many amendments and declarations the root has made.
fn count_signed(trust: &Trust) -> usize {
    trust.changes().count() + trust.declarations_made() as usize
}
