//! A detector that is in doubt has its model loaded again. A move forward gives way to that, since a `check` may take minutes.

use driftnet_base::Time;

use super::Activator;

impl Activator {
    /// A sample that a load broke into says nothing about the detector.
    pub fn handle_sample(&mut self, now: Time, is_scored: bool) {
        let pending = self.pending().cloned();
        if (pending.is_some() || !self.is_changing()) && self.silence.note_sample(now, is_scored) {
            // A `check` may itself be what silences the detector, and would then never get to its end.
            if pending.is_some_and(|release| self.silent_checks.add(&release) > 1) {
                self.detector.doubt();
            } else {
                self.doubt();
            }
        }
    }

    /// Has the model loaded again, before any `check` goes on.
    pub fn doubt(&mut self) {
        self.change.iter_mut().for_each(|change| change.delays_a_reload = true);
        self.detector.doubt();
    }
}
