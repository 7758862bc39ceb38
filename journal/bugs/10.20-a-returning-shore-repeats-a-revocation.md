# A returning shore repeats an old revocation, which ends a newer token

**Found by** an independent check of the record of clients' requests.

**How it showed.** A shore heard a revocation over the backhaul, and was switched off. A new token got the same name,
and 1,100 entries followed. When that shore came back, the revocation was entered again, and ended the new token.

**Cause.** The revoking shore had once started with an empty data folder, and went on writing its own entries under that
start's term. The shared log never had that term, so the entry ranked after every archived volume, and looked new.

**Fix.** An entry that was written ahead of the shared log is dated by the term that the shared log then had.

**What else was tried or considered.** Lowering the term when the restore is taken back would not last, since the next
start reads the higher one from the disk again.

**Test.** `an_archived_entry_is_no_news_though_its_writer_had_a_term_of_its_own`.
