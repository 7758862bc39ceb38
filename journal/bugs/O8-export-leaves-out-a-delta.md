# O8: one failed `stat` makes `export` leave out a delta

**Seen.** By an independent check. `export` exited 0, and warned that the station lacked a delta which it had. And while the `stat` of its base failed, `publish` waited, for up to ten minutes, for shore to build it.

**Cause.** An error counted as a file that is not there, as in [C12](C12-amendments-overwritten.md).

**Fix.** The file is then read, and the export fails if it cannot be. `--records-only` reads no delta. `publish` fails at once.

**Test.** `an_exit_code_is_true::of_what_writes_a_bundle`. **Cost.** None.
