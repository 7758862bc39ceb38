# Sums for the history, in a file that 0.4.0 can still use

A flipped bit in a report changed an answer, and a shore must be able to fall back to 0.4.0 on the same file. These options were weighed,
and only the last was built.

| Where the sums go | Why not, or why |
|---|---|
| A new column | 0.4.0 inserts its rows without naming the columns, so it could file nothing more. |
| A new format, with a day's reports in one row | It would be smaller. But 0.4.0 would refuse the file, or both forms would have to be written. |
| A table with a sum for each report | It repeats each key, and cannot show that a row is missing. |
| **A table with a sum for each boat, track and day** | A year of 900 boats grows from 473 to 491 MB. A row that is missing or has strayed spoils the sum too. |

The hard part was to tell damage from what 0.4.0 writes after a fall back, since both leave a sum that does not fit. "Trust it if the two
places agree" fails for a shore with one working place. Instead a trigger in the file empties the day's sum at every insert, whichever
program makes it. This release writes the sum again in the same transaction. An empty sum therefore means that 0.4.0 was there, and the
next check of the file fills it in. The migration is the same thing: it adds the tables, with every sum empty. A file with no such table
is read as it is, so a backup can take a stopped shore's file, and a read-only one still answers.

Each day's row also has the first and last time of each version, so a question about a version reads 365 rows for a boat and not 8,400.

The tables `outlines` and `reported` have no sums. No answer reads them any more, and a backup or a repair makes them anew. They are
still written, because 0.4.0 would otherwise answer that no boat ran anything.

## One way to mend

Deleting just the bad row looked cheapest. But a flipped bit in a key leaves SQLite's tree out of order, and a delete may then miss the
row. So every kind of damage has one remedy: copy all that is sound into a draft, put that in the file's place, and let the other place
bring the rest. It is the code that makes a backup. It takes about half a minute for a year, during which questions use both files as they are.
The rest between two repairs doubles, since each leaves the old file behind.

Filing one report now checks and sums its day. The benchmark's 7.6 million reports and 329,000 runs took about 150 s to file, against 42 s.
That is 20 µs each, and a fleet of 900 files one every few seconds.
