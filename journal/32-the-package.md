# The package

A boat has nobody to restart a daemon or repair a link, so the units are part of the promises. The detector must start after `recover`, and a
frozen daemon must not sit on a rollback.

| Choice | Why | Instead of |
|---|---|---|
| A script around `dpkg-deb` | It needs nothing installed, and packs a program built for any processor | cargo-deb or debhelper, for three units and one program |
| The station's folder, whole, in `/var/lib/driftnet` | It is what `enrol` makes, and one `cp` installs it | Splitting it between `/etc` and `/var` |
| `recover` as a unit of its own | The detector waits only for the disk's check, never for a radio or the daemon | `ExecStartPre=`, which would verify 600 MB at every restart |
| The protocol loop feeds the watchdog | That is the thread whose stopping matters | A thread of its own, which would feed it for ever |
| One drop-in for the sandbox | It is written once | The same thirty lines in each unit |

The watchdog does not notice a worker that is stuck in a disk call. A restart would not cure that.

## Testing it

`systemd-analyze verify` passes, and `systemd-analyze security` rates the boat's unit 1.4 (of 10, lower is better). Neither shows that the daemon works
under those settings, or that it may still restart the detector. So the test boots a real systemd in a container, twice, in under a minute. lintian has two
remarks, which stand: there is no changelog, and `prerm` calls `systemctl` itself.

## ARM

With Debian's Rust 1.96 and cross compiler, under `qemu-aarch64`, the tests of `release`, `tensors`, `store` and `node` pass, the vectors among them.
The ONNX example passes with eight ARM boats and an x86-64 shore. That was done once, by hand.

The arm64 package passes the whole container test, in an amd64 Debian with ARM's libraries beside its own, against an x86-64 shore. A wholly
emulated system would have tested less: this way systemd and its sandbox are real, but for `MemoryDenyWriteExecute`, which the emulator cannot live with.
It found one fault. Under the emulator `spawn` returns before the child has made its process group, so a command that was to join that group failed.
Nothing has run on real ARM hardware, or on 32 bits.
