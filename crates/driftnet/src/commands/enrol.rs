//! Adding boats to the fleet.
//!
//! A boat's folder gets its name only after the roster or amendment that holds its number is synced. So an
//! enrolment that fails or is cut short can never lead to two boats with one number. Its keys are synced before that, in
//! `NAME.draft`, where the next enrolment finds them. So it cannot lead to a boat without a folder either.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Args;
use driftnet_control::status::words;
use driftnet_host::{
    Unfinished, anchor, config,
    files::{self, DraftFolder},
    identity::{self, Nameplate},
    keys::Key,
    random_seed, warn,
};
use driftnet_release::{BoatId, Change, Envelopes, Label, Licence, Member, Roster, Secret, role};
use serde_json::json;

use super::{
    Format,
    boat_list::{self, BoatList, Listed},
    certify::Gateways,
    fleet::{CatchUp, Fleet, FleetArgs},
    shores::ShoreNames,
    terminal::bar,
};

/// The time goes on waiting for syncs, which a disk can serve together.
const THREADS: usize = 16;

#[derive(Args)]
pub struct Enrol {
    #[command(flatten)]
    fleet: FleetArgs,
    /// Where to make a folder for each boat
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// The new boats' names
    #[arg(required_unless_present_any = ["count", "csv"], value_parser = driftnet_host::quantities::name)]
    names: Vec<String>,
    /// Enrol this many boats, named by their numbers: boat0001, boat0002, ...
    #[arg(long, conflicts_with = "names", value_parser = clap::value_parser!(u16).range(1..))]
    count: Option<u16>,
    /// Enrol the boats in a spreadsheet's CSV file, from its column `name`, with any labels in its column `labels`
    #[arg(long, value_name = "FILE", conflicts_with_all = ["names", "count"])]
    csv: Option<PathBuf>,
    /// Make only each boat's identity folder, for boats that all start from one image
    #[arg(long, conflicts_with = "link")]
    identity_only: bool,
    /// Give each boat a certificate for the backhaul too, so that it can be a gateway
    #[arg(long)]
    gateway: bool,
    /// Labels for the new boats, such as their kind of hardware
    #[arg(long, value_name = "LABELS", value_delimiter = ',', value_parser = driftnet_host::quantities::label)]
    label: Vec<Label>,
    /// Tell a fleet that is at sea, by an amendment. Once there is any amendment, this is always done
    #[arg(long)]
    announce: bool,
    #[command(flatten)]
    catch_up: CatchUp,
}

struct Recruit {
    plate: Nameplate,
    key: Secret<role::Boat>,
    labels: BTreeSet<Label>,
}

impl Recruit {
    fn member(&self) -> Member {
        Member { id: self.plate.number, name: self.plate.name.clone(), key: self.key.public() }
    }
}

impl Enrol {
    pub fn run(self, format: Format) -> Result<()> {
        let listed = self.listed()?;
        let mut fleet = Fleet::open_with(&self.fleet.fleet, &self.catch_up.records)?;
        let roster = fleet.roster()?;
        let so_far: Vec<_> = roster.ever_enrolled(fleet.trust()).cloned().collect();
        let mut enrolled = self.finish_earlier(&fleet, &so_far)?;
        let mut boats = roster.amended(fleet.trust()).boats.len();
        let is_taken = |new: &Listed| so_far.iter().any(|boat| boat.name == new.name);
        if enrolled.is_empty() || !listed.iter().all(is_taken) {
            let mut recruits = self.recruits(&listed, &so_far, ShoreNames::read(&fleet)?)?;
            respell_labels(&fleet, &mut recruits);
            if self.csv.is_some() {
                tell_labels(&recruits);
            }
            self.enrol(&mut fleet, &recruits)?;
            boats += recruits.len();
            enrolled.extend(recruits.into_iter().map(|new| (new.plate.name, new.plate.number)));
        }

        let next_step = if fleet.trust().changes().next().is_some() {
            fleet.next_step()
        } else {
            let path = identity::roster_path(&fleet.folder);
            let has_labels = !self.label.is_empty() || listed.iter().any(|it| !it.labels.is_empty());
            let labels = has_labels.then(|| format!(" It needs the labels too. {}", fleet.next_step()));
            format!(
                "If shore exists already, copy {} into its identity folder and restart it.{}",
                path.display(),
                labels.unwrap_or_default()
            )
        };
        let fitting = if self.identity_only {
            format!("Copy each boat's {} folder into its image", config::IDENTITY)
        } else {
            format!("Give each boat its folder, and set its radio in {}", config::FILE_NAME)
        };
        let text = format!(
            "Enrolled {} in {}; the fleet has {boats}. {fitting}.\n{next_step}",
            enrolled.len(),
            self.out.display()
        );
        format.tell(json!({ "enrolled": enrolled, "boats": boats }), text)
    }

