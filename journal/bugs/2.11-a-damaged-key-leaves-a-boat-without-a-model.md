# 2.11: a damaged key leaves a boat without a model

**Found by** an independent check of the boat's core.

**Seen.** One flipped bit in `boat.key`, `frame.key` or `boat.toml` made the daemon exit at every start.

**Cause.** The start needed files that only the radio needs.

**Fix.** The boat takes a random key for a damaged one, and its number from its licence. It restarts once the files can
be read. The keys are not copied to the second place, which may be a card that anyone can pull out.

**Tests.** `a_damaged_file_of_its_identity`.

**Cost.** Such a boat is mute or deaf until someone restores the file.

**What is left.** A folder with no `frame.key` at all is still refused, as a slip in setting the boat up.
