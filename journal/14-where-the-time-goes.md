# Where the time goes on a channel

The last island of `kestrel-channel` is fed through a strait where three boats take turns. A trace of one run of 878 s,
one of the slower:

| | Seconds |
|---|---|
| 42 chunks, three times over the air, with headers and 20% loss | 733 |
| The margin that lets nearly every listener finish within a round | 41 |
| Silences for the election and for records | 27 |
| Nine rounds beyond three a chunk: filling the pipeline, and the island's stragglers blocking its strait | 57 |
| The rest: publishing, sounding, and longer rounds before the tempo settles | 20 |

## What we tried on it

On the 234 boats between shore and that island, 45 MB, four seeds. The defaults gave 816 to 854 s.

| Change | Last boat | |
|---|---|---|
| Chunks of 570 symbols, or 1,000 (745) | 833 to 883; 827 to 887 | Filling grows with the chunk; margin and silences shrink. |
| A margin of 2 or 2.5 deviations (3) | 813 to 870; 825 to 849 | A relay that falls short costs three rounds. |
| Guards of 1.1 ms (1.6) | 816 to 861 | No gain, and real timers need the slack. |
| Ten shorter steps (twelve) | 845 to 890 | |
| More echoes | 843 to 890 | They collide. |

**How much a lagging boat outweighs the rest** is the one setting that matters, and fleets disagree about it. With 9 MB in
42 chunks:

| Weight for each chunk of lag | e^0.3 | e^0.7 | e^1.0 | e^1.4 |
|---|---|---|---|---|
| that branch of the archipelago | 224 to 244 | 205 to 216 | 202 to 209 | |
| `isles` | 231 to 238 | 215 to 219 | 214 to 216 | |
| open water | | 189, 191 | 199, 200 | 208, 209 |

Straits want the laggard served; in a crowd, a steep weight magnifies every stale ballot. We took e^0.9, since open water
has time to spare and straits do not.

**Backing a relay** (`ec36e9c`, removed by `6ae3586`). A strait's one boat seemed to lose elections to an island's
stragglers only because it counted as one. So it was given the weight of the boats waiting behind it. Every strength was
slower or no faster: `isles` went from 212 to 219 s, to 221 to 226 at a light backing and 233 to 236 at a heavy one. The
front ran ahead, and left more holes than blends could mend.

## Fresh seeds, twice

The first five seeds after tuning (56514, 76441, 82187, 83886, 90821, at `0943a60`) **missed one target**: `slow-radio-channel` took 952 to
1,023 s. Its frames are 7% longer, but a ballot is 75% longer, since the preamble is the same for a small frame, and the silences had been
scaled by the 7%. The tempo now carries that overhead (`7cb398b`). That was more tuning, so we drew five new seeds for `channel`:

| Seconds | First five | 40034 | 40450 | 42439 | 68522 | 95139 |
|---|---|---|---|---|---|---|
| `kestrel-channel` | 823 to 869 | 850 | 869 | 862 | 874 | 817 |
| `open-water-channel` | 819 to 844 | 832 | 824 | 823 | 832 | 833 |
| `line-channel` | 844 to 852 | 845 | 863 | 847 | 842 | 866 |
| `slow-radio-channel` | 952 to 1,023 | 929 | 914 | 969 | 935 | 894 |
| `rough-channel` | 1,007 to 1,116 | 1,057 | 1,069 | 1,048 | 1,052 | 1,123 |
| `wide-sense-channel` | 1,050 to 1,151 | 1,139 | 1,075 | 1,061 | 1,122 | 1,127 |
| `bay-channel` | 190 to 194 | 194 | 194 | 198 | 194 | 199 |

`links` kept the first five: `kestrel-links` 339 to 343, `open-water-links` 322 to 324, `bay-links` 86 to 88. Runs of `kestrel-channel`
spread by about 20 s either way, so an unlucky seed can come close to 900: one tuning run, with longer silences, took 896.

## Not built

- **Relaying verified symbols before the chunk decodes.** It would save at most the filling and the margin, but a list of
  symbol hashes costs 4.5% of the air, 33 s, and a relay could pass on only the 80% that reached it.
- **Small first and last chunks.** The last island has no spare air, so it never wins back the time lost while the chunks
  grow. On paper the gain is nil.
- **Another style of election.** The prototypes' other two were 20 to 70 s slower, and as brittle.

## One hop

A beat is the wrong tool when nobody relays: 9 MB over one hop takes 55 to 59 s on `channel`, against 48 for uftp and 50
on `links`. The difference is the margin and the silences. Rounds of several chunks would cut both, but the last top-up
would wait half a long round. We left it, as it is not the main job.
