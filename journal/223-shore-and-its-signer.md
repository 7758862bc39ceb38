# Shore and a signer that may be slow

Shore's core does no I/O, and it used the rollout key in the middle of its decisions: for stages, retries, rollbacks, missing-report lists, and as the secret behind the canaries' lots.

## Lists

Shore signs a list up to every 10 s, which is up to 8,640 signatures a day.

| Option | Calls to the signer | Why not |
|---|---|---|
| The signer signs each list | Up to 8,640 a day | Reports count only if they name a recent list, so a signer's outage would also blind the verdict. |
| Shore's station key signs them | None | A backup holds that key. Its thief could then use up the lists' numbers, and rotating the rollout key would not end that. |
| **A warrant for a key in memory** | One for each start | Chosen. It ends with the rollout key, as lists always have. |

The first two were reasoned about, and not built. A warrant adds 97 bytes to each list, so a page fell from 5,000 boat numbers to 4,096, which also leaves room for [instructions](224-holds-and-logs-from-shore.md).
The warrant is signed again every hour, as a check of the signer. In a test of three hours with one stage, shore sent over 100 lists and asked the signer 5 times.

The lots come from shore's station key if the rollout key is outside. All shores share that key, so they still make the same tour.

## Stages and rollbacks

The obvious design finishes the action in a callback when the signature comes. Then every pause, rollback, rotation, revoked token or lost lead in between needs a rule of its own to cancel that callback.

Instead, signing fails with "not yet", and the whole decision is made again when the answer is there. Whatever would have stopped the action still does. Only a stage needed more:
it is dated and drawn from the latest reports, so a second draw would need another signature. The first draw is therefore kept for as long as the step and the ledger are the same.

Three things were not as first assumed:

- Shore used to forget a sick verdict if signing failed, and judge afresh. With a signer that fails for ten minutes, later reports could have undone the finding. A recall is now owed until it is signed.
- One of several shores takes orders in a queue. An order that waits for the signer now goes to the back, or a pause would wait behind it.
- While the signer failed, the stage and the hourly check were retried separately, and a test counted over 20 calls in a minute. Any failure now counts as a check.
