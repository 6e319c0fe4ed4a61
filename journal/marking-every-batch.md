# Should the panel mark every batch at three sites and at two?

Two rows of [the limits](../docs/guarantees.md#when-writes-are-refused) leave intact data waiting for an operator. At two or three sites, all lose power and one stays down; or one
disk is emptied and another voter restarts. We tried to remove both. It can be done, and it was modelled, built and measured. We did not keep it.

## Why the rows are there

Of three sites, A and B acknowledge a write. A then stays down, and B restarts. B and C are a majority, but only B knows of the write, and B may be on an old disk.
Nothing that B and C can see tells the two cases apart.

In general, two groups that share only one host cannot both act unattended, if that host may have gone back. So a row can only be exchanged for another. For B and C to go on
after B's restart, A and B must never have been able to decide anything by themselves.

## What was built

The panel's vote is weighted so that there are always four votes, of which a quorum is three. At three sites it has one vote, and at two sites it has two. Any two quorums then share two hosts, and
the test for suspects passes unchanged. Raft needs nothing new: the panel has one id for each vote. The core grew by about 30 lines.

The marker must follow the sites' syncs, and cannot run beside them. Otherwise a leader's death would leave a marker beyond every surviving disk, which looks exactly like an old disk.
So a write at two sites takes a round trip to the other site and then one to the panel. At three sites it takes that, or the round trip to the farthest site if that is less.

Spin exhausted the design at two and three sites with three witnesses, and in the changes between one, two and three sites (up to 15 million states). It also reached the goal: a suspect's vote
elects a leader while a site is down. 20,000 seeds of the simulator passed. The commit is *voting: the panel marks every batch at three sites and at two (a trial)*.

## What it costs

Each row is a demo on an 8-core machine of its own, brought down to those voters, under `holdout bench --pipeline --writes 15000 --reads 60000 --duration 10s`. The designs ran alternately, three times each.
The figures are milliseconds, as the mean over the three entry points, from the best run to the worst.

| voters | write p50, today | marking | write p99, today | marking | read p50, today | marking |
|---|--:|--:|--:|--:|--:|--:|
| ash chi dal | 51–52 | 56–58 | 57–60 | 62–66 | 32 | 41–42 |
| ash dal sjc | 63–65 | 72–73 | 68–109 | 78–83 | 35–36 | 38–39 |
| chi sjc sea | 57–58 | 83–89 | 64–65 | 93–121 | 43–44 | 50–52 |
| ash chi | 49–51 | 72–77 | 54–57 | 80–92 | 34 | 42–44 |
| sjc sea | 56–57 | 85–87 | 60–92 | 93–95 | 43–44 | 45 |
| dal sjc | 69–70 | 105–106 | 72–97 | 112–118 | 36–37 | 38 |

Every transfer pays 5 to 31 ms at three sites, and 23 to 37 ms at two. Reads pay too, since their quorum grows: at nyc, beside ash and chi, the median went from 22 ms to 41 at three sites and 46 at two.
In the simulator the median pause after a leader's death grew by 40 to 50 ms.

## What it exchanges

These are tellings in the simulator after which writes resumed without help, with three witnesses, for every choice of the victims.

| | today | marking |
|---|--:|--:|
| two or three sites lose power, and one stays down | 0 of 5 | 5 of 5 |
| one disk is emptied, and another voter restarts | 0 of 8 | 8 of 8 |
| at three sites, one site and two witnesses die at once | 9 of 9 | 0 of 9 |
| at two sites, two witnesses die at once | 3 of 3 | 0 of 3 |

Of 20,000 random seeds, 1,243 end refusing today and 1,198 with marking. We had expected far fewer.

## Why we did not keep it

- The new refusals are worse than the old. Today's need sites in different cities to fail within a second or two of each other, and end with `holdout vouch`, which loses nothing if no disk went back.
  The new ones put the witnesses, which sit at the entry points behind the least reliable links, in the way of a cluster whose sites hold all the data. If they never return, only a forced recovery helps.
- It helps only while the panel has the witnesses for it, so the old rows would have stayed for two sites with fewer than two.
- Every request pays, for as long as the cluster is at three sites or two, and a cluster that was built with three sites pays always.

## Cheaper ideas that do not work

- **Trust the trailing marker.** It is at most a few hundred milliseconds old, so it exposes a restored snapshot. But a drive that lied about a sync loses just the last moments, and does so at a power cut.
- **Count an emptied disk as an answer,** since waiting for it cannot help. That removes the second row at no cost in time. But an emptied disk beside an old one would then lose acknowledged writes silently,
  where today writes are refused. The model's `NO_DISK_IDS_IN_READS` is this mistake, made for reads.
- **Let each gateway's own witness record the marker** before the reply leaves, which costs a local sync and no round trip. It would guard acknowledged writes, but not votes or changes of membership, which
  need their second witness before they take effect. So it needs the larger quorums as well, with their refusals. It was not built.

Index: who is in charge | sparing an operator after a power cut at two or three sites: built, measured, and not kept
