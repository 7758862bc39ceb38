# Rolled-back weights are signed again with no question, if a later version inherited them

**Found by** an independent check of clients and connectors.

**How it showed.** Version 2 brought bad weights, version 3 changed only a small file, and version 2 was rolled back.
`publish` then signed the same weights as version 4, with no warning.

**Cause.** It looked only at the large files that the base lacks.

**Fix.** It also asks about a file that the base inherited from a rolled-back or withdrawn ancestor. After `--yes` the new
release answers for that file, so the question comes once. Ancestry matters because the factory model has no lines in the
list of files: its weights would otherwise be blamed on any rolled-back version that had returned to them.

**Test.** `so_do_those_that_later_versions_inherited_and_only_once`.
`the_factory_weights_need_no_yes_though_a_rolled_back_version_brought_them_back` guards against asking too much.

**Cost.** If a version was rolled back for a small file and its weights live on in a later one, the next `publish` needs
`--yes`.
