# Libraries in place of our own code

A reading of the whole project named four libraries that might replace code of ours. Each was set against the code that it would replace.

| Library | Where | What came of it |
|---|---|---|
| `prometheus-client` | `/metrics` | Used. The names are the same. The page is now OpenMetrics, and a gauge with no value is left out along with its help text. The file grew from 146 lines to 189, but we no longer keep a text format right by hand. |
| `bytesize` | Sizes in messages | Used, and a file of 17 lines went. A tiny delta now reads `56 B`, where it read `0.1 kB`. |
| `humantime` | Durations in the config and on the command line | It was in use already, through a re-export. It is now named as a dependency. |
| `plotters` | The lab's `--plot` | Used, with only its SVG backend, which needs no fonts. Axes, ticks and scaling are no longer ours, and `colorous` went. The file went from 193 lines to 162. A plot of 100 boats grew from 6 kB to 17 kB, since each boat is now an element of its own. |

Neither `bytesize` nor `humantime` reads scenario files. That format is fixed, and both accept more than it does: `45MiB`, a size with no
unit, or `2days`. Neither reads `2Mbps` or `100MB/s`, so the lab's own parser would have had to stay beside them.
