//! Ending a split of the fleet: the root orders the stations on another branch of the amendments to follow shore's.
//!
//! The command repeats nothing by itself, since the other branch may be a thief's. It names what the operator must repeat.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Args;
use driftnet_control::status::words::{list, versions};
use driftnet_host::{identity, warn};
use driftnet_node::{Ledger, Ledgers};
use driftnet_release::{Crossing, Founding, Omission, Public, Rollback, Roster, Subject, Trust, role};
use serde_json::json;

use super::{Format, carry, fleet::Fleet};

#[derive(Args)]
pub struct Reunite {
    /// The copy of the fleet's folder that has signed shore's amendments
    #[arg(long, value_name = "FOLDER")]
    fleet: PathBuf,
    /// A fresh `driftnet export` from shore
    #[arg(long, value_name = "FILE", required = true)]
    records: Vec<PathBuf>,
    /// The other copy's `amendments`, or an export from a boat that follows them. Can be given more than once
    #[arg(long, value_name = "FILE", required = true)]
    other: Vec<PathBuf>,
    /// Let those boats run the versions that the other copy's rotation left out, and follow shore's labels and tracks
    #[arg(long)]
    revive: bool,
}

impl Reunite {
    pub fn run(self, format: Format) -> Result<()> {
        let mut fleet = Fleet::open_with(&self.fleet, &self.records)?;
        let other = carry::read_branch(&self.other, fleet.trust())?;
        let fork = other.trust().fork_with(fleet.trust()).context(
            "the amendments in --other do not contradict shore's; name the other copy's, or an export from a boat that has them",
        )?;
        let (roster, forbidden) = (fleet.roster()?, forbidden_by(&other, fork, &fleet.ledgers));
        let repeated = repeated_in(&fleet.ledgers, &forbidden, &other.trust().before(fork));

        let everyone = Roster { boats: roster.ever_enrolled(fleet.trust()).cloned().collect() };
        let omitted = other.trust().omitted_by(fleet.trust(), &forbidden, &repeated);
        let mut steps = steps_for(&omitted, &everyone);
        steps.extend(keeps_a_revoked_shore(&fleet, other.trust(), fork)?.then(|| "revoke shore".into()));
        ensure!(
            steps.is_empty(),
            "the boats would lose changes that the other copy has made. First make them for shore too, and export again: {}",
            list(steps.iter().map(|step| format!("`driftnet {step}`")))
        );

        self.ensure_nothing_returns_unseen(&fleet.ledgers, other.trust(), fork)?;

        let crossings = Self::sign_crossings(&fleet, other.trust(), fork, &repeated)?;
        let carrier =
            Crossing::carrier(&crossings, &roster.amended(fleet.trust()), fleet.shore_key()?.public());
        fleet.amend(carrier, &fleet.root_key()?)?;

        let left_behind = roster.amended(other.trust()).boats.into_iter();
        let left_behind = left_behind.filter(|boat| other.trust().has_enrolled_since(fork, boat.id));
        let left_behind = Vec::from_iter(left_behind.map(|boat| boat.name));
        let mut text = "The boats that follow the other amendments will now follow shore's.\n".to_owned();
        if !left_behind.is_empty() {
            text += &format!(
                "Only the other copy has enrolled {}, so enrol those again.\n",
                list(left_behind.iter().cloned())
            );
        }
        for factory in other.iter().map(Ledger::factory) {
            if fleet.trust().factory_of(factory.track()).is_some_and(|shores| shores != factory) {
                text += &format!("Each of them takes shore's track {} at its next start.\n", factory.track());
            }
        }
        format.tell(json!({ "to_enrol_again": left_behind }), text + &fleet.next_step())
    }

    /// A rotation that leaves out a release erases its rollback too, so no record can tell that a crew has signed one.
    fn ensure_nothing_returns_unseen(&self, shores: &Ledgers, other: &Trust, fork: u32) -> Result<()> {
        let is_fresh = |export: &PathBuf| {
            carry::read_records(export, None).is_ok_and(|it| it.trust().epoch() == shores.trust().epoch())
        };
        ensure!(
            self.records.iter().any(is_fresh),
            "--records is from before the last rotation, and may lack releases; import the amendments at shore, and export again"
        );
        let shared = other.before(fork).epoch();
        let live = shores.iter().flat_map(Ledger::live);
        let left_out = Vec::from_iter(live.filter(|it| it.epoch <= shared && !other.upholds_release(it)));
        let lost = other.declarations_lost_in(shores.trust()).filter_map(|subject| match subject {
            Subject::Label { label, boats } => {
                shores.trust().labels().all(|it| it != (label, boats)).then(|| format!("the label {label}"))
            }
            Subject::Track(Founding { track, .. }) | Subject::TrackKey { track, .. } => {
                Some(format!("the track {track}"))
            }
        });
        let lost = BTreeSet::from_iter(lost);
        let of_releases = (!left_out.is_empty()).then(|| {
            format!(
                "left out version {}, and so erased any rollback of it that a crew had signed",
                versions(&left_out)
            )
        });
        let of_declarations = (!lost.is_empty()).then(|| format!("changed {}", list(lost.iter().cloned())));
        let changes = Vec::from_iter(of_releases.into_iter().chain(of_declarations));
        ensure!(
            self.revive || changes.is_empty(),
            "the other copy has {}. Roll back or repeat that at shore and export again, or give --revive if its boats may \
             run what shore's do",
            changes.join(". It has also ")
        );
        Ok(())
    }

