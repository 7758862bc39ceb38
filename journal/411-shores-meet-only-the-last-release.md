# 411. Shores and commands meet only the last release

## The problem

Shores went on speaking to 0.2.0. They disguised new entries, repeated pauses, took a list as proof of a shore, and sent
every rule with each order. Three bugs came of that and could not be fixed: [8.31](bugs/8.31-an-old-follower-ends-a-pause.md),
[21.51](bugs/21.51-a-revoked-shore-borrows-a-list.md) and [23.150](bugs/23.150-old-commands-at-a-new-shore.md).

## The decision

Shores are few and within reach, so they can be upgraded one release at a time. Boats cannot: a boat's packaged program
may be 0.2.0 for years, so nothing changes on the air, and a boat still answers any command.

| Meeting | What happens |
|---|---|
| A command of 0.2.0 at a new shore | Shore refuses it, and names the release to install. Every message already carried its release. |
| A new command at a shore on 0.2.0 | It refuses shore's status. `stage` and `rollout` ask for that first, since the old shore would reset each rule that they omit. |
| A new shore beside one on 0.2.0 | The new one stops using the shared log, and says why in its status and in each refusal. Rollbacks still work. |

We would rather have shut the old shore out of etcd. But any value that 0.2.0 cannot read, 0.3.0 cannot read either. Nor
does a hello name its release. What tells the two apart is that 0.3.0 sends a digest of its records with its first hello.
An old shore with no link to any new one is therefore not noticed.

## What went, and what had to stay

The disguises are no longer written, and `migrate` reads the stored ones. The repeated pause, whole rules, the proof by a
list, and the search for a shore's own entries in a log that it never joined are gone. So is the check against 0.1.0 in
CI, whose formats the vectors and fixtures still fix.

Three things looked as if they served only 0.2.0, and do not:

- A shore that has joined a log writes nothing when a seal breaks, whatever its release. So being in step still counts as
  having merged.
- A stored log in which 0.2.0 ended a pause must replay as it did.
- A restored shore that has its proof may still owe a rollback, so commands still look at `restored`.

## What it costs

A fleet on 0.3.0 loses nothing. Several shores on 0.2.0 must pass through 0.3.0, and one that is started by mistake stops
orders at the others until it is stopped. A pipeline with the commands of 0.2.0 cannot even roll back.
