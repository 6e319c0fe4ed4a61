# Forced recovery

Making a survivor the only voter is one write. The work is in what comes back later: voters that are a quorum of the old membership, stores that are
ahead on the lost history, and gateways with streams and watches that name lost positions. The designs below were attacked on paper; only the last was built.

## Where the fence goes

- **In the votes:** the witnesses refuse the old voters. But three of five sites need no witness, and nothing stops a gateway from talking to them, or a
  store from copying theirs.
- **In each message:** an epoch in every fetch, feed, copy and batch. That is a check on the data path in a dozen places, and one forgotten is a wrong answer.
- **A new cluster id,** as for a restore. It shuts everything out, but the survivors too: each would need a new file, new keys and a rebuild.
- **Chosen: in the handshake.** A connection names its era, and only layouts pass between eras. The era rides in the layout, which was already
  checksummed, kept, spread from logs alone, and ordered by version. A process that hears of one opens its server anew, so no memory of the old history is left to audit.

Terms and layout versions jump to the era's number times 2²⁵. That makes for long numbers, but a position then names one entry for ever, and a witness
needs no new rule: its old marker is simply lower.

## Attacks, and what each changed

| attack | answer |
|---|---|
| The founder's disk was copied just before the recovery, as a careful operator would, and is restored later. It hears of the era, finds itself named, and founds it again | Founding follows only from an order on that disk, which is deleted once obeyed. Hearing of the era sets that log aside |
| Two operators recover on the two sides of a cut, and both eras are number 1 | The number includes the founder's host. One wins, and the other's data is set aside |
| The witnesses are fenced first, and the command dies: nobody can lead | The founder's order comes before any voter is told, and decides. It spreads the era itself |
| The founder's log grows between the survey and the order | The order is carried out at the next opening, when the log stands still, and dropped if its end has moved |
| Only the founder's committed entries are kept | A follower's commit index trails what was acknowledged. The whole log is kept |
| A store is at a lower index than the founder's log, but on another branch of its uncommitted tail | The era lists the tail by term, and "lower" counts only up to the commit |
| A store's position is kept, but it has pieces of a partition from a peer that was ahead | Those partitions are dropped |
| Kept logs are a majority of the old membership, and elect each other in the new era | Each takes the forced membership before it starts |
| A kept log then applies a change from before the recovery | It skips those. Without that, Raft's membership and ours disagree, and the site panics |
| A folder loses its layout, and offers the new era's data to the old voters | It refuses to start, and asks for a current cluster file |
| The voters are well, and only out of the operator's reach | The gateways are asked too |

The simulator has a story for most of these, and ends a quarter of its operator seeds with recoveries from any site at all. It does not model two eras running
side by side. A test on real processes does: the old majority returns, elects a leader, and serves the one gateway that the command had warned of.
At first no old leader appeared in it, because the demo had rewritten the cluster file that the old voters started from.

## What the attacks missed

Eras were first numbered by a count and the founder's host, on the thought that it matters only that *one* prevails. The outside check showed otherwise. It recovered
from sea, which died at once, and then from chi, which had never heard of that. Clients wrote for a while. Then sea was merely switched on: its era 105 outranked
the live 102, and every write since was set aside.

- **Never yield to an era that does not descend from one's own.** It needs no clock, but every process that heard of the dead era is stuck there until somebody empties it.
- **Chosen: order eras by the time of the order**, and above any that a survivor knows of. The later decision of an operator is the one that was meant. The price is a
  dependence on that machine's clock, which the command shows, and terms too large for a float. Metrics count them from the start of the era. Status cannot,
  since a script may rely on one leader a term, so it shows the era's number and four more digits.

It also found that a survivor that is ahead of the founder sets its data aside at once, and is then no use for a second recovery. The way back is by hand, in
[docs/maintenance.md](../docs/maintenance.md#forced-recovery).

## An order that nobody knows of

The founder's order once came first of all. If the founder then died, and the old voters turned out to be alive, they served as if nothing had happened.
Whenever the founder was next switched on, it set aside all that they had written. The documents said to empty its folders; nothing made anyone do so.

- **A second step, which confirms the order.** The founder can die just after that one instead.
- **An order that lapses at a restart.** It must outlast one once the founder's log is rewritten, and the founder can die just after that.
- **Chosen: fence the gateways first.** The order still takes effect however late, but no write can have come in between, except through a gateway that
  the warning named. Going back is then an act, `recover --abandon`, which asks every log. It is every log, and not just the founder, because a second
  attempt may have chosen another. Gateways are safe to take back, since they keep nothing else and nobody takes a layout from them.

The price is that an interrupted recovery keeps the old voters from their clients, even if no order was ever given.

The command also used to say that no client could reach the old voters, if every gateway answered. But a quorum can add an entry point, so no survey can show that.
It now says so, and asks gateways and witnesses too for the names that they have heard of.

## Saying what is lost

A marker is an index, and an entry holds anything from no write to thousands. So each marker now brings the count of writes, the log's time and the voting set,
and the witness saves them in the same sync. The count is that of the furthest store at the last tick. It missed a write made just before the leader was
stopped, so the command calls it a lower bound, and never says that nothing is lost.

Index: who is in charge | going on without the voters, and keeping them out when they return
