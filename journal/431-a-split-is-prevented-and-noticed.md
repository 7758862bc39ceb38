# An old copy of the fleet's folder: prevent the split, or at least notice it

**The problem.** An old copy of `fleet/` signed a revocation, and a crew brought it to a boat that had missed the newer one. The boat then had another
frame key than the fleet. It missed the next release, and shore saw only a boat that was out of contact.

## At the signer

The plan was to alert, and to let the root [mend the split](434-crossing-between-branches.md). That alone leaves the boat without the next release until
somebody acts. We looked for a way by which the boat could come back with no word from the root, and found none that is safe:

| Option | What goes wrong |
|---|---|
| The boat opens its envelope in the other branch, and talks under that key | It undoes the revocation that its crew was told is in force, and a revoked boat can play the same trick on the fleet |
| Both sides derive a key from the two branches' keys | Every boat on 0.3.0, and every boat enrolled since the fork, is shut out |
| A boat that is out of contact refuses amendments | That is where they are carried by hand. An island of two boats would split all the same |

Neither the folder nor the boat can know that the copy is old. The computer can, if it has signed before. So it keeps the amendments and declarations that it last
signed outside the folder, as a validator guards against signing twice, and a folder that lacks some goes on from them. If a root key was retired in
between, the old folder lacks the new one, and signs nothing. On another computer, `--records` does the same from an export, and now works for `revoke` and `enrol` too.

**Cost.** A change that was signed and never imported can no longer be discarded by putting the folder back alone. The command says what it has taken up, and from which file.

## At sea

Stations already list their amendments under the founding frame key, so a neighbour hears the contradiction. A listing is only a claim, so the neighbour fetches the
other branch and verifies it from the fork on. Stations on 0.3.0 serve it as they would any record.

| How shore learns of it | Why not, or why |
|---|---|
| Only by its own radio | A split boat is seldom in range of shore |
| The conflicting amendment spreads as a record | Stations on 0.3.0 refuse it, so their digests would differ for good |
| A flood of its first slice, which proves the fork | It is a full frame, and needs a new message that neither old boats nor gateways pass on |
| **The neighbour signs a few bytes, which travel as a report does** | Old relays and gateways carry them unread. A captured boat can raise a false alert, as it can with its health |

The report names the witness's last amendment, and counts only while that is shore's last too. So the amendment that ends a split ends the alert, and a boat that has
not crossed raises it again. A neighbour reports every three minutes, and the alert lasts fifteen.

**What stays silent.** A split boat with no upgraded neighbour on shore's branch is only out of contact. A gateway that is heard on the backhaul alone raises the alert once for
each connection. Two copies that change one label make no fork in the chain, and that is still left to `import`.
