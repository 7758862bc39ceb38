# 10.150: a rotation keeps only so many releases and stages (a limit)

**Found by** a review of [what a thief can do](L4-a-stolen-key.md).

**What happens.** A rotation names each release and stage that it keeps, and must fit in one record, however many a thief has signed. With over
5,000 releases since the last rotation, `rotate` refuses, and says so. With over 2,000 stages, it keeps the widest stage of each release before any
second one, and recent releases before old ones.

**Why it is a limit.** Any bound on a record's size is a bound on this list. A release that loses only its narrower stages reaches the same boats, since
each of shore's stages includes those before it. With all 16 tracks in use, each keeps 125 stages.

**Test.** `stolen_keys_do_limited_harm.rs` has the refusal, with 9,001 releases.
