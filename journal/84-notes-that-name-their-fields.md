# Notes that name their fields

**The problem.** Shore stored each entry of its audit log as postcard of the very types that the judge used. Postcard names no fields,
so adding one count to `Evidence` would have made every older verdict undecodable, and the reader dropped undecodable notes with
`filter_map`. The log was also shore's only memory. A pause that could not be decoded would have let a rollout go on. The judge was about to be replaced.

## Options

| Option | Verdict |
|---|---|
| Keep postcard, with a version byte and one frozen set of types for each version | Every new field is another migration. Rejected without being built. |
| Convert the old notes once, and rewrite both places | Notes are merged by union of their bytes. A second place that was away brings the old bytes back at any time, even in mid-run, and each entry would then be there twice. Rejected. |
| `migrate` converts old notes to shore's Rust types | `migrate` would depend on `shore`, which meets late notes and so needs `migrate`. It would also have to follow each change of those types. Rejected. |
| **`migrate` converts old bytes to today's JSON, as each note is read** | Chosen. The stored bytes stay the note's identity, and nothing is rewritten, so a read-only disk or a cut changes nothing. |

JSON was preferred to CBOR since the archived volumes are JSON already, and an operator can read an entry that the program cannot.
An old note cannot be taken for a new one: read as postcard, `{"format"` has the action number 111, and there were 19 actions.

**The price is size.** In the 35 notes of `crates/shore/tests/notes-0.1.0.txt`, one of each kind, JSON is about eight times as large.
The room that the log reserves for a full disk therefore takes fewer of shore's entries. The worst is a recall with all 64 samples of scores, at about 11 KB.
The data folder's reserve of 512 KB takes over 40 of those, and the second place's 32 KB takes two or three. Boats store no notes.

## An old finding

It becomes a `PastVerdict`: the three sentences that the old program printed of it, and every count by its old name. The code that makes those sentences is frozen
beside the old types, and nothing of the old judge is needed. A first draft kept the finding as a `serde_json::Value`. That cannot cross the control socket, which is postcard.

## A note that cannot be read

It is shown as such, with its bytes. If its envelope can be read, it keeps its place in the log, and pauses the rollout that was under way there, since it may have been a pause.
A note with no readable envelope is shown first, and decides nothing, since nothing says when it was written. The disk's checksums keep mere corruption from getting that far.

**A wrong guess:** the first reader used `#[serde(flatten)]`. That buffers the object, and then cannot read a map whose keys are numbers. The reader now parses the note once for each part.
