# No delta over 2 MiB can be published on a link under about 70 kB/s

**Found by** an independent check of clients and connectors.

**How it showed.** At a steady 24 kB/s, `publish` always failed with "the start of its delta has been cleared away".

**Cause.** The node heard of an upload once for each part of 2 MiB, and gave it up after 30 seconds.

**Fix.** The server tells the node each second that bytes are still arriving.

**Test.** `an_upload_may_take_long_over_one_part`.

**Cost.** The chunks of an abandoned upload stay for as long as another upload goes on.
