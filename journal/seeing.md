# Seeing the redundancy

A cluster that shrinks by itself hides its losses. Status, the dashboard and the metrics must therefore say one true thing first.
Figures are from a busy 32-core virtual machine.

## Can lose N more

The obvious number is the voters less one. It is too high when no witness is left to break the last tie, when a voter has a hole in its
copy, and when the survivors of a loss could not hear each other.

- *A formula with corrections.* Witnesses alone give one: a site fewer if none is seated. Holes do not, since two holed sites can make a
  whole copy between them, and are voted out only while two whole ones stay. Nor do cuts.
- *A search.* Try every order of losses, with the core's own quorum and panel arithmetic, and assume the worst wherever the protocol has a choice.
  Chosen ([outlook.go](../internal/voting/policy/downfall.go)). It also gives the order that would stop writes, which tells the operator what to mend.

The leader runs it, outside the core's lock, on what it already hears: so a scrape needs no other process, and the warnings of `drain` use the same
search. Of the sites that differ only in rank it tries two, or it would double with each site.

The simulator checks it (`go test ./internal/lab/votingsim -run Outlook`): do up to seven lasting harms, read the number, kill that many sites at random
15 s apart, and demand writes. With whole links it also kills along the predicted order, and demands that writes then stop. 3,000 seeds passed; 150 are kept.

| of 1,498 harmed clusters that had a leader | the search gave less than voters less one |
|---|---|
| 998 with dead witnesses, dead sites and holes | 295 |
| 500 with cuts, dead sites and holes | 234 |

With the voters less one in the search's place, 28 of the 150 seeds fail. With cuts the number is only a lower bound: a site that one leader
dropped may be taken back by the next, and the search counts on no return. The simulator's stores have no partitions, so holes in different
partitions are tried only in a unit test.

The outside check then found the number too high, in a corner that the simulator lacks: it has no gateways. The search took a witness in reach for a gateway
in reach, as the core does. We first blamed a voter that was dropped for a hole just before the loss, but the search had foreseen that. Now each gateway tells
the logs which sites it cannot hear, and a leader that no running gateway reaches counts as the end.

The wrong guess was worth testing. Of 126,313 random outlooks with holes and cuts, 3,580 gave a lower number once *some* of the holed voters were dropped:
the search had tried only all and none. It now drops them one at a time, between any two losses, and none of the first 12,710 of those outlooks falls.
That triples its work with each holed voter: 0.01 s for five of seven, 5.5 s for ten of twelve. So beyond five it says that no site is spare, until they are out.

## The history

Each log knew its own decisions, in memory. So the reason for an election died with the site that won it, which is just when somebody asks.

- *In the log.* One order for free. But it is trimmed, and a leader that resigns because it is cut off can append nothing.
- *A file at each site, merged when status asks.* A dead site's elections are missing for as long as it is dead.
- *That, and the logs tell each other.* Chosen. A milestone is named by a log position that every site agrees on, so merging is a union, and order needs no clock.
  A log sends each new one to all, and once a second asks one peer for what it lacks. Answers have 16 at most, because they share the heartbeats' connection.

The file is rewritten at most once a second, apart from the core. A crash can lose that second, unless a peer has heard. The third option alone was built.

## Cheap waits

A Prometheus histogram takes a search and several atomic operations for each command, and the gateway answers hundreds of thousands a second under
one lock. But commands that came in one read of a socket, and are answered from one frame, have waited exactly as long. The gateway counts such runs, with
the times that it has already, and looks for the bucket once a run: 3 ns a command in runs of 32, and 18 ns if no two are alike
(`go test ./internal/gateway -run X -bench WaitMeter`). Sampling would miss the one slow command of a quiet hour.

No server imports the metrics library. A scrape translates the process's status, so the two cannot disagree. In one round of a real Prometheus, the slowest of 21 took 5 ms.

## The dashboard

Every log and gateway serves it, since a separate server would be one more thing to lose with a site. Whichever is asked collects from all the
others, and viewers share the result. The price is a TLS handshake with each process for each collection: about 0.1 s of processor time for 91 processes, every 0.7 s.
Keeping connections open should save much of that, and is not done.

The demo's buttons are a script that only the demo serves, so a production binary's servers have no switch that turns them on.

Looking at it found what tests had not. With every site dead, each was shown as "0 writes behind", and the operator was told to start all five, of which
four could not have helped. It now marks the ones that have a vote.

## Alerts

A rule with a misspelt metric is silent for ever. So the test scrapes a real cluster, changes one thing in those series, and has `promtool` show that
exactly one alert fires; and that none does without the change. An alert for an overdue scrub was left out at first, since a pass's length depends on the data;
[the operator's walk](operator-walk.md) says why it was added.

Index: running it, and changing it | a true "can lose N more", a history that outlasts its sites, and cheap metrics
