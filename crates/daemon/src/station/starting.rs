//! Stops each track's detector if a boat's daemon cannot start, for whatever reason.
//!
//! An earlier run may have heard a rollback and been killed before it could revert. So the detector is left alone only
//! if the data folder shows that it has nothing that is rolled back, or another daemon holds that folder and answers.
//! A daemon that is started by some other user than the station's leaves it alone too.

use std::{
    collections::BTreeSet,
    io,
    sync::{
        OnceLock,
        mpsc::{self, Receiver, RecvTimeoutError},
    },
    thread::{self, Scope},
};

use anyhow::Result;
use driftnet_control::Client;
use driftnet_host::{
    anchor,
    config::Config,
    data::{Data, SECOND_PLACE, glance},
    identity::{self, Nameplate},
    lock::Taken,
    own_tracks::slot_of,
    replica::boot_clock::since_boot,
};
use driftnet_release::{Record, TrackName, Verified};
use driftnet_store::Contents;

use super::{Role, detector, detector_record::DetectorRecord, stop_deadline, timers, upgrade::Handover};

/// Opens the data folder, and hands it to `start`, which must do all else that can fail or hang. `start` also gets the
/// record of the detectors, and the config as that completes it.
pub fn guard<T>(
    config: &Config,
    role: Role,
    handover: Option<&mut Handover>,
    start: impl FnOnce(&Config, DetectorRecord, Data) -> Result<T>,
) -> Result<T> {
    if role == Role::Shore {
        return start(config, DetectorRecord::default(), Data::open_ashore(config)?);
    }
    anchor::name_this_boat(config);
    let is_partial = handover.as_ref().is_some_and(|handover| handover.lacks_kept_config());
    let slot = handover.as_ref().and_then(|handover| handover.commanding_slot());
    let guard = &Guard {
        config,
        boat: Nameplate::read(&config.identity).map(|plate| plate.name).unwrap_or_default(),
        record: DetectorRecord::open(config)?,
        at_risk: OnceLock::new(),
    };
    thread::scope(|scope| {
        let (tell, started) = mpsc::channel();
        scope.spawn(move || guard.watch(scope, &started, handover));
        let data = Data::open_aboard(config, SECOND_PLACE);
        at_risk(config, &data).into_iter().for_each(|tracks| _ = guard.at_risk.set(tracks));
        guard.record.wait_until_read();
        if let Ok(Data { contents, .. }) = &data {
            let is_running =
                |it: &&Verified<Record>| slot.is_some() && it.content.release().and_then(slot_of) == slot;
            let manifest = contents.records.iter().find(is_running).map(|it| &it.bytes[..]);
            let source = if slot.is_some() { manifest } else { Some(&[][..]) };
            guard.record.note_source(config, source, &contents.trust);
        }
        let result = data
            .and_then(|data| start(&guard.record.complete(config, is_partial), guard.record.clone(), data));
        tell.send(result.is_ok()).expect("the watch lasts until it has heard this");
        result
    })
}

struct Guard<'a> {
    config: &'a Config,
    boat: String,
    record: DetectorRecord,
    /// The tracks whose detectors may have a rolled-back version. Until that is known, all may.
    at_risk: OnceLock<Vec<TrackName>>,
}

impl Guard<'_> {
    /// Stops each detector that is at risk once the start has failed, or has used up that detector's time.
    fn watch<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        started: &Receiver<bool>,
        mut handover: Option<&mut Handover>,
    ) {
        let limit = since_boot() + timers::START_TIMEOUT;
        let mut outcome = started.recv_timeout(timers::SLOW_START);
        let notes = outcome.err().and_then(|_| stop_deadline::left_owed(self.config, self.tracks()).ok());
        let (mut owed, mut stopped) = (Vec::new(), BTreeSet::new());
        while outcome != Ok(true) {
            let (now, has_failed) = (since_boot(), outcome != Err(RecvTimeoutError::Timeout));
            owed.extend(notes.iter().flat_map(Receiver::try_iter).flatten());
            for track in self.tracks() {
                let is_due =
                    has_failed || now >= limit || owed.iter().any(|&(it, due)| it == track && now >= due);
                if is_due && self.at_risk.get().is_none_or(|it| it.contains(&track)) && stopped.insert(track)
                {
                    handover.iter_mut().for_each(|handover| handover.forget(track));
                    self.stop(scope, track);
                }
            }
            if has_failed {
                return;
            }
            outcome = started.recv_timeout(timers::SLOW_START_POLL);
        }
    }

    fn tracks(&self) -> Vec<TrackName> {
        Vec::from_iter(BTreeSet::from_iter(self.config.tracks.keys().copied().chain(self.record.tracks())))
    }

    /// If the config's `stop` is not the recorded one, either may be the one that works, so both run. Each has a thread
    /// of its own, so that one which hangs holds up no other.
    fn stop<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>, track: TrackName) {
        let config = self.config.on_track(track);
        let mut all = Vec::from_iter(self.record.latest_commands(track));
        if all.iter().all(|recorded| config.detector.stop.is_some() && config.detector.stop != recorded.stop)
        {
            all.push(config.detector.clone());
        }
        let others = all.last().map(|it| self.record.others_to_stop(track, it));
        for outgoing in others.into_iter().flatten() {
            if all.iter().all(|it| it.stop != outgoing.stop) {
                all.push(outgoing);
            }
        }
        for detector in all {
            let config = Config { detector, ..config.clone() };
            let stop = move || {
                let stopped = detector::stop(&config, &self.boat, &self.record);
                let track = Some(track.as_str()).filter(|_| !track.is_default());
                tracing::error!(
                    event = "cannot_start",
                    track,
                    stopped,
                    "the detector may have a rolled-back version"
                );
            };
            thread::Builder::new().spawn_scoped(scope, stop.clone()).map_or_else(|_| stop(), drop);
        }
    }
}

/// `None` if nothing shows which tracks are at risk.
fn at_risk(config: &Config, data: &Result<Data>) -> Option<Vec<TrackName>> {
    let unclear_in = |contents: &Contents| {
        contents.of_each_track().filter(|it| !is_clear(it)).map(|it| it.factory.track()).collect()
    };
    match data {
        Ok(data) => Some(unclear_in(&data.contents)),
        // A daemon that is killed keeps its lock for as long as one of its threads is stuck on the disk.
        Err(error) if error.is::<Taken>() => {
            match Client::new(config).with_timeout(timers::OTHER_DAEMON_TIMEOUT).status() {
                Ok(_) => Some(Vec::new()),
                Err(_) => glance(config).as_ref().map(unclear_in).ok(),
            }
        }
        Err(error) => (is_denied(error) && is_a_stranger(config)).then(Vec::new),
    }
}

fn is_clear(contents: &Contents) -> bool {
    !contents.is_unsettled && !contents.detector_may_have.iter().any(|release| contents.must_not_run(release))
}

/// The station's own user can read its key. Anyone else cannot even tell whether a daemon holds the folder.
fn is_a_stranger(config: &Config) -> bool {
    identity::read_station_key(&config.identity).is_err_and(|error| is_denied(&error))
}

fn is_denied(error: &anyhow::Error) -> bool {
    error
        .chain()
        .filter_map(|cause| cause.downcast_ref())
        .any(|it: &io::Error| it.kind() == io::ErrorKind::PermissionDenied)
}