    /// Empty if the boats are only counted.
    fn listed(&self) -> Result<Vec<Listed>> {
        let named = |name: &String| Listed { name: name.clone(), labels: BTreeSet::new() };
        let Some(path) = &self.csv else { return Ok(self.names.iter().map(named).collect()) };
        let BoatList { boats, columns } = boat_list::read(path)?;
        warn(format_args!("{columns}"));
        Ok(boats)
    }

    fn enrol(&self, fleet: &mut Fleet, recruits: &[Recruit]) -> Result<()> {
        let (root, roster) = (fleet.root_key()?, fleet.roster()?);
        fleet.mend_factory()?;
        let has_labels = give_labels(fleet, recruits)?;
        let mut folders = self.draft_folders(fleet, &root, recruits)?;
        files::sync_folder(&self.out)?;
        // Even a write that fails may put them in the fleet.
        folders.iter_mut().for_each(DraftFolder::keep);
        let boats = recruits.iter().map(Recruit::member).collect();
        if self.announce || fleet.trust().changes().next().is_some() {
            announce(fleet, boats, &root).with_context(again)?;
        } else {
            has_labels.then(|| fleet.save()).transpose().with_context(again)?;
            let roster = Roster { boats: [roster.boats.clone(), boats].concat() }
                .sign_with(&root, fleet.trust())
                .with_context(again)?;
            files::replace(&identity::roster_path(&fleet.folder), &roster).with_context(again)?;
        }
        self.name_folders(&Vec::from_iter(recruits.iter().map(|new| &new.plate.name)))
    }

    /// Once no draft is left, a repeated command would enrol more boats. So only until then does an error ask for that.
    fn name_folders(&self, names: &[&String]) -> Result<()> {
        for name in names {
            let (draft, folder) = (self.out.join(format!("{name}.{}", files::DRAFT)), self.out.join(name));
            match files::finish_draft(&draft, &folder) {
                Err(error) if Some(name) == names.last() && error.is::<files::NameUnsynced>() => {
                    return Err(files::in_last_step(error));
                }
                named => named.with_context(again)?,
            }
        }
        Ok(())
    }

    /// Names the folders of boats that an earlier enrolment put in the fleet, and returns those boats. It removes the
    /// drafts that never got so far, whose licences are for numbers that other boats will have.
    fn finish_earlier(&self, fleet: &Fleet, so_far: &[Member]) -> Result<BTreeMap<String, BoatId>> {
        let mut finished = BTreeMap::new();
        for entry in fs::read_dir(&self.out).into_iter().flatten() {
            let draft = entry?.path();
            let licence = || {
                Licence::verify(&identity::read_licence(&draft.join(config::IDENTITY)).ok()?, fleet.trust())
                    .ok()
            };
            let is_draft = draft.extension().is_some_and(|ending| ending == files::DRAFT);
            let Some(Licence { key, .. }) = is_draft.then(licence).flatten() else { continue };
            if let Some(boat) = so_far.iter().find(|boat| boat.key == key) {
                finished.insert(boat.name.clone(), boat.id);
            } else {
                fs::remove_dir_all(&draft).with_context(|| format!("cannot remove {}", draft.display()))?;
            }
        }
        if !finished.is_empty() {
            // The earlier enrolment may have failed at this very sync.
            files::sync_folder(&fleet.folder)?;
            self.name_folders(&Vec::from_iter(finished.keys()))?;
            warn(format_args!("Finished {} folders of an enrolment that was cut short.", finished.len()));
        }
        Ok(finished)
    }

    fn recruits(&self, listed: &[Listed], so_far: &[Member], shores: ShoreNames) -> Result<Vec<Recruit>> {
        let last = so_far.last().map_or(BoatId::SHORE, |boat| boat.id);
        let mut taken: BTreeSet<_> = so_far.iter().map(|boat| boat.name.to_ascii_lowercase()).collect();
        taken.extend(shores.into_names().iter().map(|name| name.to_ascii_lowercase()));
        let (count, free) =
            (self.count.map_or(listed.len(), usize::from), BoatId::LAST_BOAT.0.saturating_sub(last.0));
        ensure!(
            count <= free.into(),
            "cannot enrol {count} more: a fleet has {} boat numbers, which are never reused, and this one has {free} left. \
             Enrol fewer, or make a second fleet with `driftnet new-fleet`",
            BoatId::LAST_BOAT.0
        );
        let recruit = |place: usize| {
            let number = last.0 + 1 + place as u16;
            let counted = || Listed { name: format!("boat{number:04}"), labels: BTreeSet::new() };
            let Listed { name, mut labels } = listed.get(place).cloned().unwrap_or_else(counted);
            labels.extend(self.label.iter().cloned());
            boat_list::check_name(&name)?;
            ensure!(
                taken.insert(name.to_ascii_lowercase()),
                "{name} is already in the fleet; choose another name"
            );
            Ok(Recruit {
                plate: Nameplate { number: BoatId(number), name },
                key: Secret::from_seed(random_seed()),
                labels,
            })
        };
        (0..count).map(recruit).collect()
    }

