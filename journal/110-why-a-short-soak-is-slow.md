# Why a short soak is slow, and which alerts were chance

## The demo

With the verdict by lots, `scenarios/demo.toml` failed in four of eight seeds. Its first stage has a soak of 5 s, and passed
after 42 to 50 s. Version 3 came at 55 s, often before version 2 had been staged to everyone.

We guessed that the reports' beat and the age at which shore asks did not scale with the soak. That was wrong: the beat was 2 s.
A log of each report, where it was sent, relayed and received, showed the real cause on seed 1:

- The last canary switched at 17 s, but the transfer's control slots lasted until 36 s.
- Until then a batch of reports could leave about once a second, and most needed several tries. The far canaries are five hops out.
- All 36 boats are in some canary's group, so all send urgent reports. One relay held over 100, nearly all superseded, and sent the
  oldest first. It cannot do better, since it cannot tell a true report from a forged one.

The released program has the first two delays too, and passed that stage at 37 s. It needed only the four canaries' reports.

| Tried | First stage passes, seed 1 | Seeds 1 to 8 |
|---|---|---|
| Nothing | 47 s | |
| Count a report's wait in periods, so that it shrinks when the air clears (in history, as `reports/pacer.rs`) | 47 s | |
| Also forgive the debt that reports run up while a release moves. No relay had refused a batch, so there was none | 47 s | 42 to 50 s |
| The first, and a period that grows with the boat's hops | 48 s | 39 to 54 s |
| The first, and no beat while idle control slots last | 44 s | 41 to 50 s |

None gained anything, so none is kept. The delay is about half a minute after a delta has passed. The default soak of five minutes hides it.
To remove it, the schedule would have to give up its slots sooner.

The last stage now also goes in three turns, so the rollout could not be complete by 55 s even at the old speed. The demo's second
release therefore comes at 85 s. The first rollout was complete after 66 to 78 s, and a test now plays the story on eight seeds.

## Alerts by chance

With a tenth of 120 boats rebooting each minute, a good release completed, but raised alerts for two reasons.

- Five to ten boats always had three crashes since their stage. Weather was recognised only if two of the six held boats had as many,
  which is rare. Shore now takes the other boats' *rate* of crashes, and a count within 4.5 standard deviations of that raises no alert.
  With no other boats, or none that crash, nothing changes.
- Twelve minutes after the last stage had passed, chance gave odds of 6 to 1 for two minutes. A stage that is long past is always
  "overdue", so the doubt alerted after one minute. Such a doubt must now last five minutes, which is as far as a report reaches back.

Neither changes when a release is recalled or promoted.
