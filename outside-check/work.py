"""The kinds of run."""

from dataclasses import dataclass

from faults import Faults, OldDiskFaults, RolloutFaults
from keys import Locksmith
from load import HastyOperator, Operator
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


WORK = {
    "by-hand": Work(Operator, Faults),
    "rollouts": Work(Rollouts, RolloutFaults),
    "keys": Work(Locksmith, OldDiskFaults),
    # A boat may wait three minutes for a delta before it searches for a model, and may have to do so twice.
    "forgetting": Work(HastyOperator, OldDiskFaults, catch_up_limit=240 + 2 * 180, history=16, deltas=3),
    # The documents' 3 MB take 564 s under this cap at half this rate, and a model to mend with is as much again.
    "capped": Work(Operator, Faults, catch_up_limit=900, mbps=4, share=0.3),
}
