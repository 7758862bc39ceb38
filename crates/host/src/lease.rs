//! The crew's holds, kept as [memos](Memo) so that they outlast the daemon, a reboot and the loss of either place.
//!
//! A lease is timed on the kernel's boot clock, which nobody can set. No such clock spans a reboot, so the time that is
//! left is also saved as it runs down, and the next boot goes on from there. Only if version 0.2.0 has run since,
//! which saves no such time, does the wall clock have a say.

use std::{path::Path, time::Duration};

use anyhow::Result;
use driftnet_node::{CrewsHold, heed_saved_holds};
use driftnet_release::{TrackName, Version};
use driftnet_store::{Contents, HOLDS_ARE_TIMED, Memo, MemoWriter, Reading, of_track};
use serde::{Deserialize, Serialize};

use crate::{
    anchor,
    config::Config,
    own_tracks::kind_of,
    replica::boot_clock::{since_boot, this_boot},
    timed, unix_s,
};

pub const FILE: &str = "hold";
/// The longest hold by the crew. It outlasts any survey line, and a forgotten hold costs less than a day.
pub const MAX_HOLD: Duration = Duration::from_secs(12 * 3600);
/// The longest that a hold or a start waits for the second place's copy of a lease.
pub const SECOND_PLACE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
pub struct Lease {
    boot: String,
    pub until: Duration,
    /// Of two leases from one boot, the later counts.
    #[serde(default)]
    pub taken: Duration,
    /// What was left when this was saved.
    #[serde(default)]
    pub left: Duration,
    /// The wall clock at that moment.
    #[serde(default)]
    pub saved_at: u64,
    #[serde(default)]
    began_on: Option<Version>,
}

impl Lease {
    pub fn new(CrewsHold { left, began_on }: CrewsHold) -> Self {
        let (taken, left) = (since_boot(), left.min(MAX_HOLD));
        Self {
            boot: this_boot().unwrap_or_default(),
            until: taken + left,
            taken,
            left,
            saved_at: unix_s(),
            began_on,
        }
    }

    pub fn hold(&self) -> CrewsHold {
        CrewsHold { left: self.left, began_on: self.began_on }
    }

    fn is_of_this_boot(&self) -> bool {
        this_boot().is_ok_and(|boot| boot == self.boot)
    }

    /// The same lease, as of now.
    pub fn run_down(&self) -> Self {
        if !self.is_of_this_boot() {
            return Self::new(self.hold());
        }
        let left = self.until.saturating_sub(since_boot()).min(MAX_HOLD);
        Self { left, saved_at: unix_s(), ..self.clone() }
    }

    /// For a lease whose boot may have gone on long after it was saved.
    fn by_the_wall_clock(self) -> Self {
        let passed = Duration::from_secs(unix_s().saturating_sub(self.saved_at));
        Self { left: self.left.saturating_sub(passed), ..self }
    }
}

/// Carries a hold over, for a boat that changes data folders.
pub fn carry(from: &Path, to: &Path, track: TrackName) -> Result<()> {
    let hold = left_of(from, None, track);
    if hold.left > remaining(to, None, track) {
        MemoWriter::start([to, from])?.save(&of_track(FILE, track), &Lease::new(hold)).data.recv()??;
    }
    Ok(())
}

pub fn remaining(data: &Path, second: Option<&Path>, track: TrackName) -> Duration {
    left_of(data, second, track).left
}

/// Has a boat's `contents` bar what the crew's holds and shore's bar. The launcher chooses the daemon's own versions.
pub fn heed_holds(config: &Config, contents: &mut Contents) {
    let Some(identity) = anchor::this_boat(config) else { return };
    anchor::name_this_boat(config);
    // A place that has not answered once is not waited for again on each track.
    let second = (!contents.second_is_unread).then_some(&*config.second);
    heed_saved_holds(contents, identity.boat, |track| left_of(&config.data, second, track));
    let own = contents.tracks.iter_mut().filter(|it| kind_of(it.factory.track()).is_some());
    own.for_each(|it| it.highest_start = None);
}

fn left_of(data: &Path, second: Option<&Path>, track: TrackName) -> CrewsHold {
    recall(data, second, track).latest.map(|memo| memo.value.run_down().hold()).unwrap_or_default()
}

pub struct Recalled {
    pub latest: Option<Memo<Lease>>,
    /// False if the second place has not answered, and so may have a later lease.
    pub is_final: bool,
}

pub fn rank(memo: &Memo<Lease>) -> (Option<Duration>, u64) {
    (memo.value.is_of_this_boot().then_some(memo.value.taken), memo.serial)
}

/// A sound copy in either place answers. With none, a file in `data` may be of any hold, and so counts as the longest.
pub fn recall(data: &Path, second: Option<&Path>, track: TrackName) -> Recalled {
    let read = move |place: &Path| Memo::<Lease>::read(place, &of_track(FILE, track));
    let spare = second.map(Path::to_owned).map_or(Reading::Absent, |second| {
        let answer = timed::within(SECOND_PLACE_TIMEOUT, move || Ok(read(&second)));
        answer.unwrap_or_else(|_| Reading::unanswered())
    });
    match (read(data), spare) {
        (Reading::Unknown(error), Reading::Absent | Reading::Unknown(_)) => {
            let what = "no copy of a hold can be read, so this boat is held for 12 hours; `driftnet hold 0s` ends that";
            tracing::warn!(error, "{what}");
            let value = Lease::new(CrewsHold { left: MAX_HOLD, began_on: None });
            Recalled { latest: Some(Memo { serial: 0, value }), is_final: true }
        }
        (own, spare) => {
            let is_final = !spare.is_unknown();
            let is_timed =
                matches!(own, Reading::Absent) || data.join(HOLDS_ARE_TIMED).try_exists().unwrap_or(true);
            let corrected = |it: Memo<Lease>| {
                if is_timed { it } else { Memo { value: it.value.by_the_wall_clock(), ..it } }
            };
            Recalled { latest: own.or_copy(spare, rank).known().unwrap_or(None).map(corrected), is_final }
        }
    }
}
