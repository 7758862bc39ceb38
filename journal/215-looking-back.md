# Looking back when shore is silent

**The problem.** A release can pass its trial and make the boat deaf later, as with a config that names an interface which is renamed at the next boot. The boat cannot tell that from being out of range, hears no rollback, and is lost for good.

| Option | Verdict |
|---|---|
| Go back for good after a long silence | Every boat that sails out of range would lose its upgrade until it returned. |
| Put the fallback on trial | It needs a second kind of proof, and version 1 is not a slot. |
| Run once without the newest slots, for two minutes | Chosen. |

The chosen way needs no new judgement. The older daemon sees a staged release that it does not run, and does what it always does: it asks shore, and on an answer asks for a trial. That request tells the launcher that shore can be reached without the slots that were left out,
so they stop being kept, and must pass their trials again. With no answer, the launcher ends the run and nothing has changed.

Either the program or the config may be at fault, and so may both slots of one. So each look back leaves out a random number of the newest slots, and one in four at least reaches version 1.

**The cost.** A boat that is out of range spends two minutes in four hours on an older release, which is not rolled back. Its detector is not reloaded, even if the older config has another `activate`.
A boat that reboots more often than every four hours never looks back, since the time is not saved. `upgrade.look_back_after` can shorten it.

Two tests on real daemons cover the two outcomes, with that key at one minute.