    /// A boat may have stopped at any of the other amendments, and obeys only the root key that was in force after that one.
    fn sign_crossings(fleet: &Fleet, other: &Trust, fork: u32, repeated: &[Bytes]) -> Result<Vec<Bytes>> {
        let mut by_root = BTreeMap::<_, (Public<role::Root>, BTreeSet<_>)>::new();
        for (place, link) in (0..).zip(other.links()).skip(fork as usize) {
            let root = other.before(place + 1).keys().root;
            by_root.entry(*root.as_bytes()).or_insert((root, BTreeSet::new())).1.insert(link);
        }
        let mut signed = Vec::new();
        for (root, leaves) in by_root.into_values() {
            let is_own = root == fleet.trust().keys().root;
            match if is_own { fleet.root_key() } else { identity::find_key(&fleet.folder, &root) } {
                Ok(key) => {
                    signed.push(Crossing::new(leaves, fleet.trust(), repeated.to_vec()).sign(&key, other)?)
                }
                Err(error) if root == other.keys().root => {
                    return Err(error
                        .context("the boats obey only the root key of their own amendments; copy that in"));
                }
                Err(error) => warn(format_args!(
                    "Warning: a boat with only some of the other amendments may stay: {error:#}."
                )),
            }
        }
        Ok(signed)
    }
}

/// The other branch's rollbacks, and one for each of shore's releases that it has withdrawn on purpose.
fn forbidden_by(other: &Ledgers, fork: u32, shores: &Ledgers) -> Vec<Rollback> {
    let (trust, shared) = (other.trust(), other.trust().before(fork));
    let withdrawn = shores.releases().filter(|it| {
        it.epoch <= shared.epoch()
            && !trust.upholds_release(it)
            && trust.has_withdrawn(it.track(), it.version)
    });
    let withdrawn =
        withdrawn.map(|it| Rollback { track: it.track(), version: it.version, epoch: trust.epoch() });
    other.forbidden().into_iter().chain(withdrawn).collect()
}

/// Shore's rollbacks of the versions that are forbidden under keys which its branch lacks.
fn repeated_in(shores: &Ledgers, forbidden: &[Rollback], shared: &Trust) -> Vec<Bytes> {
    let is_needed = |it: &Rollback| {
        forbidden
            .iter()
            .any(|own| own.epoch > shared.epoch() && (own.track, own.version) == (it.track, it.version))
    };
    shores
        .records()
        .filter(|it| it.content.rollback().is_some_and(is_needed))
        .map(|it| it.bytes.clone())
        .collect()
}

/// No amendment need name shore's first key, so only the fleet's folder can tell that a revocation has replaced it.
fn keeps_a_revoked_shore(fleet: &Fleet, other: &Trust, fork: u32) -> Result<bool> {
    let first = identity::read_station_key(&fleet.folder)?.public();
    let [shared, others, own] =
        [&other.before(fork), other, fleet.trust()].map(|it| it.shore_key().unwrap_or(first));
    Ok(others != shared && own == shared)
}

/// The commands that make up for the omissions.
fn steps_for(omitted: &[Omission], boats: &Roster) -> Vec<String> {
    let has = |is_it: fn(&Omission) -> bool| omitted.iter().any(is_it);
    let step = |omission: &Omission| match omission {
        Omission::Revocation(boat) => Some(match boats.get(*boat) {
            Some(boat) => format!("revoke {}", boat.name),
            None => format!("revoke NAME-OF-BOAT-{}", boat.0),
        }),
        Omission::FrameKey => {
            (!has(|it| matches!(it, Omission::Revocation(_)))).then(|| "revoke shore".into())
        }
        Omission::Key(role) => Some(format!("rotate {role}")),
        Omission::TrackKey(track) => Some(format!("rotate release{}", track.flag())),
        Omission::Rotation => Some("rotate root".into()),
        Omission::Rollback(track, version) => Some(format!("rollback {version}{}", track.flag())),
    };
    Vec::from_iter(BTreeSet::from_iter(omitted.iter().filter_map(step)))
}
