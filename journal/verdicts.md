# Verdicts on the weakened promises and the leads

Independent models compared release 1.2.0 with its promises. They listed the promises that had been weakened, the bugs that had been left alone, and their untried leads. This is what became of each.
"Given up" means that the entry has a failed attempt or a proof, and that a test is expected to fail.

## Promises and bugs

| what was found | verdict |
|---|---|
| A paused redo log could lose 30 s | [Fixed](bug-paused-redo-log-loses-more.md) |
| The role `payments` could make money | [Fixed](bug-payments-role-makes-money.md) |
| A plain backup shows `hash_secret` | [Given up](bug-plain-backup-holds-the-hash-secret.md) |
| A removed user was admitted | [Fixed from format 8 once a log has shown the new file, and otherwise open](bug-removed-user-is-admitted.md) |
| A false era barred `recover --abandon` | [Fixed](bug-false-era-bars-abandoning.md) |
| Old disks, with evidence only from 1.0.0 | [Fixed for an odd number of voters, and otherwise given up](bug-old-disks-before-the-raise.md) |
| Another store's file is put back | [Given up for files that were exchanged before this release saw them](bug-wrong-file-put-back.md) |
| A machine is restored with its memory | [Given up](bug-restored-with-its-memory.md) |
| Only wrong clocks are left | [Fixed for holds from format 7, and given up for keys](bug-wrong-clocks-left-alone.md) |
| The leader's clock goes wrong, and a lock has two holders | [Fixed for holds, and given up for keys](bug-stale-answers-bear-out-a-slow-clock.md) |
| A site voted before its old ids were compared | [Fixed](bug-site-votes-before-its-old-ids-are-compared.md) |
| `recover` ignored `previous` | [Fixed](bug-recover-ignores-previous.md) |
| No snapshot followed a gap | [Fixed](bug-no-snapshot-follows-a-gap.md) |
| The loss of the newest segments went unnoticed | [Fixed](bug-lost-newest-segments-go-unnoticed.md) |
| Open holds crowd out accounts | [Fixed](bug-open-holds-crowd-out-accounts.md) |
| XINFO STREAM failed at a gap | [Fixed](bug-xinfo-fails-at-a-gap.md) |
| "Can lose" counts a dead site for 0.5 s | [Fixed if its machine refuses connections. A silent one cannot be told from a late one](bug-status-counts-what-cannot-serve.md) |
| An emptied gateway that reaches no log refuses what waited | [Given up](bug-empty-gateway-refuses.md) |
| In format 7 a new leader forgets the waiting commands | [Given up](bug-resent-payment-is-overtaken.md#in-format-7), since the fix needs format 8 |
| A retried POST did not join its original | [Fixed](bug-retried-post-does-not-join.md) |
| Seed 9528214 stopped writes | [No bug](bug-old-disk-behind-a-cut-stops-writes.md) |

## The manual

| what was found | what it says now |
|---|---|
| The README's figures were from 10 million accounts | It says so, and gives those for 40 million |
| "Never wrong" and "no client can make the others wait" had been dropped | Both are promises again, and what breaks them is [listed as a bug](../docs/known-issues.md) |
| "None loses a write" left out the marked limits | The README says which bugs lose writes, and that the limits can too |
| Whether NOHOLD and SETTLED spend an id | They spend the own id of a POST or an ADJUST, and never the hold's |
| Whether status shows a client's key | It shows none. The page on monitoring was out of date |
| The examples' outcomes | [They include WRONGASSET and BLOCKED](bug-examples-stop-at-a-frozen-account.md) |
| Going back after an upgrade | [The page on upgrades](../docs/upgrades.md) has all the conditions, and [a backup from before it is a way back](bug-backup-before-the-upgrade-is-no-way-back.md) |
| The loss with the last log | [It is 2 to 3 s](bug-paused-redo-log-loses-more.md) |

## Promises that changed after release 1.2.0

A model that wrote none of the changes compared every edit of the manual since ef9ce5b4 with that release's 249 promises. This was a reading, and no test of the code. These promises had become weaker.

| promise | how it changed | verdict |
|---|---|---|
| A gateway without a quorum refuses only SCAN | The manual had added DBSIZE and ACCOUNTS, to match the code | [Fixed from format 8](bug-scans-refused-without-a-quorum.md) |
| Every command is answered within its deadline | A long pipeline's may be later | [A fix's cost](bug-bulk-load-meets-its-deadline.md) |
| Only overload refuses a read | A connection's own scans and large reads can be refused | [A fix's cost](bug-scans-cost-a-round-trip.md) |
| A refusal spends its id, and resuming expiry releases every overdue hold | Not so for a command that waits after a restore | [A fix's cost](bug-resending-spends-the-ids-of-dependent-payments.md) |
| The libraries work unchanged | Three caches are refused | [A fix's cost](bug-go-redis-cache-reads-stale.md) |
| The feed's replies are those of Redis | A made-up cursor gets FORKED | [A fix's cost](bug-reader-returns-to-the-original-cluster.md) |
| A subscriber hears within a second that its gateway is cut off | It takes two | [A fix's cost](bug-sentinel-moves-clients-and-back.md) |
| Deletions free room | Not at the last two sites while a neighbouring store is down | [A fix's cost](bug-no-common-position.md) |
| A client's cache is never stale | It can be, if it shares reads and the gateway does not know its library's name | **Still weaker.** [An open bug](bug-unnamed-cache-reads-stale.md) |
| A command without a reply was never run if the gateway closed in an orderly way | Only a reply says so now. The promise had excepted a proxy that hides a reset, and the recommended one does | **Still weaker.** [An open bug](bug-balancer-hides-a-reset.md) |

The manual stated most of those costs without saying what they pay for. [The guarantees](../docs/guarantees.md#what-some-guarantees-cost) now do.

## Leads

| lead | verdict |
|---|---|
| 400 groups of WATCH, MULTI and EXEC got errors | [Fixed](bug-bulk-load-meets-its-deadline.md) |
| So did 10,000 EXPIREs | [Fixed](bug-pipeline-of-expires-is-refused.md) |
| Under faults, pipelined requests took over 11 s | [No bug in a new run: only the tail of a long pipeline was late, as the manual allows](bug-bulk-load-meets-its-deadline.md) |
| A refused tip left the wallet's money held | [Fixed](bug-wallet-cannot-capture-again.md) |
| The archiver waits 23 s, and a log was trimmed past a new snapshot | [Fixed](bug-silent-log-leaves-a-gap.md) |
| A large entry after a change of voters stalled the archive | [Fixed](bug-large-entry-after-a-vote-stops-the-archive.md) |
| `authority switch` failed a backup | [Fixed](bug-authority-switch-fails-a-backup.md) |
| A umask of 0, an expired authority, and a key in the leader's log | [All fixed](bug-leads-about-access.md) |
| Sentinel moved clients and back | [Fixed](bug-sentinel-moves-clients-and-back.md) |
| Status could print an empty name | [Fixed](bug-status-prints-an-empty-name.md) |
| No runbook for full stores or a full repository | Both have one: [stores](leads-on-layouts.md), [repository](bug-full-repository-cannot-be-pruned.md) |
| `pull.run` can skip `ListInherited` | [Fixed](bug-leads-about-stores.md) |
| The second fetch of a LOOKUP, in the engine and the gateway | Two bugs, both fixed: [in a MULTI](bug-lookups-in-a-multi-never-finish.md) and [in a steady stream](bug-steady-lookups-starve-their-connection.md) |
| The time that a gateway saves | [No bug](bug-empty-gateway-refuses.md) |
| An audit counted an account twice | [Fixed](bug-account-listed-twice-counts-twice.md) |
| `reconcile` with ids in base 64, or with refunds from before an upgrade | [No bug](bug-account-listed-twice-counts-twice.md) |
| `format` checks only the layout's version | [It cannot know more. Status and `recover` now tell the two clusters apart](bug-formatted-replacements-found-a-second-cluster.md) |
| Making an audit pass wrong books | Fixed for [holds](bug-audit-passes-a-wrong-hold.md), and for [refunds, floors and states](bug-audit-passes-a-wrong-refund.md). Both entries say what it cannot see |
| Retiring the last live entry point | [It is refused while its gateway runs](leads-on-layouts.md) |
| Draining a trusted store too soon | [Fixed](bug-fewer-copies-discard-the-right-party.md) |
| `recover` among suspect stores | [Fixed](bug-recover-drops-the-trusted-copy.md) |
| A disk that hangs during a refill | [No bug](bug-leads-about-stores.md) |
| A short `id_retention` under load | [No bug](bug-leads-about-access.md) |
| A source that is low on space sends all its ids again | [Fixed, and so is a receiver that then never returned](bug-low-space-spoils-a-return.md) |
| A returning log shuts out a user whom release 1.2.0's command added | [It does, until it has the file. No bug: the gateway cannot tell this from a removal, and says why it refuses](bug-dead-log-keeps-a-user-out.md#a-user-whom-the-earlier-release-adds) |
| Writes of 3 KB stopped for 16 s when the leader died beside a thin link | [A bug, and open](bug-backlog-on-a-thin-link.md) |
| A prune deleted the data of a format 7 snapshot whose manifest was missing | [Fixed](bug-prune-without-a-receipt.md) |
| Once in 15 runs of two rival recoveries, the site of the earlier one had not rejoined after 100 s | Not reproduced, and not explained: that run kept no logs. The site rejoined in all of 128 new runs with real processes, and the later recovery prevailed each time. Of those, 48 were on 5b134a3d, from the time of the report. In another 48 the site had been paused or killed, and it and an old voter returned in a random order: it voted after 9 to 19 s |

Index: old disks | what became of each weakened promise, neglected bug and lead of release 1.2.0
