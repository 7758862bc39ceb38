# 16.3: a backup lacks the API's own certificate and key

**Seen.** By an independent check of the operator's tools. The restored shore had no API.

**Cause.** Only the config, `identity/` and `data/` were copied.

**Fix.** The two files are copied if they lie in the config's folder, behind no link, since root makes the backup of a
folder that another user may write. Otherwise `backup` and `restore` name them. Scripts that a command in the config
runs are not looked for.

**Test.** `the_apis_own_certificate_and_key_come_back_or_are_named`.

**Cost.** None.
