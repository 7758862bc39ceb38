# Mates are measured from one baseline

[Entry 306](306-falls-beside-steady-neighbours.md) left a doubling of good recalls among 100 boats untraced. Printing each
fallen boat beside its mates showed [the cause](bugs/7.10-a-storm-at-the-switch-recalls.md). These are the good releases
recalled in 1,000, by `driftnet-lab verdicts --random --boats 100 --only Good`. The fix was made on seed 31 alone.

| Seed | 31 | 41 | 42 | All |
|---|--:|--:|--:|--:|
| Before entries 306 and 307 | 5 | 6 | 9 | 20 |
| With them | 10 | 10 | 9 | 29 |
| With the fix | 5 | 8 | 4 | 17 |

The totals alone would not show that the rise was real. The stories do, and the same entries removed other false recalls,
which hid part of it. The fix cost nothing on seed 31: of 1,000 sick releases among 100 boats, 32 were missed and 18 needed
a person, with it and without.

The rule still makes two of the five recalls on seed 31. In story 645 the mates were cut off before the fall, and their old
reports count as steady. To demand newer ones, shore would have to ask for them, which was not tried. In story 863 the storm
is only twice the drop, and most likely noise makes one mate in a group look steady at some look.
