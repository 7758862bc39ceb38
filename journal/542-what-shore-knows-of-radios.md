# 542. What shore knows of the boats' radios

## The problem

A second radio that dies at sea hides well, because everything still arrives on the first. The forecast has the opposite
trouble. Shore is fitted first, so adding the rates in shore's config would halve the forecast for a fleet that is no
quicker. `fit --budget 15min` would then write a model that takes half an hour.

Both need a word from each boat, and a report has exactly one encoding.

## How the word travels

| Option | Why it was kept or dropped |
|---|---|
| A new kind of report | A shore on 0.3.0 would drop it, and so would an old boat that is asked to repeat a flooded report. A trial of the program needs that report. |
| A second statement beside each report | It costs a signature of 64 bytes to carry one. |
| Spare bits of another field | An old boat's values could not be told from a new one's. |
| **One more entry in the list of neighbours** | No station has a number above 65,016. Old readers use only the first entry, and the map skips a number that it does not know. It costs three bytes, and only a boat with several radios sends it. |

A change causes no report of its own. A short radio at the edge of its range changes all day, so it waits for the next
report, which comes within about ten minutes.

## Which radios a forecast counts

We first meant to count a radio if nearly all boats have neighbours on it. But a 20 Mbps radio with half the range has
neighbours almost everywhere, and in a trial on the archipelago the last boat took 608 s beside it. Adding the rates would
have foretold under 100 s.

So a boat says of each radio whether it has as short a way to shore as any other. If that holds on every boat, that radio
alone connects the fleet, and no deeper than before. The forecast counts a radio at nine boats in ten. The share is a
guess. In early trials, fleets with a fifth of their boats unfitted kept from a quarter to two thirds of the gain.

An independent check broke that twice. A long radio of 50 kbps gave every boat a shorter way than the first radio's 2 Mbps, so only
it counted, and 36 s were foretold as over half an hour. The first radio now counts wherever it hears anyone. And a radio that was dead at
shore counted, because ten boats behind one relay had it. A radio on which shore hears nobody no longer does.

The radios that count are turned into one radio of the same speed, and the log notes that one with each delivery. So the
history of a fleet on one radio does not foretell its deliveries on two. A single strait that only one radio crosses
escapes the count, and the first forecast is then too early. Later ones go by what the deliveries took.
