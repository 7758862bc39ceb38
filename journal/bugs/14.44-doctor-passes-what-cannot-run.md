# `doctor` passes commands that cannot run

**Found by** an independent check with other inputs of each kind.

**How it showed.** `doctor` passed `~/gone`, `nice -n 5 ./gone` and a notification command that does not exist. It
blamed the interface for a loopback address and for port 0.

**Cause.** It did not read those two forms, and never looked at the notification's command or at the address.

**Fix.** It reads them, and uses the one check of commands for the notification too. What only running a script can show
is still not claimed.

**Test.** `each_cause_is_named_wherever_in_a_plain_script_it_lies` and
`a_notification_command_or_an_address_that_cannot_work_is_named`.
