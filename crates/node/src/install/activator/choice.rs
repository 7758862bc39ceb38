//! Which version the detector should be given next. This is a pure function, and is asked whenever no change is under way.
//!
//! - A boat goes back only to its last-known-good, and does that before anything else.
//! - A boat moves forward only to a version that a stage allows.
//! - A hold stops a boat from moving to a new version, and stops nothing else.

use super::{LoadState, change::Step};

/// `V` stands for a version.
#[derive(Clone, Copy, Debug)]
pub(super) struct Facts<V> {
    /// The version that the last change ended on.
    pub chosen: Option<V>,
    pub load_state: LoadState,
    pub last_known_good: Option<V>,
    pub factory: V,
    /// A better fallback is being repaired, and there is time to wait for it.
    pub awaits_repair: bool,
    /// The wait after the last failed fallback is over.
    pub may_retry_fallback: bool,
    /// The watchdog is counting down to its first `stop`.
    pub is_counting_down: bool,
    /// Nothing more urgent needs the detector or the disk.
    pub may_move_forward: bool,
    /// The newest version that is built, and that a stage allows.
    pub staged: Option<V>,
    /// The staged version keeps being damaged while it runs, and its return is put off.
    pub is_relapsing: bool,
    pub is_held: bool,
    /// A version that loaded here, and that the boat has since fallen past.
    pub passed_over: Option<V>,
    /// The boat fell past that version in a revert, which is not over until the version has had one more try.
    pub owes_a_try: bool,
    /// `stop` has run, and nothing has loaded since.
    pub is_stopped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Choice<V> {
    /// The change begins at once, with this step.
    Fallback(V, Step),
    /// The change begins when [`Waits`](super::Waits) allows.
    Forward(V),
    /// There is no version to move to.
    Stay,
    /// Moving forward is not considered now.
    Blocked,
}

pub(super) fn choose<V: Copy + PartialEq>(facts: &Facts<V>) -> Choice<V> {
    match fallback(facts) {
        Some((version, step)) => Choice::Fallback(version, step),
        None if facts.may_move_forward => forward(facts).map_or(Choice::Stay, Choice::Forward),
        None => Choice::Blocked,
    }
}

fn fallback<V: Copy + PartialEq>(facts: &Facts<V>) -> Option<(V, Step)> {
    match facts.last_known_good {
        _ if facts.awaits_repair => None,
        Some(good) if facts.chosen != Some(good) => Some((good, Step::Verify)),
        _ if !facts.may_retry_fallback => None,
        Some(good) => match facts.load_state {
            LoadState::Unloaded | LoadState::Unswapped => Some((good, Step::Verify)),
            LoadState::Unmarked => Some((good, Step::Mark)),
            LoadState::Settled => None,
        },
        // Verifying the factory version may repair it, long before a build would have its turn.
        None => facts.is_counting_down.then_some((facts.factory, Step::Verify)),
    }
}

fn forward<V: Copy>(facts: &Facts<V>) -> Option<V> {
    let staged = facts.staged.filter(|_| !facts.is_held && (facts.is_stopped || !facts.is_relapsing));
    staged.or(facts.passed_over.filter(|_| facts.owes_a_try || facts.is_stopped))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn every_case() -> impl Iterator<Item = Facts<&'static str>> {
        (0..1_usize << 15).map(|number| {
            let bit = |place: usize| number >> place & 1 == 1;
            let standings =
                [LoadState::Unloaded, LoadState::Unswapped, LoadState::Unmarked, LoadState::Settled];
            Facts {
                chosen: [None, Some("factory"), Some("good"), Some("bad")][number % 4],
                load_state: standings[number / 4 % 4],
                last_known_good: bit(4).then_some("good"),
                factory: "factory",
                awaits_repair: bit(5),
                may_retry_fallback: bit(6),
                is_counting_down: bit(7),
                may_move_forward: bit(8),
                staged: bit(9).then_some("staged"),
                is_relapsing: bit(10),
                is_held: bit(11),
                passed_over: bit(12).then_some("passed over"),
                owes_a_try: bit(13),
                is_stopped: bit(14),
            }
        })
    }

    #[test]
    fn only_a_repair_keeps_a_boat_from_its_last_known_good() {
        let astray = every_case().filter(|it| it.last_known_good.is_some() && it.chosen != Some("good"));
        for facts in astray.filter(|facts| !facts.awaits_repair) {
            assert_eq!(choose(&facts), Choice::Fallback("good", Step::Verify), "{facts:?}");
        }
    }

    #[test]
    fn a_hold_stops_a_new_version_and_nothing_else() {
        for free in every_case().filter(|facts| !facts.is_held) {
            let held = choose(&Facts { is_held: true, ..free });
            assert_eq!(held == choose(&free), choose(&free) != Choice::Forward("staged"), "{free:?}");
        }
    }

    #[test]
    fn only_a_version_that_has_loaded_skips_its_verification() {
        for facts in every_case() {
            if let Choice::Fallback(version, step) = choose(&facts) {
                let has_loaded = facts.chosen == Some(version) && facts.load_state >= LoadState::Unmarked;
                assert!(step == Step::Verify || has_loaded, "{facts:?}");
            }
        }
    }
}
