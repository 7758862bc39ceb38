//! How much of the radio's own speed a delivery has had over time, as other traffic and the operator's orders have varied it.
//!
//! A forecast goes by the pace so far. So it first restates every time as if the present speed had held throughout.

/// With more changes than this, the two oldest stretches are joined.
const MAX_CHANGES: usize = 64;

/// Each change, oldest first.
#[derive(Default)]
pub(super) struct Speeds(Vec<Change>);

#[derive(Clone, Copy)]
struct Change {
    at_s: f64,
    /// Zero in a pause.
    speed: f64,
}

impl Speeds {
    pub fn note(&mut self, at_s: f64, speed: f64) {
        if self.0.last().is_none_or(|last| last.speed != speed) {
            self.0.push(Change { at_s, speed });
        }
        if self.0.len() > MAX_CHANGES {
            let (from, to) = (self.0[0].at_s, self.0[2].at_s);
            self.0[0].speed =
                (self.at_full_speed(to) - self.at_full_speed(from)) / (to - from).max(f64::EPSILON);
            self.0.remove(1);
        }
    }

    /// How long the progress until `at_s` would have taken at full speed. The first speed holds for all earlier times.
    pub fn at_full_speed(&self, at_s: f64) -> f64 {
        let Some(first) = self.0.first() else { return at_s };
        let since_each =
            self.0.windows(2).map(|it| (it[1].speed - it[0].speed) * (at_s - it[1].at_s).max(0.0));
        first.speed * at_s + since_each.sum::<f64>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_counts_for_nothing_and_a_cap_for_its_share() {
        let mut speeds = Speeds::default();
        [(0.0, 1.0), (10.0, 0.0), (50.0, 0.25)]
            .into_iter()
            .for_each(|(at_s, speed)| speeds.note(at_s, speed));
        assert_eq!([5.0, 30.0, 90.0].map(|at_s| speeds.at_full_speed(at_s)), [5.0, 10.0, 20.0]);
    }

    #[test]
    fn old_changes_are_joined_and_still_count() {
        let mut speeds = Speeds::default();
        (0..1000).for_each(|second| speeds.note(second.into(), (second % 2).into()));
        assert!(speeds.0.len() == MAX_CHANGES && (speeds.at_full_speed(1000.0) - 500.0).abs() < 0.001);
    }
}
