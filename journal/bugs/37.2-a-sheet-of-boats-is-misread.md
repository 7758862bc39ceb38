# `enrol --csv` misreads titles, spaces and ditto marks

**Found by** independent checks of the manual, of upkeep and of the world outside the program.

**How it showed.** The cell `no gpu` gave the labels `no` and `gpu`. A title `Vessel` enrolled a boat called `name`, and lost
every label. A row `Total` became a boat. Of the columns `Vessel` and `Name`, the contacts were enrolled. Two ditto marks hid
the boat between them.

**Cause.** At each choice the reader took the first thing that fitted, and then printed only a count. It guarded against
stray quotes by counting them.

**Fix.** A cell is split only at commas and semicolons. A second row or column that could be a heading, a total, and a cell
that spans lines are refused, with the line. The columns and labels are printed before anything is signed. We did not take
the best of two rows of headings, since that is another guess, and labels are permanent.

**Test.** `a_list_that_cannot_be_used_names_the_cause`. Two inputs of `every_way_to_save_a_list_gives_the_same_boats`
asserted the faults, and were changed: labels parted by a space, and the headings `boat,name`. We also ran 57 ways of saving
one sheet through the command. It read 37 rightly, and refused 20 with the cause.
Those had a bad name, no names, or an extra row such as a total.

**Cost.** A note of several lines is refused, even in a column that is ignored. A lone inch mark is now accepted.
