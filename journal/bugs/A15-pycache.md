# A15: Python's `__pycache__` made sound models "corrupt"

**Seen.** A detector that ran as root left that folder in the model. The boat stepped back with no rollback, at every scrub. And a model that was published with its own `__pycache__` could run nowhere.

**Cause.** A stray that cannot be removed counted as corruption, and the daemon's user cannot empty root's folder. In the second case Python renamed a new file over the signed one.

**Fix.** If only strays are wrong and they cannot be removed, the signed files are hard-linked into a new folder, which is exchanged for the old in one step. That is `tampered`, and no damage.
A folder that cannot be removed whole now loses all that can be. `publish` and `new-fleet` refuse a `__pycache__`, which no model needs. The recipe mounts the data folder read-only.

Making a version's folders read-only was considered. It does not bind root, and would make every repair and removal open them first.

**Tests.** `root_locks_no_daemon_out::and_a_cache_that_it_leaves_in_a_model_unseats_nothing`, and `a_cache_that_python_would_rewrite_on_board_is_refused`.

**Cost.** Each such cache stays behind as a small `versions/*.draft`, until root removes it. On a file system without hard links or `RENAME_EXCHANGE`, the folder is written anew as before.

**An independent check** cut the power of an ext4 image at 30 moments around the exchange, and the model was whole each time. But a cache at every boot broke it. Drafts are numbered from 0 at each start, so new ones took the names of those that root's caches had left. At the sixth boot the boat stepped back with no rollback, and at the twelfth it had no model. The store now numbers its drafts above any that it could not remove (`however_many_caches_…`, seen to fail). Nobody else has checked that mend. With no daemon running, `guard` refuses a model that holds a stray, until `recover` or the daemon has moved it out.

**A second independent check** left a cache at 15 boots, and then ran five releases and a rollback. That held.
