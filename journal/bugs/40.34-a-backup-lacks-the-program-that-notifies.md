# 40.34: a backup silently lacks the program of `notify.command`

**Seen.** By an independent check of the operator's tools, on real daemons. With `command = ["./page"]` beside the config,
neither `backup` nor `restore` said anything, and the restored shore could notify nobody.

**Cause.** Of the files that the config names, only the API's are copied or named. By reading, a signer's command beside
the config is lost too.

**What could fix it.** `backup` could name each file beside the config that a word of such a command leads to. The first
word is not enough, as in `python3 page.py`, and a file that the command only writes must not be named. This has not been
tried.

**Test.** `a_backup_silently_lacks_the_program_that_notifies` in `verify/open-bugs`, which is expected to fail.
