# The shape of the voting core

**Problem.** etcd's raft lacks dynamic voting, witnesses, leases and any defence against an old disk, and must stay unmodified.
An early throw-away prototype had found a way round each of its habits, but it had no reads, no asynchronous syncs and no empty disks,
and it kept Raft's heartbeats, pre-votes and tally and patched around them. These are the places where the real core differs, and why.
They were decided by argument; what the simulator then found is in [simulator-findings.md](simulator-findings.md).

## Raft is never ticked

*Option A*, the prototype's: tick the leader, wrap Raft's heartbeats and votes in an envelope, call `ForgetLeader` before each vote request,
and intercept each reply. *Option B*: send our own heartbeats and pre-votes, count answers ourselves, and step Raft only with the outcome.

B won. Witnesses need messages of our own anyway, so under A every rule existed twice, once for sites and once for witnesses. Under B
both share one `voter` type, with one `judge` and one `heed`. It also removes three traps outright: Raft's unseedable jitter, its
clockless lease, and the heartbeat context that belongs to ReadIndex.

## The built-in witness has no state

The first design gave each site a second voter inside it, with its own term, vote and marker, and then needed a rule that the two are
"one host" when suspected. We noticed that it is only ever seated beside its own voting site, whose log is always at least as good as a
marker. So the site simply counts in the panel too, and a quorum is a predicate on a set of hosts. That removed a file on disk, a sync,
and the rule. The predicate is small enough to check against a naive twin for every set that five sites and three witnesses can form.

The cost: a top-ranked site that lags is no use to the panel, where a separate marker would have been. With two outside witnesses they
decide without it. With none, a lagging top-ranked site cannot be dropped; the leader resigns after 5 s and lets that site lead.

## Resignation, instead of a vote that overrides promises

Raft's leadership transfer sets a flag that makes voters ignore their leader. A flag says nothing about *whose* lease is over: a delayed
request could override a promise to a later leader. We first planned to allow the override only for the very next term. That fails for a
leader that must replace itself (see below), because Raft's only way to step down is a later term, so it stands two terms on.
So the message states a fact instead, "the leader of term T has resigned", which voids promises to terms up to T and no others. A fact can be
gossiped, too: a leader that hears nobody, but is heard, frees the others at once.

## A follower on an old disk costs one quick election

Raft never lowers its idea of what a follower holds within a term. Options: remove the follower and add it again (four log entries, and
impossible when it is the tie-breaker); let the follower force a new term (everybody waits out a 1.2 s promise); or have the leader resign and
stand again at once (three round trips). We chose the last.

## The panel is sent no acknowledgements to fake

The prototype stepped a harmless acknowledgement for the panel with each heartbeat, to stop Raft from sending it snapshots. Our snapshots
are a few dozen bytes of metadata and everything addressed to the panel is discarded, so Raft is left to believe what it likes. It is told of
an acknowledgement only when one could commit something.

## Creating a cluster is explicit

Could blank sites found a cluster by themselves, once all are heard to be blank? Every variant either trusted a delayed "I am blank", or
could found twice if the founder lost its disk. Worse, a cluster that had lost *all* its disks would come up empty and take writes. So
`holdout format` writes the first state, and an empty folder always means a replacement disk.

## Two clocks

Leases need the real monotonic clock. But a leader that wakes from a pause would, by that clock, find everybody silent, and drop whoever
answered last. So failure detection runs on a second clock that advances by at most 200 ms between inputs.

## Lag counts from the leader's own sync

Measured from the proposal, one slow moment of a disk that all sites share (as in the demo) makes every follower late at once. Measured from
the leader's own sync, it makes none late. The leader's own disk is judged apart: it hands over when a follower has synced what it has
not for 1.2 s.

## The panel is tracked at five and three sites too

It has no vote there. But following the witnesses all the time means that a shrink to four or two starts from a panel known to be good, and
that status always shows who would break a tie. It costs two log entries whenever a witness comes or goes.

Index: who is in charge | what is Raft's, what is ours, and why
