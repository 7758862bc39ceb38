# The end of a slow upload uses up the wait for its reply

**Found by** an independent check of clients and connectors.

**How it showed.** The check suspected that `publish --shore` gives up on a slow link, and did not see it at 3 kB/s or more.
A unit test then showed that 3 MB can be unsent when the wait for the reply begins. At the promised 2 kB/s that takes 25
minutes, and the wait lasts five.

**Cause.** The client counted an upload as sent once it lay in the queues of the body, the HTTP library and the kernel.

**Fix.** Each of the three now holds little, and together they hold under 400 kB.

**Test.** `little_of_an_upload_is_still_unsent_when_the_wait_for_its_reply_begins`.

**Cost.** None was seen. A proxy that buffers megabytes in front of a slow link can still use the wait up.
