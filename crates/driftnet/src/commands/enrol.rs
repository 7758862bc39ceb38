//! Adding boats to the fleet.
//!
//! A boat's folder gets its name only after the roster or amendment that holds its number is synced. So an
//! enrolment that fails or is cut short can never lead to two boats with one number.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    thread,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftnet_release::{BoatId, Change, Envelopes, Member, Roster, Secret, role};
use serde_json::json;

use super::{
    Format,
    fleet::{Fleet, FleetArgs},
    terminal::bar,
};
use crate::{
    config,
    files::{self, DraftFolder},
    identity::{self, Nameplate, random_seed},
};

/// The time goes on waiting for syncs, which a disk can serve together.
const THREADS: usize = 16;
/// As for a host name.
const MAX_NAME: usize = 63;

#[derive(Args)]
pub struct Enrol {
    #[command(flatten)]
    fleet: FleetArgs,
    /// Where to make a folder for each boat
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// The new boats' names
    #[arg(required_unless_present = "count")]
    names: Vec<String>,
    /// Enrol this many boats, named by their numbers: boat0001, boat0002, ...
    #[arg(long, conflicts_with = "names", value_parser = clap::value_parser!(u16).range(1..))]
    count: Option<u16>,
    /// Tell a fleet that is at sea, by an amendment. Once there is any amendment, this is always done
    #[arg(long)]
    announce: bool,
}

struct Recruit {
    plate: Nameplate,
    key: Secret<role::Boat>,
}

impl Recruit {
    fn member(&self) -> Member {
        Member { id: self.plate.number, name: self.plate.name.clone(), key: self.key.public() }
    }
}

impl Enrol {
    pub fn run(self, format: Format) -> Result<()> {
        let mut fleet = Fleet::open(&self.fleet.fleet)?;
        let (root, roster) = (fleet.root_key()?, fleet.roster()?);
        let recruits = self.recruits(&roster.ever_enrolled(fleet.trust()).collect::<Vec<_>>())?;
        fleet.mend_factory()?;
        let folders = self.draft_folders(&fleet, &root, &recruits)?;

        let boats = recruits.iter().map(Recruit::member).collect();
        let next_step = if self.announce || fleet.trust().changes().next().is_some() {
            announce(&mut fleet, boats, &root)?
        } else {
            let path = identity::roster_path(&fleet.folder);
            let roster = Roster { boats: [roster.boats.clone(), boats].concat() };
            files::replace(&path, &roster.sign(&root, fleet.trust()))?;
            format!(
                "If shore exists already, copy {} into its identity folder and restart it.",
                path.display()
            )
        };
        // Each is finished even if another cannot be: the fleet holds their keys now.
        let finished: Vec<_> = folders.into_iter().map(DraftFolder::finish).collect();
        finished.into_iter().collect::<Result<()>>()?;
        let enrolled: BTreeMap<_, _> =
            recruits.iter().map(|new| (&new.plate.name, new.plate.number)).collect();
        let boats = fleet.roster()?.amended(fleet.trust()).boats.len();
        let text = format!(
            "Enrolled {} in {}; the fleet has {boats}. Give each boat its folder, and set its radio in {}.\n\
             {next_step}",
            recruits.len(),
            self.out.display(),
            config::FILE_NAME
        );
        format.tell(json!({ "enrolled": enrolled, "boats": boats }), text)
    }

    fn recruits(&self, so_far: &[&Member]) -> Result<Vec<Recruit>> {
        let last = so_far.last().map_or(BoatId::SHORE, |boat| boat.id);
        let mut taken: BTreeSet<_> = so_far.iter().map(|boat| boat.name.clone()).collect();
        taken.insert(Nameplate::shore().name);
        let recruit = |place: usize| {
            let number = u16::try_from(usize::from(last.0) + 1 + place).ok();
            let number = number.context("a fleet has room for 65,535 boats; found another")?;
            let name = self.names.get(place).cloned().unwrap_or_else(|| format!("boat{number:04}"));
            ensure!(
                is_name(&name),
                "{name:?} cannot name a boat; use up to {MAX_NAME} letters, digits, - and _"
            );
            ensure!(taken.insert(name.clone()), "{name} is already in the fleet; choose another name");
            Ok(Recruit {
                plate: Nameplate { number: BoatId(number), name },
                key: Secret::from_seed(random_seed()),
            })
        };
        (0..self.count.map_or(self.names.len(), usize::from)).map(recruit).collect()
    }

    fn draft_folders(
        &self,
        fleet: &Fleet,
        root: &Secret<role::Root>,
        recruits: &[Recruit],
    ) -> Result<Vec<DraftFolder>> {
        let progress = bar("Enrolling", recruits.len() as u64);
        let draft = |Recruit { plate, key }: &Recruit| {
            fleet.draft_station(&self.out.join(&plate.name), self.fleet.link, |folder| {
                identity::write_station_key(folder, plate.number, key, root, fleet.trust())?;
                progress.inc(1);
                plate.write(folder)
            })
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

/// Returns what the operator should do next.
fn announce(fleet: &mut Fleet, boats: Vec<Member>, root: &Secret<role::Root>) -> Result<String> {
    let in_use = fleet.trust().frame_key(BoatId::SHORE, &fleet.shore_key()?);
    let stations = boats.iter().map(|boat| (boat.id, boat.key));
    let frame_key = in_use.map(|(_, key)| Envelopes::seal(&key, random_seed(), stations));
    fleet.amend(Change::Enrol { boats, frame_key }, root)?;
    Ok(fleet.next_step())
}

fn is_name(name: &str) -> bool {
    (1..=MAX_NAME).contains(&name.len())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
}
