# Shore remembers each release and rollback that it took

A rotation keeps only what its export held. [Entry 285](285-what-a-rotation-leaves-of-a-withdrawn-release.md) covered a
release that came later with a list that `publish` kept. An independent check of key rotation then found four ways past
that list: a release that was signed offline, a rollback after the export, a draft with the same number, and an upload
that failed. All but the third have one cause. The publisher guessed what shore had taken.

These options were weighed by reading the code, and only the last was built.

**Have `import` add to the list too.** That mends one way in, and leaves the radio, the API and the other shores.

**Ask about the bytes of every withdrawn release.** That needs no knowledge of rollbacks. But `--withdraw unstaged` also
withdraws honest releases, and the pipeline that publishes them again would be refused.

**Let shore note them.** Every record gets its entry in one function, whichever way it came. That entry now has a line
for the release or the rollback, beside the lines for large files that it had already. So all shores share the lines,
and they outlast the data folder. A snapshot keeps the last 256 lines of each track, where it kept 128.

Fifteen older tests use a number again after a rotation, as 0.2.0 did, and they failed, since `publish` at shore now
refuses that. They sign the successor offline instead, and assert the same. `import` still takes such a release, so a
computer that signs offline and has lost its list can use a number twice.
