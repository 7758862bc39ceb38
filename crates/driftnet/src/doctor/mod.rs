//! `driftnet doctor`: checks that a station is fit to go to sea, whether or not the daemon is running.

mod crosstalk;
mod disk;
mod hooks;
mod interface;
mod radio;
mod second;
mod sharing;
mod speed;
mod survey;
mod timers;

use std::{collections::BTreeMap, fmt, fs, os::unix::fs::PermissionsExt, path::Path, thread, time::Instant};

use anyhow::{Context, Result, ensure};
use driftnet_control::{Client, status::words};
use driftnet_daemon::shell::why_unrunnable;
use driftnet_host::{
    config::{self, Config},
    data::Data,
    identity::{self, Nameplate},
    last_config,
    lock::Taken,
    overlay::Overlay,
    own_tracks,
    radio_socket::{is_absent, listening_address, reaches_many},
};
use driftnet_node::{Ledger, Ledgers, Radio, RadioNumber, Retention};
use driftnet_release::{BoatId, Direct, Index, TrackName, printable, role};
use driftnet_shore::Alert;
use driftnet_store::ModelFiles;
use serde::Serialize;

/// In bits a second: the least cap that held on every fleet that was tried. A crowd may exceed a lower cap.
const LEAST_SURE_CAP: f64 = 400e3;

#[derive(Default, Serialize)]
pub struct Findings {
    checks: Vec<Check>,
}

