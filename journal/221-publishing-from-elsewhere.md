# Publishing from elsewhere

`publish` read the base model from shore's data folder, and the radio from shore's config. A build machine needed an export, its own copy of the base, a bundle and an import.

It now asks shore for the radio and the records, and downloads the base as a tar stream. Packing checks the base against its signed manifest, as before. With a 600 MB base, the download added 4 to 8 s on a busy machine's
loopback, and would take 48 s at 100 Mbps. There is no cache, because a pipeline's folder is usually new each time, and `--base-model` already names a copy.

## Repeating it

A pipeline that is run again must not make a second version of the same model. So `publish` compares the model with the version that it is given, or else with the newest.

| Case | What happens |
|---|---|
| The same bytes, and shore has the delta | The manifest is handed in again, so that exit code 0 still means "synced". For 600 MB this took 0.6 to 2 s, against 7 to 19 s for the first run. |
| The same bytes, but shore lacks the delta | The delta is made again, with the first one's base and cut, and is uploaded under the first signature. |
| The same bytes as an older version | A new version is made, since that is how an operator returns to an earlier model. |
| The same bytes as a rolled-back version | The command asks, as it always has. |

Merely reporting success would have been wrong in the second case. That case is what a shore leaves behind if it is lost during `publish`, which is just when a pipeline tries again.

## Backups

A backup holds the rollout key. If a token could fetch that, revoking a leaked token would not be enough, and every shore would have to be replaced. Refusing `backup --shore` would have left no way to pull a backup off site.
So shore sends a backup without its identity folder. Leaving out only the `.key` files was considered, but operators also keep PINs and other secrets in that folder.
