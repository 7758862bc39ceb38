# A token names its shore

A client must know that it has reached shore before it shows its token. If that takes any work, people look for a switch that skips the check. These options were weighed, and only the last was built.

| Option | What it asks of the operator |
|---|---|
| Always bring a certificate | A public name or a private authority, before the first use |
| Trust on first use | Nothing, but for a pipeline every use is the first |
| Copy an authority's file to each client | A second thing to hand out with every token |
| **Put the authority's fingerprint in the token** | Nothing |

With the fingerprint, the host name is not checked, because only the fleet's shores have that authority's key. So a changed address cannot block a rollback, and nor can a date: the certificates do not expire.
A certificate from any other authority is checked in the usual way, which is how an operator brings their own.

## One authority for all shores

A token must work at every shore, so they need the same authority. A key in a file would have to be copied to each, and one in the log would lie in etcd. All shores already share a station key, so the authority's key is
derived from that. A restored or new shore has the same authority, and replacing a stolen shore's key replaces it. The key is P-256, since browsers take no Ed25519.

An authority that is imported into a browser could vouch for any site, and its key is on a computer that may be stolen. So its certificate has name constraints. That is why curl and browsers need `names` in the config:
a certificate for whatever name a client asks for would need no setting, but could not be constrained. Chromium, curl, Python and Prometheus all accepted the constrained authority.

## The dashboard

The page's files say nothing about the fleet, and are public. All else needs a token, which the page keeps for the life of its tab. The browser test failed once, because the form for the token could show before its script
had loaded, and what was typed then was lost. The form now starts hidden.

Off loopback, the plain port serves only metrics. Closing those too would have silenced every Prometheus that was set up as the earlier manual said.
