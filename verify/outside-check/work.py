"""The kinds of run."""

from dataclasses import dataclass

from faults import Faults, OldDiskFaults, RolloutFaults
from keys import Locksmith
from load import HastyOperator, Operator, PatientOperator
from rollouts import Rollouts


@dataclass(frozen=True)
class Work:
    load: type
    faults: type
    # Seconds to move every delta of a run across the grid, several times over.
    catch_up_limit: int = 240
    mbps: int = 10
    # These three are Driftnet's defaults.
    share: float = 1
    history: int = 64
    deltas: int = 12
    captured: int = 0

    @property
    def has_rollouts(self):
        return self.load is Rollouts


WORK = {
    "by-hand": Work(Operator, Faults),
    "rollouts": Work(Rollouts, RolloutFaults),
    "keys": Work(Locksmith, OldDiskFaults),
    # A boat may wait three minutes for a delta before it searches for a model, and may have to do so twice.
    "forgetting": Work(HastyOperator, OldDiskFaults, catch_up_limit=240 + 2 * 180, history=16, deltas=3),
    # Under this cap a channel moves a megabyte in about 170 s: time for the deltas, and for a model that a repair needs.
    "capped": Work(Operator, Faults, catch_up_limit=900, mbps=4, share=0.3),
    "capped-light": Work(PatientOperator, Faults, catch_up_limit=900, mbps=4, share=0.3),
    # Two boats of thirty, for the whole run. They may double the time.
    "captured": Work(Operator, OldDiskFaults, catch_up_limit=2 * 240, captured=2),
    "captured-rollouts": Work(Rollouts, RolloutFaults, catch_up_limit=2 * 240, captured=2),
}
