# Two people

One token published a release, passed its own gate, and staged another to every boat.

The obvious design keeps each approved plan, and compares every later order with it. That is a second copy of the settings to
merge across shores and snapshots. Instead **an approval is the order itself**: the beginning of a rollout, or one stage, given
by a second person with the model's digest. The approved plan is then the one under way. The price is a ratchet: once someone
has narrowed it, going back needs approval again. The log gains no kind for it, so a shore on 0.3.0 follows such a rollout.

A person is the name of the first token in a line of makers. A name survives the rotation of a token, and the log has always
had it, so releases from before the rule have publishers too.

Three ways around the rule turned up while it was built:

| Way | What closes it |
|---|---|
| Hand the release to a boat, so that shore knows no publisher | A token that could have published it cannot approve it. |
| Add a stage of 99.9%, which is "narrower" and has no turns or holdback | An added stage must lie below an approved one that is short of 100%. |
| Change the plan while the rule is off, or at a shore on 0.3.0 | Any such order ends the approval. |

The swarm found a fourth, on seed 450000042: a shore that loses both its places loses the rule. That stays. It loses every
token too, so only an admin can let a publisher in again, and the steps after a restore now name the rule.
