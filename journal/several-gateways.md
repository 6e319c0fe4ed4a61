# Several gateways at an entry point

## The problem
An entry point was one gateway and one witness. That gateway was the limit of what the entry point could carry, and when it died its clients had to cross
the continent to another entry point, if they had been written to. Nothing in the protocol needed that: a gateway keeps no data and has no vote.

## Leaving without an UNKNOWN
Gateways are numbered like stores, and a name is never used again, so that a removed gateway's certificate opens nothing. Dropping one from the layout in a single step
would have closed its connections to the leader while its last writes were under way, and each would have been answered UNKNOWN. So removal has two steps. The gateway is marked as
leaving, stops reading and answers what it has; three seconds later the leader drops it. We considered waiting until the gateway falls silent, but one whose key was
stolen would never do so.

The leader resigns if *most gateways* wait for it too long. With five gateways behind one thin link, one entry point could then have deposed a healthy leader. It now counts entry points.

## What a Sentinel should name
Sentinel's protocol assumes one master. Here every gateway is one.

| option | why not |
|---|---|
| Each gateway names itself, since it is evidently alive. | ioredis and redis-py ask the first address in their list, so application servers with one configuration would all use one gateway. |
| Name the least loaded, or each in turn. | go-redis asks before every new connection, and closes all that it has whenever the answer differs from the last. |
| Rendezvous hashing on the client's IP address (chosen) | Stable, even, and the same at every gateway. It cannot spread clients that share an address. |

To know which gateways are alive, we first thought of heartbeats between them. Those name a dead gateway until they time out, which is just when its clients ask.
A probe at the time of the question is refused at once by the machine of a dead process, and costs nothing where nobody uses Sentinel. A crowd of clients shares one
probe, and a gateway that has been silent once is not waited for again until it answers.

## What the libraries taught us
- The first test of redis-py failed at its second kill, with "No master found" although a gateway was running. Eight threads shared one `Sentinel`, whose `discover_master` moves the address that answered
  to the front of its list without a lock. Two threads that do so at once turn `[dead, live]` into `[live, live]`. We reproduced it with no server at all, and no answer of ours can prevent it.
  The test and [the guide](../docs/gateways.md) now give each thread its own.
- go-redis took over a second to leave a dead gateway, all of it in its own retries of the dial to the dead sentinel.
- On a starved machine, the test of ioredis once ended with "Connection is closed". Its gateway had been killed, it was asking for another, and just then the surviving gateway announced the change. ioredis takes that
  for its user's wish to disconnect, and never tries again. A real Sentinel announces seconds after a death, and ours did so within half a second, which is when clients reconnect. A gateway that had hung up was then not announced at all.
  That strands a client which moves only when it is told, so a death is now announced after 5 s. No such client has been tested.

Index: running it, and changing it | gateways that come and go, and what a Sentinel should name when every gateway is a master
