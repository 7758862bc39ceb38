# Empty replacements end a log's doubt

**Found by** an independent check of restored shores.

**How it showed.** One shore was off while version 3 reached every boat. The other two and etcd were lost, and replaced
as the manual says. With no boat in range, the shores called themselves current. `export`, `rotate` and `import` gave no
warning, and every boat went to the factory model.

**Cause.** From reading the code, `cluster/vouching.rs` counts an empty shore among those that have merged their logs,
and the replacement's wait for boats is then dropped.

**No fix was attempted.** The doubt should end on the shores' word only if most of them have kept their disks. Otherwise
it should need the boats' reports, or `vouch`.

**Test.** None yet.
