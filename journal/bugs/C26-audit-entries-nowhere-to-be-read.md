# C26: up to 500 audit entries could be read nowhere

**Cause.** Two volumes are kept out of the files, and only the last 500 entries were shown.

**Fix.** `status --audit` shows all that is not in a file.

**Test.** `shore_stays_bounded::every_entry_is_shown_or_in_a_file`.

**Cost.** Shore's status carries up to a thousand entries.
