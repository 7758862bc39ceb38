# The checks run side by side, on one build

## The problem

`.ci/run` took 36 to 39 minutes on 32 cores, and the aim was 15 with no check dropped. The work was small for that many cores.
An earlier study counted about 125 core-minutes for the Rust build and tests, which is four minutes if it is spread evenly. Three things kept it from spreading:

- Every step waited for the one before, though most of them wait on timers and use no processor. The 361 tests of real daemons last 105 minutes end to end, and use 11 of CPU.
- `cargo test` runs one test program at a time, and there were 103. Linking them was half of the build.
- `quick-test` and the other tests named different packages. Cargo then chose different features, and compiled the libraries twice.

## What was changed

| Change | What it gains by itself |
|---|---|
| Each crate's test files are modules of a few programs | Most of the 103 links go, which were half of the build. The two tests of memory measure their whole process, so each keeps a program of its own. |
| Every command names the whole workspace | One build serves all steps. Clippy has a target folder of its own, since Cargo locks a folder while it works. |
| nextest, in two profiles that run at once | No test waits for a program to finish. Simulated fleets have a virtual clock, so they run at a low priority and leave the processor to real daemons. |
| The scripts run beside the tests | In one run the drill, the examples, the package, the wireless stack and the other scripts lasted 25 minutes in all, and ended within the time of the tests. |
| The test of every failing system call is played in four shards | The longest test fell from 516 s to 156 s. It had set the length of the whole run. The shards play the same cases, each once. |
| `cargo demo` uses the dev profile, which is optimised already | The release profile optimises at link time, once for each of the two programs. After a build of 89 s, the demo waited 19 s more for the second. |

Only the last two were timed alone. The machine was never idle while the others were made, so their shares come from the study and from the steps' own logs.

## The result

The first two whole runs took 657 s and 627 s, with a load average of 150 to 300 from other work. Both had failures that were mended afterwards, and every step ran to its end.
[The targets](targets.md) have the time of the latest run.

## Options that were not taken

- **Retries.** They would hide the tests that fail under load, and those are the ones that find races.
- **A task runner,** such as `make -j` or `just`. `.ci/steps` is 50 lines of Bash and needs nothing installed. It also gives each step a process group and a log.
- **A plain `&` for each step.** A shell without job control makes such commands ignore SIGINT, and daemons would inherit that. Some tests send it, so `.ci/steps` turns job control on.
- **Installing system packages in each step.** apt takes one lock, so only one step could install at a time. One command now installs them all while the build runs.

## Wrong guesses

- We expected the newest nextest to install. Version 0.9.155 would not build here, so 0.9.128 is pinned.
- We first put the two tests of memory in a shared program with the rest, where they measured their neighbours too.
- We thought that the flood test measured one boat. It played one on each radio in the same process, so the second was charged with what the first had left in the heap. That gave 15,720 to 16,052 kB
  for a limit of 16,000, and failed about one run in six. Each radio now has a process, with the same seed, frames and limit. A boat takes up to 15,020 kB on links, and 14,790 kB on a channel.
  An independent check found that as strict for one boat. It no longer catches what a dropped boat leaves behind, and has about 1,000 kB more room.