#[derive(Serialize)]
struct Check {
    name: &'static str,
    grade: Grade,
    detail: String,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Grade {
    Ok,
    Warning,
    Problem,
}

/// With no `track`, it looks at every track that the boat runs.
pub fn examine(config_file: &Path, track: Option<TrackName>, with_radio: bool) -> Findings {
    let mut findings = Findings::default();
    let Some(config) = findings.need("config", last_config::load_as_written(config_file)) else {
        return findings;
    };
    findings.add("config", Grade::Ok, format!("{} is valid", config_file.display()));
    let Some(config) = findings.need("config", Overlay::apply_current(config)) else { return findings };
    findings.for_each_radio(&config, |_, radio, findings| {
        cap(radio.nominal(), findings);
        bind(radio, findings);
    });
    let plate = if identity::roster_path(&config.identity).exists() {
        Nameplate::of_shore(&config.identity)
    } else {
        Nameplate::read(&config.identity)
    };
    let Some(plate) = findings.need("keys", plate) else { return findings };
    let is_boat = !plate.number.is_shore();
    let ledgers = findings.need("disk", records(&config));
    if let Some(ledgers) = &ledgers {
        findings.check("keys", keys(&config, &plate, ledgers.main()));
        signer(&config, ledgers.main(), &mut findings);
        let retention = config.disk.retention(if is_boat { Retention::BOAT } else { Retention::SHORE });
        let spares = (!is_boat).then_some(config.second.as_path());
        findings.check(
            "disk",
            disk::can_write(&config.data)
                .and_then(|()| disk::room(&config.data, spares, ledgers, plate.number, retention)),
        );
        second::examine(&config, ledgers.trust(), &mut findings);
        findings.need("config", ledgers.of(track.unwrap_or_default()).map_err(Into::into));
        for unknown in config.tracks.keys().filter_map(|&track| ledgers.of(track).err()) {
            findings.add(
                "config",
                Grade::Warning,
                format!("some commands under [tracks] are not used: {unknown}"),
            );
        }
    }
    if is_boat {
        let is_run = |it: &&Ledger| {
            it.trust().is_run_by(it.track(), plate.number) && track.is_none_or(|only| only == it.track())
        };
        for ledger in ledgers.iter().flat_map(Ledgers::iter).filter(is_run) {
            examine_track(&config.on_track(ledger.track()), ledger, &plate.name, &mut findings);
        }
        if ledgers.is_none() {
            hooks::examine(&config, &plate.name, &mut findings);
        }
    } else {
        findings.check("notify", config.notify.check());
        if let Some(why) =
            config.notify.command.as_ref().and_then(|line| why_unrunnable(line, &config.folder))
        {
            findings.add("notify", Grade::Problem, format!("`command` cannot be run: {why}"));
        }
        if let Some(api) = &config.api {
            findings.check("api", driftnet_control::certificate::check(&config, api));
        }
    }
    sharing::examine(&config, &mut findings);
    if with_radio {
        examine_radios(&config, plate.number, &mut findings);
    }
    findings
}

/// Tests each radio alone, and then each beside the others.
fn examine_radios(config: &Config, own: BoatId, findings: &mut Findings) {
    let mut working = BTreeMap::new();
    findings.for_each_radio(config, |number, radio, findings| {
        if number != RadioNumber::FIRST && is_absent(radio) {
            let detail = "this computer lacks it, so the station carries on without it; if it is fitted, check `interface` and `bind`";
            return findings.add("radio", Grade::Warning, detail);
        }
        let examined = radio::examine(radio, &config.identity, own, findings);
        working.extend(findings.need("radio", examined).flatten().map(|trial| (number, trial)));
    });
    crosstalk::examine(working, findings);
}

fn examine_track(config: &Config, ledger: &Ledger, boat: &str, findings: &mut Findings) {
    let first = findings.checks.len();
    findings.check("model", model(&config.current(), ledger));
    if own_tracks::kind_of(config.track).is_none() {
        disk::access_to_model(&config.data, config.current(), findings);
        speed::examine(config, ledger, findings);
        hooks::examine(config, boat, findings);
    }
    findings.checks[first..].iter_mut().for_each(|it| it.detail = words::on_track(config.track, &it.detail));
}

fn cap(Radio { share, bits_per_second, .. }: Radio, findings: &mut Findings) {
    if share < 1.0 && share * (bits_per_second as f64) < LEAST_SURE_CAP {
        let advice =
            "so little air may be exceeded in a crowd; try vessel control during a release, in harbour";
        findings.add("cap", Grade::Warning, advice);
    }
}

fn bind(radio: &config::Radio, findings: &mut Findings) {
    let written = radio.bind;
    if written.port() == 0 {
        findings.add("config", Grade::Problem, "`bind` has port 0, so no station knows where to send");
    }
    if written.ip().is_loopback()
        && radio.everyone().iter().any(|to| !to.ip().is_loopback())
        && radio.interface.is_none()
    {
        findings.add(
            "config",
            Grade::Problem,
            "`bind` is a loopback address, which reaches no other computer",
        );
    }
    ports(radio, findings);
    if let Some(used) = findings.need("config", listening_address(radio, written)).filter(|it| *it != written)
    {
        let detail =
            format!("broadcasts reach no one address, so `bind` is taken as {used}, on `interface` alone");
        findings.add("config", Grade::Warning, detail);
    }
}

/// A fleet has one port. Only stations that share a computer need one each, and those are listed one by one.
fn ports(radio: &config::Radio, findings: &mut Findings) {
    let port = radio.bind.port();
    let remote = || radio.neighbours.iter().filter(|to| !to.ip().is_loopback());
    let differs = |key, other| format!("`{key}` has port {other} and `bind` has {port}");
    if let Some(to) = radio.broadcast().filter(|&to| to.port() != port && reaches_many(to)) {
        let differs = differs("broadcast", to.port());
        let problem = format!("{differs}, so stations with this config cannot hear each other; use one port");
        findings.add("config", Grade::Problem, problem);
    }
    if let Some(to) = remote().next().filter(|_| remote().all(|to| to.port() != port)) {
        let differs = differs("neighbours", to.port());
        findings.add(
            "config",
            Grade::Warning,
            format!("{differs}; each must be listed at the port of its `bind`"),
        );
    }
}

/// A daemon that has taken the data folder and does not answer yet is starting, and is waited for.
fn records(config: &Config) -> Result<Ledgers> {
    let (station, began) = (Client::new(config), Instant::now());
    let ask_again = |_| {
        thread::sleep(timers::DAEMON_START_DELAY);
        station.ledgers()
    };
    loop {
        let records = station.ledgers().or_else(ask_again).or_else(|_| {
            let contents = Data::open_both(config, timers::DAEMON_START_DELAY)?.contents;
            anyhow::Ok(Ledgers::with_records(contents.trust, &contents.records))
        });
        if !records.as_ref().is_err_and(|error| error.is::<Taken>()) {
            return records;
        }
        ensure!(
            began.elapsed() < timers::DAEMON_START_TIMEOUT,
            "a daemon has taken {}, and does not answer; look at its log",
            config.data.display()
        );
    }
}

fn keys(config: &Config, plate: &Nameplate, ledger: &Ledger) -> Result<String> {
    let folder = &config.identity;
    identity::check(folder, plate.number, ledger.trust())?;
    driftnet_host::backhaul::check(config, plate.number)?;
    ensure!(
        identity::read_keys::<role::Root>(folder).is_err()
            && identity::read_keys::<role::Release>(folder).is_err(),
        "{} holds a root or release key; move it to a machine that runs no station",
        folder.display()
    );
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let exposed =
            path.extension() == Some("key".as_ref()) && path.metadata()?.permissions().mode() & 0o007 != 0;
        ensure!(!exposed, "every user can reach {0}; run `chmod o= {0}`", path.display());
    }
    Ok(format!("{} has all that it needs", plate.name))
}

