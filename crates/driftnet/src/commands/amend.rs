//! Rotating keys and revoking boats. These run in the fleet's folder, where the root key is, with no station.
//!
//! A new key is synced before the amendment that names it, so a crash can leave only a key that nothing uses.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use driftnet_control::status::words::{self, list, versions};
use driftnet_host::{
    identity::{self, Nameplate},
    keys::{Key, NewKeys, UsedKeys},
    random_seed,
};
use driftnet_node::{Ledger, Withdrawal};
use driftnet_release::{BoatId, Change, Public, Role, Roster, SigningKey, Subject, TrackName, Version, role};
use serde_json::json;

use super::{
    Format, carry, certify,
    fleet::{AMENDMENTS, CatchUp, Fleet},
    introduced::PublishedFiles,
    shores::ShoreNames,
};

/// The most ranges of versions that a refusal names.
const NAMED: usize = 16;

/// A track, and its own release key.
type TrackKey = (TrackName, Public<role::Release>);

#[derive(Args)]
pub struct Rotate {
    /// The folder that `new-fleet` made
    #[arg(long, value_name = "FOLDER")]
    fleet: PathBuf,
    /// The keys to replace. `root` with `release`, and no --track, also replaces each track's own key that is a file
    #[arg(required = true)]
    keys: Vec<KeyRole>,
    /// A fresh `driftnet export`. Of the releases and stages signed so far, only those in it will stand. Can be given again,
    /// for an older export that has what a boat has forgotten
    #[arg(long, value_name = "FILE", required = true)]
    records: Vec<PathBuf>,
    /// Do not keep what a thief signed: a version, a range such as 66-90 or 66-, or `unstaged`, which is about every
    /// track. Put another track's name in front, as in classifier:7. Can be given more than once
    #[arg(long, value_name = "VERSIONS", value_parser = withdrawal)]
    withdraw: Vec<(Option<TrackName>, Withdrawal)>,
    /// The track whose own release key is replaced, and whose versions --withdraw names
    #[arg(long, value_name = "NAME")]
    track: Option<TrackName>,
    /// Go ahead even if the records may lack old releases, as a boat's do. Those are withdrawn from the whole fleet
    #[arg(long)]
    withdraw_forgotten: bool,
    #[command(flatten)]
    outside: NewKeys,
}

fn withdrawal(text: &str) -> Result<(Option<TrackName>, Withdrawal)> {
    let (track, text) = text.split_once(':').map_or((None, text), |(track, rest)| (Some(track), rest));
    let track = track.map(str::parse).transpose()?;
    if text == "unstaged" {
        return Ok((track, Withdrawal::Unstaged));
    }
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let last = if last.is_empty() { u32::MAX } else { last.parse()? };
    Ok((track, Withdrawal::Versions(Version(first.parse()?)..=Version(last))))
}

