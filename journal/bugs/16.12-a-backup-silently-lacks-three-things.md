# A backup silently lacks a file of the audit log, the model that most boats run, or a certificate

**Found by** an independent check of upgrades, backups and keys.

**How it showed.** A file of the audit log that was gone from `data/` was not taken from the second place. A lacking
model was not named if a newer one had a canary. A backup by the API left out the API's certificate without a word.

**Cause.** Each earlier fix had covered only the input that it was shown: a damaged file, the newest staged version, and
a local backup.

**Fix.** `backup` takes missing files from the second place as `restore` does. It checks every staged version back to
the newest that is staged for all. It looks for the certificate in the copy that is really sent.

**Test.** `a_damaged_file_of_the_audit_log_is_taken_from_the_second_place_or_named`,
`the_version_that_most_boats_run_is_named_too_if_it_is_lacking` and
`one_by_the_api_names_the_certificate_that_it_leaves_out`.
