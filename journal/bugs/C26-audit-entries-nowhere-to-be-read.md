# C26: up to 500 audit entries could be read nowhere

**Cause.** Two volumes are kept out of the files, and only the last 500 entries were shown.

**Fix.** `status --audit` shows all that is not in a file.

**Test.** `shore_stays_bounded::every_entry_is_shown_or_in_a_file`.

**Cost.** Shore's status carries up to a thousand entries.

**An independent check** wrote 1,600 entries on a real daemon, with a second place that refused writes from the 300th, and two restarts. None was missing. But archived entries kept coming back
from that place, and were archived again in further files. Mended (`what_could_not_be_removed_is_not_told_as_news`; nobody else has checked the mend).

After a restart they could still come back once, and were then in two files. A volume whose number has been reached before now leaves out the lines that a file has. Only then are the files read.
The test is `shore_stays_bounded::and_in_one_file_only_though_it_comes_back_from_a_second_place`.

**An independent check** took out each of the two fixes, and saw its test fail. The first case holds on real daemons.
