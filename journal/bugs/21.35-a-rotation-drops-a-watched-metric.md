# A rotation silently undoes rules that were staged after its export

**Found by** an independent check of key rotation.

**How it showed.** After a rotation's export, a stage was repeated with `--drop 0.04`. The rotation's `import` said
nothing, and the drop was the old one again.

**Cause.** The check for voided stages compared shares and boats, but not what is watched.

**Fix.** It compares that too, and `import` then needs `--withdraw`.

**Test.** `a_stage_that_changed_what_is_watched_is_voided_only_on_purpose`.
