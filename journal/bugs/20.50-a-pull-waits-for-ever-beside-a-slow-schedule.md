# 20.50: a backlog takes hours on a slow or capped radio (partly fixed)

**Found by** the swarm, as [E16](E16-a-model-stalls-on-idle-air.md) and [U3](U3-a-whole-model-under-the-least-cap.md).

**Seen.** At 100 kbps under a cap of 0.2, a model of 100 kB stood still for hours. The route to it was sound. Its next boat kept advertising that it wanted the model's index, and the holder said nothing.

**Cause.** An index goes by pull, and a pulled symbol waits for air that is clear of control slots and rests. There a spell lasts 70 ms and a symbol 120, so the air was never clear. A holder with an answer pending sends no adverts either.
The floor had a rule for this, and pull lacked it.

**Fix.** Both now use one rule, `Context::clear_air_at`: a symbol that has waited for two seconds goes as the next spell begins.

| Program | Not settled in three hours | Median |
|---|--:|--:|
| Before | 2 of 16 | 4,400 s |
| With [the account](../354-one-account-for-the-radio-again.md) alone | 3 of 4 | |
| With both, and symbols put off by three rests | 0 of 16 | 4,400 s |
| With both, and seven rests, before [20.56](20.56-talk-alone-holds-up-a-pull.md) was mended | 1 of 12 | 5,500 s |

**Test.** `a_pull_goes_on_where_no_spell_is_long_enough_for_a_symbol`.

**Cost.** Such a symbol runs into a rest, and may spoil some talk.

**Still open.** A round takes eleven minutes there, and each hop takes at least one. The seed that did not settle was still waiting after five hours, for another reason. Its holder had a plan in seven rounds, and claimed only one, with no rival in sight.
By reading, a holder that is no delegate volunteers for two rounds, and its listener names the model only when its own lot falls, so the two seldom coincide. But [more volunteers did not help](../562-the-caps-slow-cases.md).
Sending pull's adverts in the rests was tried: the mean of six seeds fell by a tenth, which is within chance, so it was dropped.
[Entry 720](../720-a-queue-that-passed-for-latency.md) mends another cause on a slow radio with no cap, and measures what shorter rounds would gain here.
`and_a_small_model_soon_crosses_such_a_fleet` is expected to fail, and `but_it_seldom_takes_three_hours` is its ceiling.
