# A manual for a newcomer

## The problem

The operators' pages had grown to 34,300 words by `wc -w`, since every fix added a sentence about its own case. The README ended with 17 unranked issues, the limits had over 120
bullets, and the results mixed four releases. A trial user could not follow sentences such as "If a rotation withdraws the config that brought them, they run only to take off a
rolled-back model that they loaded". The same user found that a golden image and harbour Wi-Fi both worked, but that the manual described neither.

## The options

| Option | What came of it |
|---|---|
| Shorten the sentences | [Tried before](231-a-shorter-manual.md), and the result was [too terse to read](253-the-manual-in-plain-sentences.md). |
| Delete the cases | They are true, and the outside check tests many of them. |
| Sort each fact by who needs it | We chose this. |

A fact stays on an operator's page if it changes what the operator types or expects. Otherwise it goes to one of four places:

| Kind of fact | Its place |
|---|---|
| An exact rule | `docs/internals/verdict.md` and `faults.md` |
| One case of a known fault | [bugs/symptoms.md](bugs/symptoms.md) |
| A figure from an earlier release | [results-before-0.4.0.md](results-before-0.4.0.md) |
| What an older release cannot do | The changelog |

## What it gave

The aim was 22,000 words, and **we missed it**. The operators' pages have about 27,000, of which 1,600 are the new glossary and recipes. Most of the saving is text that moved, and not text that went away.
The limits fell from 3,950 words to 1,400, the results from 3,600 to 1,400, and the page on rollouts from 2,200 to 1,100. The runbook, the reference and the threat model hardly shrank, because nearly
each of their sentences is a step, a key or an attack. Reaching the aim would have meant calling some of those pages internal.

## The recipes

`docs/drill` types the recipes into a second fleet. Two of its three boats are out of shore's range, so a release can reach them only through the gateway.

CI has no network, so shell functions stand in for `hf`, `mlflow` and `oras`. The drill therefore checks Driftnet's half of those recipes. We ran the other half once by hand, to see that the
options exist and that the files lie as the stand-ins lay them: `hf` 2.10.0 with a public model, MLflow 3.19.0 with a registry in a folder, and `oras` 1.2.3 with an OCI layout in a folder.
The drill also has no systemd and no debconf, so it skips `chown` and `dpkg-reconfigure`, and its image is a copied folder.
