# 371. A bookmark outside both places

## The problem

[The note of shore's disks](341-where-shores-disks-are.md) tells a copy by its folders. It misses files that are
[put back inside them](bugs/12.52-a-copy-into-the-same-folders.md), as one must do with a mount point. Two older limits
had the same cause, which is that nothing but the log said how far the log had come.

## The design

`bookmark.json`, beside the config, names the last entry that shore has saved, and says whether it has read a shared log.

| At its start, shore finds | It does |
|---|---|
| The log lacks that entry | It enters a restore. A lone shore first waits up to 30 seconds for its second place, and [takes no token meanwhile](bugs/10.21-a-token-before-the-second-place.md). |
| The file is itself a copy | The same, unless [the second place is as a clean stop left it](bugs/12.56-the-bookmark-misjudges-a-copy.md). The file holds its own time of birth, which no copy keeps. |
| It is the first shore, has shared a log, and etcd is empty | It fills etcd under a broken seal, so [every shore is in doubt](bugs/12.30-empty-replacements-end-a-doubt.md). |

One of several shores takes the restore back if the shared log is whole, as with any other. The bookmark moves only once
the entry is saved, so a power cut cannot make it run ahead. The decision is shore's and not the driver's, since a
driver would have to guess how long a slow second place may take. The file is not part of `places.json`, whose writer
looks at the second place, and hangs with it.

A later entry of the same term is taken to prove the earlier ones. That was false after a slow second place had been
read, since its entries reached the data folder only at the next start. They are now copied at once.

## Cost, and what is left

- Each entry costs one more small synced write, on a thread of its own. No order waits for it, and a stop waits two
  seconds at most. So a kill in the moment after an order can leave that one order out of the bookmark.
- A shore whose last entry is only on a dead or unmounted disk now counts as restored.
- A disk image puts the bookmark back too, and so does a copy from before the first start. A shore that cannot
  write beside its config has no bookmark.
