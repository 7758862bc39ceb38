# Two ways into one server

A pipeline had to log in as shore's own user, who can read the rollout key. Shore needed an HTTPS API, without a second copy of each command.

## The design

The web server was already a client of the control socket, and it stays one. It checks the token, and passes the request on with the token's hash. The station's server then asks `Request::role`, which is one match with no
catch-all arm. So a new request does not compile until it has a role, and no route can forget the check.

| Option | Why it won or lost |
|---|---|
| `--shore` calls the JSON routes | Each request would be mapped twice, to a route and back. Not built. |
| One generic route for everything | It is unpleasant with curl, and OpenAPI could say little about it. |
| **Both:** one route carries the socket's messages for `--shore`, and thin JSON routes serve curl | A new request works remotely with no further code. The routes read the same option structs as the command line, so their defaults and checks cannot differ, and utoipa generates the description from those structs. |

The description passes `openapi-spec-validator`. The bodies of `status`, `boats` and `audit` are described only as objects, because their types lie in crates that should not depend on utoipa.

The client uses hyper directly. The first plan was ureq, which was already here. But it takes a custom certificate check only through an unstable interface, and it reads no response until the upload has ended. A refusal half way
through a bundle could then look like a lost answer. The price is that `--shore` uses no proxy.

## Commands and daemons of different versions

Postcard numbers its fields, so any new field broke an older command. Messages are now MessagePack with names. JSON was passed over because it has no bytes and no NaN.
The cost is that `status` of 9,000 enrolled boats, none of which had reported, went from 35 to 46 ms (medians of 31, run alternately).

## What the API costs

These are from `bench/api.py`, on loopback and a memory disk, with the dev profile. The 32 cores had a load of over 120 from other work, so the ranges over three runs are wide.

| | Socket | API | API with `--base-model` |
|---|--:|--:|--:|
| `status`, median | 14 to 22 ms | 49 to 95 ms | |
| `rollback`, median | 24 to 30 ms | 76 to 100 ms | |
| `publish`, a 100 kB delta | 0.08 to 0.14 s | 0.23 to 0.61 s | 0.18 to 0.22 s |
| `publish`, a 450 MB delta of a 600 MB model | 7 to 15 s | 15 to 19 s | 11 s |
| The command's peak memory for that | 165 MB | 166 MB | 165 MB |
| Shore's peak memory for that | 29 MB | 50 MB | 52 MB |

The fixed cost of about 40 ms looked like a delayed acknowledgement. A profile showed instead that most of a remote `status` is aws-lc gathering entropy from CPU jitter, once in each process. That was left alone.

## A rollback must get through

The web server used to close its oldest connection when all 64 were taken. On a public port, a stranger could then have broken any upload. It now closes the oldest connection of whichever token or address has most.
Each token also has separate queues for questions, orders, transfers and rollbacks. Neither rule was measured without the other.

| `rollback --shore`, median of 21 | 3 boats | 9,000 boats, one run |
|---|--:|--:|
| Alone | 76 to 100 ms | 212 ms |
| While another token keeps up to 48 requests for `status` under way | 108 to 142 ms | 532 ms |
| While a stranger opens connections from four processes | 79 to 104 ms | 221 ms |

A flood from the caller's own address, or from very many, can still close a connection before it has shown its token. The control socket is not affected.
