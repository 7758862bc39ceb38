# Hooks that cannot run, and other faults of set-up

## Exit 126 and 127

A hook written as a list that could not be started blamed no version. The same hook as a string was started by a shell, whose exit status 126 looked like the
hook's own "no". A lost execute bit thus recalled a good version for ever.

Never blaming on 126 or 127 is wrong too: `check = "$DRIFTNET_MODEL/self-test"` gives 127 for a version that lacks its test. So the daemon asks whether the hook runs for
another version. For `check` it simply runs it on the current one. Remembering an earlier run would not do there, since `check` may not have run since the
daemon started. `activate` and `health` cannot be tried on another version, so for them it remembers the last run, and also reads the command as the doctor does.
One wrong blame remains: a tool inside such a script that disappears between the last run for one version and the first for the next.

The doctor must not run `activate` or `stop`. `sh -n` finds only bad syntax, and looking at the first word misses `a && b`. So it reads a script while that is a plain
list of commands, and claims nothing after a `cd`, an `if` or a subshell. Trying configs as editors save them found one more cause: with CR LF line endings, each line of a
long hook ended in a letter that the shell did not know. Those are now taken out.

## `bind`

Linux gives no broadcast to a socket that is bound to one address. Refusing such a config would stop a boat at its upgrade, so with `interface` the socket listens on every
address of that interface. Without `interface` that would open the port on a satellite link too, so the radio is refused with the cause.

## The second place

The package asks through debconf, which also gives preseeding. Comparing file systems would accept another partition of the same disk, so it compares the whole disks beneath them.
The package test has one disk and covers the refusal. The suggestion, the move and the link were tried by hand on a loop device.

## The test of a large delta

`a_delta_larger_than_the_daemons_memory…` failed once with eight tests on one core, and its output was not kept. A timeout was the first guess, but eight imports on one core end in
13 s, of 120 allowed. Memory was the near thing: in 31 such runs shore's peak was 27,372 to 30,416 kB, for a limit of 31,250. None crossed it, so the cause is inferred, and not seen.

The peak is about 11.5 MB of the program's own pages, the coder's tables, and whatever jobs overlap. Load decides the overlap. The largest job was parity, which took its whole budget of 4 MB
for stripes even on a model of 46 blocks. Stripes are now 16 kB at most, which leaves a 600 MB model's as they were.

| Peak less the program's pages, eight on one core | Runs | kB |
|---|---|---|
| Before | 31 | 16,100 to 18,700 |
| After | 16 | 13,600 to 15,500 |

The test is unchanged, and its margin is thin again. The test program is a development build, whose resident pages grew from 11.5 to 15.4 MB in the same days, partly with TLS, so
eight more runs peaked at 28,736 to 30,676 kB. With the old stripes most would probably have failed. The next saving is the coder's table of 8 MB.

Shore still holds a model's whole parity in memory while it makes it, which is 3% of the model, so it passes 32 MB on a 600 MB one.