    fn draft_folders(
        &self,
        fleet: &Fleet,
        root: &Key<role::Root>,
        recruits: &[Recruit],
    ) -> Result<Vec<DraftFolder>> {
        let licences = sign_licences(fleet, root, recruits)?;
        let progress = bar("Enrolling", recruits.len() as u64);
        let gateways = self.gateway.then(|| Gateways::of(fleet)).transpose()?;
        let draft = |Recruit { plate, key, .. }: &Recruit| {
            let own = |folder: &Path| {
                identity::write_station_key(folder, key, &licences[&plate.number])?;
                anchor::write(folder, fleet.trust(), fleet.ledgers.main().roots_records())?;
                gateways.iter().try_for_each(|it| it.certify(plate.number, folder))?;
                progress.inc(1);
                plate.write(folder)
            };
            let station = DraftFolder::findable(&self.out.join(&plate.name))?;
            if self.identity_only {
                fleet.draft_identity(&station, own).map(|()| station)
            } else {
                fleet.draft_station(plate.number, station, self.fleet.link, own)
            }
        };
        thread::scope(|scope| {
            let shares = recruits.chunks(recruits.len().div_ceil(THREADS));
            let threads: Vec<_> = shares
                .map(|share| scope.spawn(move || share.iter().map(draft).collect::<Vec<_>>()))
                .collect();
            threads.into_iter().flat_map(|thread| thread.join().expect("drafting does not panic")).collect()
        })
    }
}

/// A label that is new to the fleet is spelled as the first boat has it.
fn respell_labels(fleet: &Fleet, recruits: &mut [Recruit]) {
    let mut known = BTreeSet::from_iter(fleet.trust().labels().map(|(label, _)| label.clone()));
    for new in recruits {
        for label in std::mem::take(&mut new.labels) {
            let label = label.as_spelled_in(&known);
            known.insert(label.clone());
            new.labels.insert(label);
        }
    }
}

fn tell_labels(recruits: &[Recruit]) {
    let mut boats = BTreeMap::<_, Vec<_>>::new();
    for new in recruits {
        new.labels.iter().for_each(|label| boats.entry(label).or_default().push(&*new.plate.name));
    }
    boats.into_iter().for_each(|(label, names)| {
        warn(format_args!("The label {label}: {}.", words::names(names.into_iter())))
    });
}

/// Returns whether any label has changed. An enrolment that was cut short may have left other labels on these numbers.
fn give_labels(fleet: &mut Fleet, recruits: &[Recruit]) -> Result<bool> {
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    recruits.iter().for_each(|new| alike.entry(&new.labels).or_default().push(new.plate.number.0));
    alike.into_iter().try_fold(false, |has_changed, (labels, numbers)| {
        let labels = Vec::from_iter(labels.iter().cloned());
        Ok(fleet.relabel(&numbers.into_iter().collect(), &labels, |_| true)? || has_changed)
    })
}

fn again() -> Unfinished {
    Unfinished("the enrolment is not finished; run the same command again".into())
}

/// Signs the licences one after another, so that a signer which fails is asked only once.
fn sign_licences(
    fleet: &Fleet,
    root: &Key<role::Root>,
    recruits: &[Recruit],
) -> Result<BTreeMap<BoatId, Bytes>> {
    let sign = |Recruit { plate, key, .. }: &Recruit| {
        Ok((
            plate.number,
            Licence { station: plate.number, key: key.public() }.sign_with(root, fleet.trust())?,
        ))
    };
    bar("Signing", recruits.len() as u64).wrap_iter(recruits.iter()).map(sign).collect()
}

fn announce(fleet: &mut Fleet, boats: Vec<Member>, root: &Key<role::Root>) -> Result<()> {
    let in_use = fleet.trust().frame_key(BoatId::SHORE, &fleet.shore_key()?);
    let stations = boats.iter().map(|boat| (boat.id, boat.key));
    let frame_key = in_use.map(|(_, key)| Envelopes::seal(&key, random_seed(), stations));
    fleet.amend(Change::Enrol { boats, frame_key }, root)
}
