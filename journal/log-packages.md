# Splitting the log process, and keeping packages small

**The problem.** A design review found that each fix added a rule to one of a few large types. `lognode.Server` had 105 methods in a package of 43 source files, and the gateway had 42 files. Any of those methods could reach any field, so no part could be read or tested without a cluster.

## The log

| package | what it has | what it may ask of the process |
|---|---|---|
| `lognode/feed` | the stores' feeds, their reports, and the decoded entries | 5 methods |
| `lognode/memory` | applying, loading and checking the log's memory | 5 methods |
| `lognode/operator` | layouts, drains, handovers, and the order for a forced recovery | 6 methods |

`lognode/world.go` implements all three interfaces. The server is left with 80 methods, and its package with 33 files.

The review also put the status and all of `era.go` with the operator's requests. We left the status, since it reads nearly every part of the process, and its interface would have been the server again.
We left the half of `era.go` that runs before there is a server, and the rule that keeps a superseded log from serving, which every request passes.

## The gateway and the simulator

We moved only parts that need no shard and no pipeline: the outbox, the guess of lengths, three meters, the limits that depend on the machine, and the memory of crowded hosts.
We looked at the timers too, but their heap holds pipelines, and a generic one would have added a call for each comparison.

The voting simulator gave up its hosts' clock. Its queue of events has no ties either, but nearly every file uses that by embedding. The traces of 25 seeds, with ordinary and with wild clocks, stayed the same byte for byte.

`TestNoPackageHasTooManyFiles` holds packages to 35 source files, and names those that are still over. In `store/db`, all but a few of the 52 files have methods of `DB` or `View`, so no moves of this kind would bring it there.

## Words and constants

| was | is now |
|---|---|
| patience, for a length of time | timeout. A client that waits is still patient |
| ticket, in the gateway | handle |
| seat | slot in `net/preauth`, and vote or membership elsewhere |
| stamp, in backups | position |
| stand-in | placeholder, or probe target |

Public names and the voting core keep their words, and so do the simulators and the status that speak of that core.

About 25 constants on a payment's path had no stated reason. Each now says what bounds it. Those reasons come from arithmetic on the neighbouring limits, and from earlier entries. We did not measure other values.

`deadcode -test ./...` finds no unreachable function at `60d73e32`. A search for names that only tests use found a prefix in the id of each digest, which the stores of release 1.3.0 already ignore. It is gone.

We did not benchmark these moves. The path of a payment gains no allocation and no call through an interface. A store's feed makes a few such calls each time that it wakes.

Index: running it, and changing it | the split of the log process, the limit of 35 files, and the words that were replaced
