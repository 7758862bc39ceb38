# The record of the detectors

**The problem.** A boat's knowledge of its detector lay in four places: `data/` said whether a track had ever run, the labels said whether it should, the config slot had the commands, and the launcher's handover said what was loaded.
The detector outlives each of them. Independent checks lost one at a time, and each time a rolled-back model ran on or a sound one stayed off (bugs 1.1 to 1.4).

**What was built.** `detectors.json` is a memo in both places. It names each track that has been given a model, with the commands that gave it. `HookRunner` changes it before it runs a load, and nothing else does.

- The boat minds every track in it, whatever the labels and `data/` say.
- A config with no `activate` for a recorded track gets the recorded `activate`, `activate_folder` and `stop`. So an unset command can confirm only a track that no command has loaded.
- A run that lacks the boat's newest kept config, as in a look back, uses the recorded table whole.
- A start that fails runs the recorded `stop`, and the config's too if that differs. Either may be the right one: the config may be a release on trial, or the crew's correction.

| Option | Why not |
|---|---|
| Answer an unset command with "did not run" once a real one has loaded | Honest, but the rolled-back model would run on, with the command that could stop it forgotten. |
| Copy the config release to the second place | It covers a look back and a dead `data/`, but not a release that is rolled back, or a label that is lost. |
| Mind every track that the config has commands for | Fleets share one config, so boats without the hardware would load the track. |
| Put the commands in the handover | It ends with the launcher, and the launcher silently drops a long line, which would leave the older word standing. |
| Also record each version that the detector may have | It would put a save before every revert, and could still not be trusted. The packaged daemon of a boat at sea runs between ours and knows nothing of the file, and both places can be put back. The data folder's marks and the suspicion of [247](247-needless-stops.md) already err on the safe side. |

**The handover stays in the launcher's memory,** in its old form, since that is the one store that ends when the processes which `activate` left do. Each change of doubt takes a track out of it: a `stop` at a failed start, a `stop` that is owed, and a detector that has gone silent.
It cannot be limited to the very last daemon. A release that crashes at once writes nothing, and must not cost a reload. So if a packaged daemon of 0.2.0 fails to start and runs `stop`, the word that it leaves is still wrong. Only a new package mends that.

**Commands that have never worked are taken back out.** Otherwise a release with a broken `activate` for a new track would fail its trial, and leave that command in force. `check` and `health` are not inherited by a config that lacks them, for the same reason.

**The cost.** Removing the commands from a config, or rolling back the release that brought them, does not end their use. The operator sets them to `true` instead. The first load with new commands waits up to 0.5 s for the save, and a start as long for the read.
