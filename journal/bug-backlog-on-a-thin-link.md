# Small writes stop if the leader dies just after a voter's link has become thin

**Fixed in format 10,** by [a marker at the voter that is behind](#the-fix). It was listed as a limit for a while, since links this thin are under [a stated minimum](min-link-rate.md). But a thin link is an ordinary fault, and promise 5 has no exception for it.
An independent model showed it on release 1.4.0 with default settings. Writes paused for 47 and 50 s at 0.15 Mbit/s with eight clients, and for 17 s at 1.1 Mbit/s with forty.

**Who found it.** An independent model testing the voting rules saw 16 s without a write, twice, and left it as a lead.

**How it showed.** Three sites vote, and clients write values of 3 KB. One follower pauses briefly, the other's links fall to 0.15 Mbit/s, and the leader is killed 2 s later.
With real processes and four clients, writes paused for 25.2 s, which breaks promise 5. They resumed by themselves. With one client, three runs paused for 1.4, 4.9 and 9.9 s.

**Cause.** Until a link shows its limit, the leader lets the usual load go on without that voter: see `window` in [congestion.go](../internal/voting/congestion.go). When the leader dies, that voter is needed for a majority, and even its own removal waits behind its backlog.
In the run above, 165 writes were acknowledged after the link thinned, and they need 26 s to cross it. So this is [the pause behind a huge write](bug-huge-write-on-a-thin-link.md#what-is-still-open), but it needs no large write.

In the voting simulator it needs no paused follower either. The leader died after 0.5, 1, 2, 3, 4, 5, 6 and 15 seconds' worth of writes had followed the thinning:

| load | link | paused for over 10 s |
|---|---|---|
| 2.4 Mbit/s | 0.15 Mbit/s | at 1 s |
| 2.4 Mbit/s | 1.1 Mbit/s | never |
| 24 Mbit/s | 1.1 Mbit/s | at 0.5 and 1 s |
| 24 Mbit/s | 100 Mbit/s | never |

**A pause that looks the same.** In another real run the leader had dropped both the paused follower and the thin one before it was killed. It was the only voter, so writes rightly waited for its return, and status said so. The first report does not show which of the two it met.

**No bound on the backlog can fix it.** A link of 0.15 Mbit/s carries 187 KB in 10 s. That bound would hold a healthy cluster to 25 Mbit/s over a round trip of 60 ms, and a thinner link would break it again.

## The attempt that was removed

Commit 0a02096d lets the needed voter acknowledge a change of membership as a witness does, with a marker that comes in a heartbeat. It then votes as if its log ended there, and does not stand until it does.
A marker helps to commit and never to release, so we were wrong to fear that the voter would count as a copy. The lost site is dropped, and the panel then helps to drop the thin one in the usual way. It needs format 8.

- With real processes, eight clients and links of 0.15 Mbit/s, the first version paused writes for 4.2 s. Without it they had not resumed after 50 s. Each is one run.
- This bug's test passed, and so did that of [the huge write whose leader dies](bug-huge-write-on-a-thin-link.md#what-is-still-open).
- The simulator's 5,100 usual seeds passed. We did not count how many of them use a marker.
- Spin exhausted two sizes of membership.pml, with 230,307 and 964,174 states. It finds a lost entry if votes ignore the marker.

These went wrong on the way, and are handled in that commit:
- A marker for the change alone did nothing, since a new leader proposes no change until its first entry is committed.
- A marker committed a huge write that the leader could have abandoned, which broke `TestWritesResumeWhenALinkThinsUnderAHugeOneAndASiteIsLost`.
- Raft must be told that the voter has the entries, and then never sends them again in that term. The leader now asks behind the backlog, and stands again if that was lost. We found this by reading.
- The voter helps to commit memberships that it knows nothing of. `holdout recover` would then call the old leader and that voter a fence, while the new leader went on with the panel. The marker now brings a bulletin, as a witness's does. We found this by reading too.

**Why it was removed.** The last of those would lose acknowledged writes, and the seeds had passed with it in place. This bug costs only time. What remains to be done:
- Test a forced recovery beside such a marker. Its table of survivors would show that log twice.
- Write stories and mutants for a voter that restarts, or goes back to an old disk, with a marker, and for a backlog that is lost. fencing.pml does not have the rule.
- Run all the mutants and the cluster simulator.

It would not help where no panel can outvote the thin voter, or before format 8.

## The fix

The rule is that no change of the voting set waits behind a backlog for longer than the lag bound: see [the argument](../internal/voting/ARGUMENT.md#skipping-a-backlog). It is the marker of that attempt, with these differences.

| the attempt | now | why |
|---|---|---|
| A marker after 1.2 s of lag, for any change | Only past the lag bound, and the voter is dropped | A backlog that crosses in time keeps its copy. And a voter that is leaving needs no asking behind its backlog, nor a new term if that was lost: Raft forgets its progress once it is a learner |
| Only if a site is out of touch | If no quorum can do without the late voters, and they cannot elect one of their own | That covers a stalled disk too. It also keeps a leader whose own links are thin from shrinking onto itself |
| The wait began with the term | The election counts towards it | With `election_timeout = "5s"`, 5 of 72 tellings of `backlog_and_a_loss_at_every_size` missed the 10 s, where a new leader should have given way |

A voter that has a marker cannot stand, so it says so in its replies. Otherwise a leader with no witness would give way to it.

**Tests.** `TestWritesResumeWhenTheLeaderDiesJustAfterALinkThins` demands what it did, and passes. The stories `site_marker_refuses_the_old_leader`, `skipped_backlog_is_sent_again` and `backlog_and_a_loss_at_every_size` have mutants.
`site_marker_meets_a_second_fault` has a restart, an old disk, a cut or the old leader's return at every step. `TestTheWarningHeedsTheMarkerOfASite` has the forced recovery, and membership.pml the rule.
`TestRandomSeedsWithABacklog` begins its chaos just after a marker. In a sweep of 2,500 seeds, 2,217 had one, and none failed. fencing.pml still does not have the rule.

On the real programs, the case at 0.15 Mbit/s paused writes for 4.6 s.

**What the seeds found.** One rolled the new leader's disk back just after the markers, so that no disk had the marked entries, and writes were refused for good. That is right: the change had been committed, and that site was then the last.
The simulator already excused this for a witness's marker, and now does for a site's.

**Cost.** A field in the log's state, in format 10. Nothing in normal running. After such a loss, one of three sites votes alone, where two would have after the pause.
Four older rules for long stalls are now needed only before format 10, so their stories are told in both formats.

Index: availability | small writes stopped if the leader died just after a link thinned; a voter now skips its backlog with a marker