/// Tries the signer of shore's rollout key, if that key is kept outside. `keys` tells of a key file that is missing.
fn signer(config: &Config, ledger: &Ledger, findings: &mut Findings) {
    let key = identity::find_key(&config.identity, &ledger.trust().keys().rollout);
    let Some(key) = key.ok().filter(|key| key.is_outside()) else { return };
    let began = Instant::now();
    let tried =
        key.try_out().map(|()| format!("the rollout key signed in {} ms", began.elapsed().as_millis()));
    findings.check("signer", tried);
    // The daemon may lack a variable or a device that this command has.
    let alerts = Client::new(config).status().ok().and_then(|it| it.fleet).map(|fleet| fleet.alerts);
    for alert in alerts.iter().flatten().filter(|alert| matches!(alert, Alert::SignerFails(_))) {
        findings.add("signer", Grade::Problem, words::alert(alert));
    }
}

fn model(current: &Path, ledger: &Ledger) -> Result<String> {
    const ADVICE: &str = "stop the daemon, run `driftnet recover`, and start it again";
    let read = || {
        let mut files = ModelFiles::open(current)?;
        if !ledger.live().any(|release| files.resembles(release.model)) {
            files = files.without_empty_folders();
        }
        anyhow::Ok(Index::of(&files, &Direct)?.model())
    };
    let model = read().with_context(|| format!("cannot read `current`; {ADVICE}"))?;
    let release = ledger.live().find(|release| release.model == model);
    let release = release.with_context(|| format!("`current` matches no live release; {ADVICE}"))?;
    Ok(format!("`current` matches the manifest of version {}", release.version))
}

impl Findings {
    pub fn problems(&self) -> usize {
        self.checks.iter().filter(|check| check.grade == Grade::Problem).count()
    }

    /// If there are several radios, each finding names the one that it is about.
    fn for_each_radio(
        &mut self,
        config: &Config,
        mut examine: impl FnMut(RadioNumber, &config::Radio, &mut Self),
    ) {
        for (number, radio) in config.radios() {
            let first = self.checks.len();
            examine(number, radio, self);
            if config.has_several_radios() {
                self.checks[first..]
                    .iter_mut()
                    .for_each(|it| it.detail.insert_str(0, &format!("radio {number}: ")));
            }
        }
    }

    fn add(&mut self, name: &'static str, grade: Grade, detail: impl Into<String>) {
        self.checks.push(Check { name, grade, detail: detail.into() });
    }

    fn check(&mut self, name: &'static str, result: Result<String>) {
        if let Some(detail) = self.need(name, result) {
            self.add(name, Grade::Ok, detail);
        }
    }

    /// Notes only a failure.
    fn need<T>(&mut self, name: &'static str, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.add(name, Grade::Problem, format!("{error:#}"))).ok()
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let line = |Check { name, grade, detail }: &Check| {
            let grade = match grade {
                Grade::Ok => "ok",
                Grade::Warning => "warning",
                Grade::Problem => "PROBLEM",
            };
            // A detail may quote what one of the detector's commands printed.
            format!("{grade:8} {name:9} {}", printable(detail))
        };
        f.write_str(&self.checks.iter().map(line).collect::<Vec<_>>().join("\n"))
    }
}
