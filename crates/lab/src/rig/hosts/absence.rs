//! Finds out when a whole host was without power, paused or cut off. Nobody tells the rig, and the checker
//! must know: a boat is not late for time in which it could not run.

use std::{
    fs::File,
    io, mem,
    ops::Range,
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use crate::{
    history::Happening,
    rig::{
        clock::wall_clock,
        radio::{Stop, spawn},
    },
    units::{Micros, SECOND},
};

const TICK: Duration = Duration::from_millis(20);
/// A thread that only sleeps does not wait this long for a core.
const PAUSED_AFTER: Micros = SECOND;
/// A second or two of results with no ack. They are counted and not timed, so that a pause is not a cut.
const CUT_AFTER: u32 = 10;

pub struct Absence {
    /// Touched for as long as the host runs.
    heartbeat: File,
    /// When it was last touched before this start.
    pub last_heartbeat: Micros,
    pub pulse: Pulse,
    answered_at: Micros,
    unanswered: u32,
    _stop: Stop,
}

impl Absence {
    pub fn watch(logs: &Path) -> io::Result<Self> {
        let heartbeat = File::options().create(true).append(true).open(logs.join("heartbeat"))?;
        let last_heartbeat = heartbeat.metadata()?.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
        let (stop, pulse) = (Stop::default(), Pulse::new(wall_clock()));
        let (goes_on, its_pulse) = (stop.watch(), pulse.clone());
        spawn("absence", move || {
            while goes_on() {
                thread::sleep(TICK);
                its_pulse.beat(wall_clock());
            }
        })?;
        let last_heartbeat = last_heartbeat.as_micros() as Micros;
        Ok(Self { heartbeat, last_heartbeat, pulse, answered_at: wall_clock(), unanswered: 0, _stop: stop })
    }

    /// Call after each exchange with the hub. Returns what has befallen all of this host's boats.
    pub fn note(&mut self, answered: bool) -> io::Result<Vec<(Micros, Happening)>> {
        self.heartbeat.set_modified(SystemTime::now())?;
        let mut events = mem::take(&mut self.pulse.beats().news);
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

/// Finds pauses as gaps between beats. Any thread may beat, so the first to wake already knows of the pause.
#[derive(Clone)]
pub struct Pulse(Arc<Mutex<Beats>>);

struct Beats {
    latest: Micros,
    /// The newest pause, or else all the time before the host started.
    away: Range<Micros>,
    news: Vec<(Micros, Happening)>,
}

impl Pulse {
    fn new(now: Micros) -> Self {
        Self(Arc::new(Mutex::new(Beats { latest: now, away: 0..now, news: Vec::new() })))
    }

    /// Returns when the host's boats were last down or paused.
    pub fn beat(&self, now: Micros) -> Range<Micros> {
        let mut beats = self.beats();
        let before = beats.latest;
        if now > before + PAUSED_AFTER {
            beats.away = before..now;
            beats.news.extend([(before, Happening::Pause), (now, Happening::Resume)]);
        }
        beats.latest = before.max(now);
        beats.away.clone()
    }

    fn beats(&self) -> MutexGuard<'_, Beats> {
        self.0.lock().expect("nothing panics while it holds the lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_stall_that_the_history_has_as_a_pause_excuses_frames() {
        let pulse = Pulse::new(SECOND);
        assert_eq!(pulse.beat(2 * SECOND), 0..SECOND);
        assert_eq!(pulse.beats().news, []);
        assert_eq!(pulse.beat(5 * SECOND), 2 * SECOND..5 * SECOND);
        assert_eq!(pulse.beats().news, [(2 * SECOND, Happening::Pause), (5 * SECOND, Happening::Resume)]);
    }
}
