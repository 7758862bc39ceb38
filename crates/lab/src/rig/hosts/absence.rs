//! Finds out when a whole host was without power, paused or cut off. Nobody tells the rig, and the checker
//! must know: a boat is not late for time in which it could not run.

use std::{
    fs::File,
    io,
    path::Path,
    sync::mpsc::{Receiver, channel},
    thread,
    time::{SystemTime, UNIX_EPOCH},
};

use crate::{
    history::Happening,
    rig::{
        clock::wall_clock,
        threads::{StopOnDrop, spawn},
        timers::{PAUSE_THRESHOLD, POLL_INTERVAL},
    },
    units::Micros,
};

/// A host is cut off after so many results with no ack. They are counted and not timed, so that a pause is not a cut.
const CUT_AFTER: u32 = 10;

pub struct Absence {
    /// A file that is touched for as long as the host runs.
    heartbeat: File,
    /// When the file was last touched before this start.
    pub last_heartbeat: Micros,
    pauses: Receiver<(Micros, Happening)>,
    answered_at: Micros,
    unanswered: u32,
    _stop: StopOnDrop,
}

impl Absence {
    pub fn watch(logs: &Path) -> io::Result<Self> {
        let heartbeat = File::options().create(true).append(true).open(logs.join("heartbeat"))?;
        let last_heartbeat = heartbeat.metadata()?.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
        let (stop, (noticed, pauses)) = (StopOnDrop::default(), channel());
        let (goes_on, mut before) = (stop.watch(), wall_clock());
        spawn("absence", move || {
            while goes_on() {
                thread::sleep(POLL_INTERVAL);
                let now = wall_clock();
                if now > before + PAUSE_THRESHOLD {
                    // Nobody is listening only if the run is over.
                    let _ = noticed.send((before, Happening::Pause));
                    let _ = noticed.send((now, Happening::Resume));
                }
                before = now;
            }
        })?;
        let last_heartbeat = last_heartbeat.as_micros() as Micros;
        Ok(Self { heartbeat, last_heartbeat, pauses, answered_at: wall_clock(), unanswered: 0, _stop: stop })
    }

    /// Call after each exchange with the hub. Returns what has happened to all of this host's boats.
    pub fn note(&mut self, answered: bool) -> io::Result<Vec<(Micros, Happening)>> {
        self.heartbeat.set_modified(SystemTime::now())?;
        let mut events: Vec<_> = self.pauses.try_iter().collect();
        if answered {
            self.answered_at = wall_clock();
            events.extend((self.unanswered >= CUT_AFTER).then_some((self.answered_at, Happening::Heal)));
            self.unanswered = 0;
        } else {
            self.unanswered += 1;
            events.extend((self.unanswered == CUT_AFTER).then_some((self.answered_at, Happening::Cut)));
        }
        Ok(events)
    }
}
