# Notifications: a route by default, and no curl

## The problems

Each was seen with a real shore and a receiver on loopback.

- A new shore had no route, and nothing said so.
- The webhook ran `curl`, which reads `~/.curlrc`. With `location` there, a redirect to a login page counted as a delivery.
- Only curl's last line was kept, so a certificate error and the receiver's reason were lost.
- The label `<!channel>` would have called everyone in a chat.
- A route whose queue was gone, beside a blank second place, passed for a new one and told nothing.

## The HTTP client

| Option | Result |
|---|---|
| `curl -q`, keeping more of its output | Mends two symptoms, but still needs a program that the package only suggested. Not built |
| ureq, rustls and ring | Built first, and passed every test. rustls has deprecated that provider, so the lints refuse it |
| **ureq, rustls and aws-lc** | Chosen. It builds with the C compiler alone: no CMake ran. The lints' first run after the change took 96 s of CPU |

Roots come from the system, so a company's own authority works. The cost is that TLS now runs in the process that holds the rollout key,
which curl avoided. rustls also refuses a self-signed certificate that calls itself an authority, which curl takes once it is trusted.

I assumed that ureq picks a proxy by the address's scheme, as curl does. Its source shows that it takes the first variable that is set, so
`https_proxy` would have caught a local `http://` hook. Shore uses a proxy only if the variable of that scheme, or `all_proxy`, is set.

## Markup

Slack wants `&lt;`, Markdown services want backslashes, and neither escape stops `@channel`. Shore cannot tell which service listens.
Refusing such labels would not cover releases that are already signed. So `text` has the full-width twin of each character that is markup
anywhere, and `exact_text` has the original. This is done to the whole text as it is sent, so it also covers what an older program queued.

## Losing nothing

A new route and a lost queue differ by a mark in the second place. A blank place was read as "no mark", though it proves nothing. It now
counts as unknown, and the past is told. The other choice, to tell the past whenever the file is missing, needs no mark. It would send
every old recall to each operator who adds a first route, which this very change asks of them.

A full queue dropped its oldest entry, so 200 messages about boats could push out a recall. Now the most common kind gives way, and says so.

## The default

Refusing to start or to roll out with no route would stop a fleet over a config key. The doctor fails and `rollout` warns instead, and
`required = false` records that the operator has chosen otherwise.
