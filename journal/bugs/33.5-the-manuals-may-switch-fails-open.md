# 33.5: the manual's `may_switch` said yes when it could not see the flag

**Found by** a check that followed the manual as an ordinary user.

**Seen.** The survey's flag lay in another user's folder of mode 0750. The boat switched while the flag was up, and nothing warned.

**Cause.** The recipe was `test ! -e FILE`, which is also true of a file that the daemon may not look at.

**Fix.** The recipe in the manual and in the starter config reads a state, and says yes only to one word. If it cannot read the file it
exits with 2, which raises `may_switch_fails`. The manual says why, and names what the sandbox hides.

**Test.** `the_recipe_for_may_switch_says_yes_only_to_what_it_has_read`.

**Cost.** The survey must write its state to a file. A fleet that has copied the old recipe must change it.
