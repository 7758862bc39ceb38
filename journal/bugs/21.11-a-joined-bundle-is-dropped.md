# Two joined rollback bundles get 204, and the second is dropped

**Found by** an independent check of clients and connectors.

**How it showed.** Two bundles were posted as one body. The answer was 204, and only the first took effect.

**Cause.** Only the command looked for bytes after the end.

**Fix.** The reader itself does, so the daemon says that the start took effect and that another bundle is joined to it.

**What else was tried or considered.** A first version counted any finished delta as an effect. An older test showed
that one whose start has been cleared away is none, so each release is checked as its delta ends.

**Test.** `two_bundles_in_one_upload_are_not_called_saved`.
