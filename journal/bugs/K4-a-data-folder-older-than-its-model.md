# K4: a boat whose data folder is put back steps back with no rollback

**Seen.** A boat runs version 2, and its data folder is put back to before that. It runs version 1 until it has fetched version 2 again.

**Why it cannot be fixed.** The models are in the data folder, and the second place holds only records. So the newer bytes are nowhere on the boat. It can run the older model or none, and
either breaks a promise: that it never steps back without a rollback, or that it starts with a model.

That is a proof for a detector that has restarted. One that has kept running still has the newer model, and the boat could leave it alone while it fetches that again. But the boat cannot verify that model,
or learn which it is: a note in the second place may be missing or stale, since no swap waits for it, and `health` names no version. It would be leaving on a model that may be rolled back, which is
[R1](R1-a-version-that-the-disk-never-knew.md), and worse than a step back. So it loads what it can verify. This part is a choice between promises 2 and 4.

**The other choice was built, and taken out.** It was 45 lines, and a new kind of entry in the second place, which named the version that the detector last confirmed. A start left the detector alone
if that version was newer than the last-known-good, no newer one was known to be rolled back, no rotation had come since, and `health` gave a score. That lasted until the version was fetched and loaded, or for ten minutes.
The first expected failure below then passed, and so did every test of `node`. So did the rest of the `sim` suite.

One boat on version 2, in `sim`, was cut off at 240 s and had its data folder put back at 300 s:

| Case | As it is | Left alone |
|---|---|---|
| Contact at 420 s | 1 from 320 s, 2 from 422 s | 2 throughout |
| Contact at 1,080 s | 1 from 320 s, 2 from 1,082 s | 1 from 901 s, 2 from 1,082 s |
| Shore rolls 2 back at 270 s, contact at 720 s | 2 is off at 320 s | 2 is off at 721 s |

- It cures only a short absence. With no limit it would cure the second row too, and a model that nothing can verify would run without end.
- A rolled-back model ran for 401 s longer. That boat had not heard the rollback, so no promise was broken. But a boat that has lost one with its data folder, and could not save it in the second place, would look the same.
- A score does not say which model gave it. A detector that has restarted has loaded the old `current`, which this start has not verified, and gives a score too. It would be left on that for the ten minutes.
  This was not run, and the tests do not tell the two apart: in `sim`, `health` always gives a score.

So it trades a step back to a verified model, which ends by itself, for minutes on a model that the boat can neither name for sure nor verify. A safe form needs a command that says what the detector has loaded.

The same goes for a corrupt model whose delta is corrupt too, or cleared away: the sound bytes are nowhere on the boat.

**Tests.** Expected to fail: `a_boat_whose_data_folder_is_older_than_its_model_does_not_step_back` and the next. What holds: `a_boat_whose_data_folder_is_older_than_its_model_fetches_that_again`.
