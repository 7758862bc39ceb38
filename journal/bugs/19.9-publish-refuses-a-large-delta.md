# 19.9: `publish` refuses a large delta on links

**Found by** an independent check of the mesh, on real daemons.

**How it showed.** A dry run passed 2.25 GB of new weights, and `publish` refused them.

**Cause.** The cut for links made more chunks than the 8,192 that a manifest can list.

**Fix.** The cut never makes more. Every model within the limit of 8 GiB then has a valid cut, so the dry run needs no check of
its own.

**Test.** `a_delta_of_any_size_is_cut_so_that_it_can_be_signed`.

**Cost.** None.
