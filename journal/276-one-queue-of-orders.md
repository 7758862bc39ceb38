# One queue of orders, and one check

## The problem

An order waited in one of three queues: a lone shore's stages, the rollbacks and retries that awaited the signer, and the
orders of one of several shores. Each had its own checks, so each lacked some. A
[promotion was signed after a pause](bugs/11.1-an-order-is-signed-after-a-pause.md), and a
[rollback after its token was revoked](bugs/11.2-a-revoked-tokens-order-is-signed.md).

## The design

`desk/queue.rs` holds every order. `Shore::carry_out` is the only way out of it that has an effect, and it checks the
order from the start at every try. A lone shore and one of several differ only in when they call it.

## Which pause came after the order?

A `promote` that is given after a pause must work. One of several shores can be half a second behind the log, so it may
first read of that pause while the order waits.

| Option | Fault |
|---|---|
| Refuse on any pause that is read after the order came | A script that pauses at one shore and promotes at another fails by chance. |
| Refuse only on a pause after the order's first read of the log | That read can take 10 s, and a pause that is confirmed meanwhile is ignored. |
| Compare the last switch's position | It has one of the two faults above, and cannot tell a pause from a `resume`. |
| The second, and before that read go by the entry's date | A slow clock at the other shore reopens the second fault by as much, and a fast one the first. |

We took the last, and built none of the others. The date can only add refusals, and a refused order can be given again.
