# M2: the floor sent in peace, for a delta that was waiting its turn

**Seen.** `found/1003102`, which has no liar, settled late or never on three dice of ten, and took about 200 s longer than with no floor.

**Cause.** Models go before a small delta. A boat that needed none of them gained nothing meanwhile, so it pleaded for the delta. The floor's turns then fell across the models', and both were spoilt.

**Fix.** Each of the strategy's symbols of another stream puts starvation off by six times its airtime, and by 20 minutes in all. The story now takes 1,358 to 1,819 s, and 1,360 to 1,824 s with no floor. The one die of ten that is over 1,800 s is [E7](E7-late-fleets.md).

**Test.** `a_stream_waits_its_turn_behind_others_but_not_for_ever_nor_behind_a_liars_own_symbols`.

**Cost.** A liar that keeps honest boats sending other streams can hold the floor back for those 20 minutes. Two of 510 drawn attacks seem to have, by asking for models: 4 MB took 16 and 17 times as long, and 14 at worst otherwise. With its own symbols, at a tenth of the air, it makes a boat wait two and a half times as long.

**Tried in vain.** Letting a boat's own models feed its deltas, putting deltas before models, and doing so only after a plea. Each left two to four dice of ten late.

**An independent check** saw the test fail without the fix. Symbols have one length, so a liar cannot earn the wait with short ones. With a sixth of the air, its own earn the whole 20 minutes.
