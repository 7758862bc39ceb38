# 265. Absent is not unknown

## The problem

Independent checks lost a config and a hold to one failed read each. Each file had its own reader, and most ended in
`.ok()` or `unwrap_or_default()`. The crew's hold had been mended for this once, and shore's, beside it, had not.

## The choice

`Reading` is found, absent or unknown, and has no default. It tries three times, and calls a corrupt file unknown. Two
copies give one reading by one rule: a sound copy answers, and the state is absent only if both copies are.

| Option for the second copy | Why, or why not |
|---|---|
| Everything as entries in the second place's records | The launcher is another process, and cannot share that file. |
| Everything as small files | The node does no I/O, so shore's hold would need new jobs, a late answer and a refill, which the records have already. |
| **Entries for what the node keeps, and memos for the rest** | Chosen. It is two ways of writing where one was wanted. |

A memo is the JSON file that 0.2.0 reads, with a checksum and a serial number as two more keys. Without the checksum, a
flipped digit is a sound hold of another length. No clock orders the copies: a writer continues from the highest number
that it has read.

## How we know

`no_one_file_breaks_a_promise` lists a boat's files by itself, and harms each in four ways, at a start and under the daemon.
It passed on its first run, after the other fixes, so it found nothing new. It leaves out two cases: a deleted `frame.key`,
and a `data/slots.json` that is deleted before a start, which the manual gives as the way to repeat the trials. Under the
running daemon it waits for a rollback's revert, and not for a round of the scrub.

`measurements`, `starts` and `slowest-load` still have one copy. A boat that loses the first forgets that it stepped back.
