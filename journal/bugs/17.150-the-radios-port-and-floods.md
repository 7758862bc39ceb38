# 17.150: another user can take the radio's port, and a flood blocks the API (open)

**Found by** a review of the threat model.

**Seen.** While the daemon is down, any user of the computer can bind its UDP port. The daemon then starts, loads its model, logs
`no_radio` and hears no rollback until the port is free. Separately, connections from many addresses can use up all that the API admits.

**Cause.** The port is above 1023, so the kernel gives it to whoever asks first. The API limits each address, and cannot tell a
stranger from a client before the handshake.

**Why the daemon cannot mend it.** Linux lets a second socket share a port only if the first has agreed to that, and an unprivileged daemon
cannot end another user's process. A port below 1024 would need every station to change at the same moment, which no rollout can do.

**What would work, and was not tried.** A systemd socket could hold the port from the boot on, and pass it through the launcher. That
changes the units and the launcher, which no release by radio replaces. It has two catches. A program of 0.3.0 or older in a slot would not
know to use that socket, and could not open its own, so the unit would make it deaf. And a socket cannot be moved to another interface without
`CAP_NET_RAW`, which the daemon must do when a radio is plugged in again. The flood needs a firewall that admits only the clients' addresses.

**Expected to fail.** `another_program_cannot_keep_a_boat_off_the_air`. The flood has no test.
