# `publish` takes Driftnet's own program for a private key

**Found by** an independent check of upgrades at sea, and by the package's test. The fix of [17.3](17.3-publish-signs-a-packed-key.md) caused it, and no release had it.

**How it showed.** Releasing the program by radio failed with "holds a private key", even with `--yes`.

**Cause.** The name of PKCS #12's bag for keys counted as a key by itself, and the program holds that name in order to search for it. So does any library for TLS. Every other mark already needed a body after it.

**Fix.** The name counts only if the bag's nested value follows it, down to the name of its cipher.

**Test.** `this_program_holds_no_secret` searches the test's own executable, and `packaging/test/run` releases the real one.
