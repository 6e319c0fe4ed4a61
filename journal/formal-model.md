# The formal model

The aim: exhaust shrink, growth, panel, leases and one old disk within a test run of about a minute on two cores, and see each rule's removal caught.

## Three models, and no messages

One model with logs, clocks, a backup disk and message queues was not tried: logs alone, with no queues, reach millions of states at three sites.
Each model keeps what its rules are about, and takes the others' results as given.

**Membership.** With honest disks a host ignores every term below its own, so runs can be reordered term by term. That removes every host's term and vote
from the state. Two winners of one term are found by trying each division of the votes. A site's applied index went too: it is either at the last change
in its log or at the one before, and the model tries both whenever it matters.

The first version let a site take entries at any step. Letting it do so only as part of a commit, or when the term ends, reaches the same states between
terms. We expected ten times the speed. At 3 sites, 1 witness, 2 terms, 1 change and 1 write it went from 4.2M states in 18 s to 2.3M in 13 s.
So the usual run uses several sizes that are each wide in one direction. Five sites with three witnesses, for one term and one change, had not finished
after 40 s and was not pursued.

**Leases.** Only the difference between two clocks within one promise matters, so each promise may lose up to DRIFT ticks, and there is no global clock.
Leases under only one half went unnoticed from two sites to one with a witness: there the two halves' quorums happen to intersect. From two to three, both removals are caught.

**Old disks.** A rolled-back host goes back in term, so this model has to interleave. A log is one byte, the position of its last entry in the tree of all
leaders' logs, which makes the backup four bytes.

## The flaw that it found

An old candidacy can hold a vote that its voter, V, has forgotten. The rules said that the candidacy lapses within V's start promise. That stops V from voting twice
while it is open. But V can be vouched for sooner, and from then on its word counts. What keeps the old candidacy from winning meanwhile is that the hosts who answered
the leader's round have promised not to vote. The first model hid this, by letting old candidacies lapse at the echo. Reading the code against it showed two gaps.

1. A resignation voided those promises. Without them the model loses a committed entry (`NO_PROMISE_PAST_RESIGNATION`).
2. We took closing that gap for the whole fix, and the model refuted it. The leader counts itself in the round, but promised nothing. It vouches for V, hears of the
   higher term, steps down and votes for the old candidacy, which wins. V then votes for another site in that same term (`NO_PROMISE_BY_LEADER`).
   Two sites with three witnesses do not show this; three sites and a witness during a change do, and so do four sites and a witness.

Both need a restart on an old disk within the 0.6 s of one candidacy. The options:

- Have V ignore an echo until its start promise is over. Wrong: a late heartbeat delivers an echo that was decided earlier.
- Have the leader start its round a whole promise after it sees the nonce. Safe, but every restart would then take no entries for 1.2 s, which is as long as a voter may stall writes.
- **Chosen:** only the resignation that a request itself carries frees a voter, and a leader that stops is bound like the others. A request is fixed when its round starts, so
  an old candidacy stays barred, and a handover is no slower. `internal/voting/resign_test.go` failed on both counts before the change.

It also widened a limit. The rules named the last site on its built-in witness as unprotected against an old disk. So is the top-ranked of two sites with no outside
witness, which is also a quorum by itself; and what counts is the membership on the old disk, not the present one.

## False alarms and traps

- Two leaders in a term, at first, because a candidate kept its ballot after taking an entry from that term's leader. Raft drops it; the model now does.
- `pan` prints `errors: 0` and exits with 0 when it runs out of depth or memory. The test reads its warnings, and has a test of its own for that.
- Spin rejects an inline whose parameter's name starts a field name in its argument (`t` with `disk[x].term`), and a `break` that lands on a `d_step`, hence the `skip`s.
- Most counterexamples are found in under a second, less than it takes to compile `pan` with optimization, so those are built with `-O0`.

Index: how it is tested | three Spin models, and the flaw that they found
