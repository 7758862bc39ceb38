# 500. Degrees, and boats out of reach

Someone who planned a fleet with the lab got two wrong answers. Given degrees as `x` and `y`, it put 25 boats within one
hop and forecast 34 s for 111. With one relay removed, it printed "pass" while seven boats got nothing.

## Degrees

| Option | Verdict |
|---|---|
| Refuse every fleet that is one hop deep | No. Harbours and many tests are just that. |
| Convert degrees | It needs the radio's range, which a scenario does not have. That is a feature, and would not catch a file that lacks it. |
| Refuse a speck far from the origin | Chosen: every row within 3 of the first, which is over 5 from 0,0 and could be a place on the globe. |

No positions file of the project is refused. A small fleet that really is in ranges and far from the origin must now be
moved to it, and the message says how. Degrees still pass within 5 of 0,0, in the Gulf of Guinea, and for a fleet that
is more than 3 degrees wide. Metres and kilometres are not recognised, but they put boats out of reach, which now shows.

## Out of reach

The promises concern connected boats, and many scenarios end with an island on purpose. So such a run still passes, and
its exit code is unchanged. The report lists the boats in `out_of_reach`, and the summary names them straight after the
word "pass". The list comes from the same islands as "settled" does, so it allows for cuts, dead relays and gateways.
