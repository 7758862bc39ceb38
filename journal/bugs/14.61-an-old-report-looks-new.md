# An old report looks newer than it is

**Found by** the outside check, on seeds 9104 and 9344.

**How it showed.** A report was 55 seconds on its way, and its age in `status` made it seem to follow a change that it preceded.

**Cause.** The age was counted from the report's arrival.

**Fix.** A report's serial number counts the seconds of its boot. Shore dates each report by the fastest of that boot, and
allows the boat's clock to lose one second in a thousand. The age can be six seconds short. Contact still goes by arrival.

**Test.** `a_report_that_was_long_on_its_way_is_shown_as_old`, in `parts`.

**What is left.** The first report that shore has of a boot has none to be measured by. A late one has the same bytes as a
prompt one from a boat that started later, so `so_is_the_first_that_shore_has_of_a_boot` is expected to fail. Dating it by
the list that it names would call a boat that has just spoken up to ten minutes old.
