# 162. Who is a shore, and what a gateway is

## The problem

Shore was the station numbered 0, on about 50 lines. A second shore had the same number, so a boat in range of both could not tell them apart. Boats have no roster, and must know from a
frame's header alone whether its sender may claim to be zero hops from shore.

## The options

| Option | Why it won or lost |
|---|---|
| All shores keep number 0 | Two shores in one radio cell would drop each other's frames as echoes, and share one entry in each neighbour's table. |
| A role in the licence | Licences are stored and signed, so this is a new kind. Hellos carry no licence, so every boat would also have to fetch and keep its neighbours'. |
| An amendment that lists the shores | A boat on 0.1.0 cannot pass an amendment that it does not know, and so would miss later rollbacks. |
| **A reserved range of numbers** | It needs no new record and no state. Boats end at 65,000, and further shores take 65,001 to 65,015. |

The first guess was the top of the range, but tests of the formats use 65,535 as a boat. The high numbers make `BoatMap` and the bit sets of a shore's neighbours larger, by up to 128 kB and 8 kB each.

Shores share one station key, so an amendment seals the new frame key once for all of them, under number 0. Separate keys would gain little, since each shore holds the rollout key,
and a theft means rotating that everywhere anyway.

## Gateways

An earlier study gave a gateway a role and a number of its own. It needs neither. A boat with a satellite link is a boat that is one hop from shore, so it advertises one hop while the link
is up, and the routes follow. It still runs models, is staged and reports, and `revoke` shuts it out of the backhaul too.

The first test on real daemons found what that missed. A boat moves to a new version only after it has compared records with a station since its start, and a gateway with no radio
neighbour never had. The end of the backhaul's exchange of records now counts.

## Credentials

The backhaul could have used the stations' Ed25519 keys and licences in a custom TLS verifier. Then any captured boat could connect, and the verifier would be our own cryptography.
etcd needs X.509 anyway, so `certify` issues ordinary certificates from two authorities, and a gateway's is worth nothing to etcd. A certificate names the station's number, and no address.

## The stand-by stays

The old stand-by of a second shore was to be deleted. But several shores [need it when the backhaul is cut](164-seeding-and-reports-on-the-backhaul.md#a-shore-that-is-cut-from-the-backhaul). And a lone shore that was replaced can turn up again, and the two share no log. Without the
stand-by both would draw canaries for one version.
