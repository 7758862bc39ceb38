# 341. Shore notes where its disks are

## The problem

Three known bugs had one cause: nothing inside the two places can show that both are wrong at once. Shore
[confirmed orders under two mount points](bugs/Z32-both-places-empty.md), refused to start on two empty disks, and took
an old copy of itself for the original.

## The design

`places.json`, beside the config, has each place's mount point and the time at which its folder was made.

| Shore finds | It does |
|---|---|
| Neither disk is mounted | It refuses to start, whatever is underneath. |
| Both are where they were, and empty | It starts from the charter in `identity/`, as restored. |
| Both are empty, and there is no note | It refuses, as before. |
| Neither folder is the one that it last used | It counts as restored. |

A disk that is not mounted stays noted as it was, or one run without it would make the folder underneath the true one.
The second place's own ID would not do, for that reason and because `cp -a` keeps it.

The tests are in `shore_knows_its_own_disks`, with real mounts, and `with_both_places_empty_shore_learns_all_from_a_boat`.

## Cost, and what is left

- A shore that is moved whole with `cp -a` counts as restored.
- Shore knows nothing until it has once run on its disks, with leave to write beside its config.
- A disk image keeps the folders' times. Files that are overwritten in place are left to [the bookmark](371-a-bookmark-outside-both-places.md). A copy from before the first start is
  byte for byte a new fleet, which must publish with no boat up, so `even_with_the_folder_of_the_release_key` is still
  expected to fail.
