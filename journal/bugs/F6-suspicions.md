# F6: suspicions that were not followed up (open)

The independent checks left suspicions that came from reading the code, and were never reproduced. Each has yet to be reproduced or dismissed, so no test shows them.
