# 327. `health` beside a `check`

## The problem

A `check` may take minutes, in which the boat did not look at its detector (bug 1.71).

## The options

Only the last was built.

| Option | Why, or why not |
|---|---|
| Take ordinary samples during a `check` | A `check` competes for the processor. Its samples would lower the baseline just before the switch, and so hide a sick version. |
| Notice the silence, but reload only after the `check` | `status` would be right, but the reload after three minutes would not be kept. |
| Always end the `check` for a reload | A `check` that borrows the detector's GPU for over three minutes would never finish, and the boat would never upgrade. |
| **Run `health` only as a sign of life, and end each version's `check` at most once** | Chosen. |

These runs have a timer of their own, which starts with the `check`. So a short `check` sees none, and the first sample
after a switch is no later than it was.
