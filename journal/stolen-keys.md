# The table of stolen keys, attacked again

An independent review went through [docs/security.md](../docs/security.md) statement by statement, with all that format 6 added. That page lists the test of each.

## What fell

- [A store's key could send a layout](bug-store-key-sends-a-layout.md), by way of `holdout recover`. The tests had tried only what a key can send, and not what it can answer to an operator's command.
- [The false era](bug-false-era-bars-abandoning.md) took any key, and not only a gateway's.
- A gateway's key can move the lead, by lying about its links: three times within 25 s of one run, with no request slower than 0.11 s. The table did not say so, and it is now [an open bug](bug-gateway-key-moves-the-lead.md).
- By reading alone: a store that is asked for a read can give the gateway a false position, and that gateway then follows no leader until it is restarted. Gateways at two places pass it on to logs that run. The table allowed a lie to a gateway, but nothing that outlasts it, so that is [an open bug](bug-store-key-stops-a-gateway.md) too.

## What held

- In the simulator, a witness lied in each field of each answer, with several wrong values, at one, two, three and five sites. Writes never paused for 1.5 s, and outlived the leader wherever there was another site. `TestNoFibOfAWitnessStopsWrites` keeps two of those sizes.
- With real processes and keys, a gateway, a witness and a store each sent their permitted messages for 35 s, with random and extreme values in them. That included clock answers, marks and positions, and left out votes.
  No process ended, none of some 2,600 requests of each run failed, and a key's lifetime ran true. The store's site lost its vote.
- Only a log's word of an abandonment counts, and the keys of one place are one clock. Each now has a test of its own, which fails without the rule.
- By reading alone: only a log can tie a clock, and a witness's recalled time counts at a gateway only as far as another's bears it out; one witness cannot stop a log that it has agreed with, unless its silence would; a tail says nothing that format 6 does not; a store's past is reached only by an admin's operations, and its salvage only by a stream between stores, which reads.
  A stranger is turned away in the handshake, before any of these.

## Do the cases still reach their aim?

They encode messages by hand, so a case can hold merely because it is no longer understood. They were run as copies, with a control where their own output did not show it.

| case | |
|---|---|
| witness-key-forks | **Held for the wrong reason.** Its liar read the mark in a heartbeat as numbers, and so recorded no marker. A copy that reads marks is BROKEN: the same 100 were paid twice. That is [the open bug](bug-witness-key-forks.md). After the cut, both sides now refuse |
| witness-key-stops-writes | Reaches it: the term rose from 3 to 7, and all 274 writes were acknowledged |
| gateway-key-forges-acks | Reaches it: the thief found the stream in all eight tries, and the same batch is answered on its own stream |
| gateway-key-bricks | Reaches it: its ordinary batch runs, and the large one is answered |
| witness-key-exhausts-logs | Reaches it: both logs dropped the connection for an oversized frame |
| retired-key-returns | Reaches it: with the other logs killed, the same layout is taken, which is [the open bug](bug-retired-key-returns.md) |
| admin-proof-outlives-cure | Holds, but in format 6 such a proof is void even before the cure, so it does not try the cure |
| monitor-exhausts-descriptors | Holds, with 9,003 connections of each kind. It encodes no peer's message, and nor does stranger-flood, which was not run again |
