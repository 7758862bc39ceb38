# O12: one read error takes over another fleet's second place

**Seen.** By an independent check. One read of `second/charter` failed, and the station wrote its own charter there.

**Cause.** A charter that could not be read counted as missing at once.

**Fix.** It is read three times. One that stays unreadable is still written anew, or a bad sector would cost a station its second place for good.

**Test.** `rollbacks_outlive_the_data_folder::even_if_one_read_of_its_charter_fails`. **Cost.** None.