fn ranges(ranges: &[RangeInclusive<Version>]) -> String {
    let text = |range: &RangeInclusive<Version>| match (range.start(), range.end()) {
        (first, last) if first == last => first.to_string(),
        (first, last) => format!("{first}-{last}"),
    };
    list(ranges.iter().take(NAMED).map(text).chain((ranges.len() > NAMED).then(|| "and more".into())))
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum KeyRole {
    Root,
    Release,
    Rollout,
}

impl Rotate {
    pub fn run(self, format: Format) -> Result<()> {
        let mut fleet = Fleet::open_with(&self.fleet, &self.records)?;
        let root = fleet.root_key()?;
        let mut named = self.withdraw.iter().filter_map(|(track, _)| *track).chain(self.track);
        named.try_for_each(|track| fleet.ledgers.of(track).map(drop))?;
        let mut rotation = fleet.ledgers.closing(|track| self.withdrawn_from(track))?;
        fleet.ledgers.iter().try_for_each(|ledger| self.ensure_nothing_forgotten(ledger))?;
        let mut track_key = self.track_key(&fleet)?;
        let (exposed, spared) = self.other_track_keys(&fleet);
        let old_keys =
            track_key.iter().chain(&exposed).flat_map(|&(track, _)| fleet.trust().own_keys_of(track));
        old_keys.for_each(|old| rotation.retire(&old));
        if self.keys.contains(&KeyRole::Root) {
            // The roll call is saved with the rotation, or not at all.
            let roll_call =
                Change::roll_call(&fleet.roster()?.amended(fleet.trust()), fleet.shore_key()?.public());
            fleet.sign(roll_call, &root)?;
        }
        let used = &mut UsedKeys::of(fleet.trust());
        let made = [
            self.replace(KeyRole::Root, &mut rotation.keys.root, used)?,
            self.replace(
                KeyRole::Release,
                track_key.as_mut().map_or(&mut rotation.keys.release, |(_, key)| key),
                used,
            )?,
            self.replace(KeyRole::Rollout, &mut rotation.keys.rollout, used)?,
        ];
        let made: BTreeMap<_, _> = made.into_iter().flatten().collect();
        fleet.sign(Change::Rotate(rotation), &root)?;
        track_key.map(|(track, key)| fleet.declare(Subject::TrackKey { track, key })).transpose()?;
        let mut track_keys = BTreeMap::new();
        for (track, _) in exposed {
            let key = Key::<role::Release>::random();
            track_keys.insert(track, identity::add_key(&self.fleet, &key)?.display().to_string());
            fleet.declare(Subject::TrackKey { track, key: key.public() })?;
        }
        fleet.save()?;

        let mut lines: Vec<_> =
            made.iter().map(|(role, path)| format!("The new {role} key is {path}.")).collect();
        lines.extend(
            track_keys.iter().map(|(track, path)| format!("The new key of the track {track} is {path}.")),
        );
        if self.keys.contains(&KeyRole::Release) {
            lines.extend(spared.iter().map(|(track, _)| {
                format!("The track {track} keeps its own key; `driftnet rotate release --track {track}` replaces that.")
            }));
        }
        if self.keys.contains(&KeyRole::Rollout) {
            lines.push("Copy the new rollout key into shore's identity folder, and restart shore.".into());
        }
        let live: Vec<_> = fleet.ledgers.iter().flat_map(Ledger::live).collect();
        lines.push(format!("Live versions after the rotation: {}.", versions(&live)));
        lines.push(format!(
            "It takes effect with `driftnet import {}`. Do that at shore, unless shore is lost: the rotation withdraws any \
             release that came after the export, and only shore is sure to know of one.",
            fleet.folder.join(AMENDMENTS).display()
        ));
        format.tell(
            json!({ "keys": made, "track_keys": track_keys, "live": carry::numbers(&live) }),
            lines.join("\n"),
        )
    }

    fn withdrawn_from(&self, track: TrackName) -> Vec<Withdrawal> {
        let applies = |(named, what): &&(Option<TrackName>, Withdrawal)| match *named {
            Some(named) => named == track,
            None => self.track.unwrap_or_default() == track || *what == Withdrawal::Unstaged,
        };
        self.withdraw.iter().filter(applies).map(|(_, what)| what.clone()).collect()
    }

    fn ensure_nothing_forgotten(&self, ledger: &Ledger) -> Result<()> {
        let list = PublishedFiles::open(Some(&self.fleet.join("release.key")), None)?;
        let mut withdrawn = self.withdrawn_from(ledger.track());
        withdrawn.extend(list.withdrawn(ledger).unseen_numbers().map(|it| Withdrawal::Versions(it..=it)));
        let forgotten = ledger.may_have_forgotten(&withdrawn);
        ensure!(
            forgotten.is_empty() || self.withdraw_forgotten,
            "the records have no version {}{}. A boat forgets releases that old, and the rotation would withdraw them, so that \
             boats which run one revert. To keep them, give an export of shore's that has them as a second --records. If no \
             boat needs them, or the numbers were never used, add --withdraw-forgotten",
            ranges(&forgotten),
            words::of_track(ledger.track())
        );
        Ok(())
    }

    /// The track whose own release key is to be replaced, and that key.
    fn track_key(&self, fleet: &Fleet) -> Result<Option<TrackKey>> {
        let track = self.track.filter(|track| !track.is_default() && self.keys.contains(&KeyRole::Release));
        let Some(track) = track else { return Ok(None) };
        let own = fleet.trust().release_key(track).filter(|key| *key != fleet.trust().keys().release);
        let own = own.with_context(|| {
            format!("the fleet's release key signs for {track}; leave out --track to replace it")
        })?;
        Ok(Some((track, own)))
    }

    /// The own keys of the tracks that --track does not name: those to replace, and those to leave. `root` with `release`
    /// answers a theft of the fleet's folder, where every key was made that is not kept outside Driftnet.
    fn other_track_keys(&self, fleet: &Fleet) -> (Vec<TrackKey>, Vec<TrackKey>) {
        let trust = fleet.trust();
        let replaces_all =
            self.track.is_none() && [KeyRole::Root, KeyRole::Release].iter().all(|it| self.keys.contains(it));
        let others = trust.tracks().into_iter().filter(|&track| Some(track) != self.track);
        let keys = others.filter_map(|track| Some((track, trust.release_key(track)?)));
        keys.filter(|(_, key)| *key != trust.keys().release)
            .partition(|(_, key)| replaces_all && !identity::is_outside(&fleet.folder, key))
    }

    /// Returns the role and file of the new key, if one was asked for.
    fn replace<R: Role>(
        &self,
        which: KeyRole,
        key: &mut Public<R>,
        used: &mut UsedKeys,
    ) -> Result<Option<(&'static str, String)>> {
        let choice = self.outside.of::<R>();
        if !self.keys.contains(&which) {
            ensure!(
                !choice.is_outside(),
                "to take on that {0} key, name `{0}` among the keys to replace",
                R::NAME
            );
            return Ok(None);
        }
        let new = choice.key(&self.fleet, used)?;
        let path = identity::add_key(&self.fleet, &new)?;
        *key = new.public();
        Ok(Some((R::NAME, path.display().to_string())))
    }
}

#[derive(Args)]
pub struct Revoke {
    /// The folder that `new-fleet` made
    #[arg(long, value_name = "FOLDER")]
    fleet: PathBuf,
    /// The boats to shut out for good. `shore` shuts out the present shore station
    #[arg(required = true)]
    names: Vec<String>,
    #[command(flatten)]
    catch_up: CatchUp,
}

impl Revoke {
    pub fn run(self, format: Format) -> Result<()> {
        let mut fleet = Fleet::open_with(&self.fleet, &self.catch_up.records)?;
        let (root, roster) = (fleet.root_key()?, fleet.roster()?.amended(fleet.trust()));
        let (shore_named, names): (Vec<_>, Vec<_>) =
            self.names.iter().partition(|&name| *name == Nameplate::shore().name);
        let shores = ShoreNames::read(&fleet)?;
        ensure!(
            names.iter().all(|name| shores.number_of(name).is_none()),
            "shores share their keys, so none can be revoked alone; `shore` names them all, and docs/shores.md has the steps"
        );
        let boats: BTreeSet<_> = names.iter().map(|name| number_of(&roster, name)).collect::<Result<_>>()?;
        let shore = if shore_named.is_empty() {
            fleet.shore_key()?.public()
        } else {
            let key = Key::<role::Boat>::random();
            identity::add_key(&fleet.folder, &key)?;
            key.public()
        };

        let remaining = roster.boats.len() - boats.len();
        fleet.amend(Change::revoke(boats, &roster, shore, [random_seed(), random_seed()]), &root)?;

        let mut text =
            format!("Made a new frame key for the {remaining} boats that remain.\n{}", fleet.next_step());
        if !shore_named.is_empty() {
            text += "\nRotate the rollout key too, then make another station with `driftnet new-shore`.";
            text += &certify::retire_authorities(&fleet);
        }
        format.tell(json!({ "revoked": self.names, "boats": remaining }), text)
    }
}

fn number_of(roster: &Roster, name: &str) -> Result<BoatId> {
    let boat = roster.boats.iter().find(|boat| boat.name == name);
    Ok(boat.with_context(|| format!("{name} is not in the fleet, or is revoked already"))?.id)
}
