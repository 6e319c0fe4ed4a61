# The journal

Why Holdout is as it is. Each entry tells of the decisions on one subject: the options, the numbers and the wrong guesses.
Its figures are those of its time; [docs/](../docs) describes the system as it is, and [the glossary](../docs/glossary.md) has the words.
*The peak* is the load that Holdout is built for: 150,000 writes and 600,000 reads a second, on 40 million accounts.
*The floor* is the wait that the network alone imposes.

Begin with [voting-core](voting-core.md) and [leader](leader.md). In [id-storage](id-storage.md), [who-prefetches](who-prefetches.md) and
[rebuild](rebuild.md) two designs were built and measured, and the entry names the loser's commit.

| who is in charge | |
|---|---|
| [voting-core](voting-core.md) | what is Raft's, what is ours, and why |
| [one-policy](one-policy.md) | one function for who leads and who votes, in place of a rule for each kind of bad link |
| [regions](regions.md) | counting whole regions in "can lose", and why a healthy witness may be left off the panel |
| [local-reads](local-reads.md) | how a gateway knows that the nearest site is under a second behind, without comparing clocks |
| [confirmed-reads](confirmed-reads.md) | reads that trust a lease against reads that ask a quorum: both measured |
| [failover](failover.md) | what clients wait for after an election, and how the gateways throttled themselves |
| [marking-every-batch](marking-every-batch.md) | sparing an operator after a power cut at two or three sites: built, measured, and not kept |
| [twins](twins.md) | two sites in one region: the simple rules that lose writes, and the six that do not |
| [fewer-needless-stops](fewer-needless-stops.md) | a restart of the last site beside an absent witness, a short probation, and the crash that still stops two sites |
| [voting-packages](voting-packages.md) | splitting the voting core, one comparison of two histories, and what its tests cost |
| [log-time](log-time.md) | whose clock decides expiry |
| [retention](retention.md) | the clock by which ids are forgotten |
| [planned-work](planned-work.md) | hosts that come and go, drains, planned stops and vouching |
| [forced-recovery](forced-recovery.md) | going on without the voters, and keeping them out when they return |

| from a command to its reply | |
|---|---|
| [executor-pipeline](executor-pipeline.md) | typed values, prepared batches and one overlay: what each gained, and how far the executor still is from its roofline |
| [write-ceiling](write-ceiling.md) | why five sites carry about 550,000 writes a second: the lock of the resident tables, listing side by side, and the executor's roofline |
| [resident-tables](resident-tables.md) | accounts, holds and a filter of ids in every log: why they hold only released state, and why they gained a tenth and not threefold |
| [log-restart](log-restart.md) | opening a log of any length from the headers of its segments |
| [gateway](gateway.md) | order on a connection, and retries |
| [costs](costs.md) | why no client can stall the others: prices, deferral, budgets, and holds that expire on time |
| [second-attack](second-attack.md) | attacking those rules from their documents: why a client is a host and not a connection |
| [neighbour-latency](neighbour-latency.md) | the others' p99 beside one bad client: three faults of the drill, ten of the system, and why a rate does not bound a wait |
| [overload](overload.md) | retry storms: five policies for shedding load, and a window that did harm |
| [engine](engine.md) | commands, records and their corners |
| [entry-layout](entry-layout.md) | how an entry holds postings: eight layouts weighed, what changed when one was built, and where history lives |
| [ledger-commands](ledger-commands.md) | POST, refunds and receipts in the executor, and what postings cost a transfer |
| [scripts](scripts.md) | Lua on the one executor: a budget for a library that has none, and what a failed script leaves |
| [compatibility](compatibility.md) | what clients need in order to work unchanged: caches that keep nothing, and a count of keys that nobody keeps |
| [leader](leader.md) | the log process and its one executor |
| [who-prefetches](who-prefetches.md) | the leader or the gateways: both built and measured |
| [transport](transport.md) | noticing a silent cut, and its healing |
| [security](security.md) | secrets without a slow hash, keys that change under load, and what TLS costs |

| on disk | |
|---|---|
| [log-on-disk](log-on-disk.md) | the log's files, and telling a torn tail from damage |
| [store](store.md) | old versions, expiry and copies |
| [account-storage](account-storage.md) | a cache for reads, and compacting seldom |
| [keyed-hash](keyed-hash.md) | a secret in every hash of what clients send |
| [feed](feed.md) | how a gateway serves the feed and statements: reading ahead, one poll for all who wait, and the cursor of ACCOUNTS |
| [postings-archive](postings-archive.md) | how stores keep postings and the index of statements, and how they are read |
| [id-storage](id-storage.md) | an archive for settled ids, against Pebble alone |
| [scrub](scrub.md) | comparing copies that differ physically, and what that costs clients |
| [backup-repository](backup-repository.md) | incremental snapshots without the reading key, an archive of the log without a coordinator, and pruning without a lock |
| [seeded-backup-tests](seeded-backup-tests.md) | which fixes to backups the seeded tests guard |
| [backup](backup.md) | one position on many stores, and a restore that bypasses the log |

| running it, and changing it | |
|---|---|
| [status](status.md) | whose word status takes when nobody leads |
| [seeing](seeing.md) | a true "can lose N more", a history that outlasts its sites, and cheap metrics |
| [graceful-stop](graceful-stop.md) | restarting every process without an error or an outage |
| [upgrades](upgrades.md) | one format number, and how its raise travels ahead of the data |
| [books](books.md) | exports, reconciliation and the audit: all balances at one instant without a snapshot |
| [format-7](format-7.md) | one way to add a field, and what became of the fixes that were written against format 6 |
| [gateway-packages](gateway-packages.md) | the split of the gateway, and what it cost |
| [store-packages](store-packages.md) | one interface for a kind of data, the split of the store, and the bug that an empty dataset brought |
| [retiring-release-1-0-0](retiring-release-1-0-0.md) | the code that served a running 1.0.0 is gone, and which signs 1.1.0 still needs |
| [layout](layout.md) | changing the cluster while it runs: one record, goals and steps, and what a move costs |
| [moving-partitions](moving-partitions.md) | gaining and dropping a partition while serving: the log wins |
| [several-gateways](several-gateways.md) | gateways that come and go, and what a Sentinel should name when every gateway is a master |
| [rebuild](rebuild.md) | filling an empty site from all its peers, before and after |
| [catching-up-by-difference](catching-up-by-difference.md) | sending a site that returns only what has changed, and proving the result |
| [regrowth](regrowth.md) | which of several returning sites is supplied first, and how fast |
| [scrub-at-size](scrub-at-size.md) | the scrub is not the tail at the peak; using more cores, and not reading sealed files again |
| [whole-voter](whole-voter.md) | a write that was lost with every disk intact: keeping the log for a dead store, and the hot spare |

| speed, in the order of the work | |
|---|---|
| [baseline](baseline.md) | the first whole system, measured before any tuning |
| [results](results.md) | every run behind the table of results, with its commits and how busy the host was |
| [request-path](request-path.md) | making messages and the executor cheap enough for the peak |
| [tail-waits](tail-waits.md) | where a slow write's time goes: the scheduler, catching up and the executor |
| [earlier-measurements](earlier-measurements.md) | the full tables and older runs that the manual used to hold |
| [earlier-comparisons](earlier-comparisons.md) | old against new, in earlier rounds |
| [speed-with-postings](speed-with-postings.md) | postings, resident accounts and parking together against release 1.1.0: at first a fifth fewer writes and a longer tail, and what came of each guess at the cause |
| [what-the-fixes-cost](what-the-fixes-cost.md) | release 1.2.0 against its fixes, at the peak |
| [prefill](prefill.md) | giving a cluster a large past that can be checked, without loading it through a gateway |
| [warm-up](warm-up.md) | 650 million accounts at one site, and why a log loaded them so slowly |
| [three-terabytes](three-terabytes.md) | five sites to one and back with 3 TB on disk, and how long each copy takes |
| [earlier-capacity-runs](earlier-capacity-runs.md) | the runs on separate machines and beyond memory that the page on capacity used to hold |
| [store-write-path](store-write-path.md) | a hash table instead of Pebble's memtable, a collector that never rested, and a redo log only for the last two sites |
| [compaction-debt](compaction-debt.md) | payments beside a bulk load: slowing its writers long before Pebble stops |
| [ended-holds](ended-holds.md) | 20 million open holds at a store: the expiry index, mass expiry and a restart |
| [catching-up](catching-up.md) | what a returning site costs the others, and why |
| [separate-machines](separate-machines.md) | one verdict from several machines, real power loss, and a store far beyond its memory |
| [peak-on-separate-machines](peak-on-separate-machines.md) | the peak, the burst, lost sites and a total outage, from ordinary clients over TLS |
| [stalls](stalls.md) | a control beside the load: which stalls were ours, a cold leader, and a share for reads |
| [parking](parking.md) | a command that lacks a record waits alone: exactly-once in parts, and what it gains |
| [slow-stores](slow-stores.md) | one slow store is nobody's problem: hedged fetches, and what many stores cost |
| [gateway-cores](gateway-cores.md) | a gateway on all its cores: why the mutex was not slow but its queue was, and what shards cost the leader |
| [rounds](rounds.md) | an event loop against a goroutine for each connection: little CPU saved, but the collector no longer stalls the clients |
| [gateway-cpu](gateway-cpu.md) | merging pipelined reads, what else was tried at the gateway, and a cheaper load generator |
| [every-command](every-command.md) | large commands that waited for an unused budget, the gaps to Valkey, and faster readers of the feed |
| [cpu](cpu.md) | compactions that nobody asked for, a second core for the executor, and each trick measured alone |
| [wake-ups](wake-ups.md) | what messages and timers cost in threads woken, gaps that follow the round trip, and why one thread a process lost |
| [where-the-cores-go](where-the-cores-go.md) | a profile of all five sites at the peak, a longer gap at busy gateways, and ten options that gained less |
| [short-timers](short-timers.md) | a promise of 200 ms that grows with the delays, and what it costs in false alarms |
| [floods-and-copies](floods-and-copies.md) | why the demand is what was served, so that no flood costs a copy; and a leader that shrank onto its thin links |
| [measuring-links](measuring-links.md) | finding what a link carries without loading it, and admitting no more than that |

| how it is tested | |
|---|---|
| [whole-system](whole-system.md) | the real servers under virtual time: the seams, the judge, and what the schedules found |
| [formal-model](formal-model.md) | three Spin models, and the flaw that they found |
| [model-without-clocks](model-without-clocks.md) | modelling tickets and confirmed reads: a hole in the first rules, and cheaper reads that are not safe |
| [mutations](mutations.md) | taking each rule out of the core, to see the checks fail |
| [changed-fault-tests](changed-fault-tests.md) | which fault tests changed and why, and where the new ones are weaker |
| [package-splits](package-splits.md) | where `voting` and `cmd/holdout` were split, and which large packages remain |
| [newcomer-check](newcomer-check.md) | whether a model that had not seen the code could tell where five changes go, and what misled it |
| [link-simulator](link-simulator.md) | the demo's delays, cuts and clocks |
| [disk-faults](disk-faults.md) | failing the disk of a running process without root |
| [load-generator](load-generator.md) | offering the peak, and checking every answer |
| [checker](checker.md) | judging a cluster from outside without keeping its history |
| [continuous-integration](continuous-integration.md) | a test that hung because a thread ended, and which tests may share the cores |
| [restored-fault-tests](restored-fault-tests.md) | exact counts and waits that only a measured stall excuses, a seed for each commit, and eight lost stories |
| [stalls-in-cluster-tests](stalls-in-cluster-tests.md) | what a paused server did to the tests of whole clusters, and how far a sweep repeats |
| [virtual-time](virtual-time.md) | the tests of the store and the log in virtual time, and which of them it would have weakened |

| what the tests and readers found | |
|---|---|
| [simulator-findings](simulator-findings.md) | what stories and 100,000 random seeds found, and the pauses that they measured |
| [drill-runs](drill-runs.md) | the figures of earlier runs of the drills |
| [drill-findings](drill-findings.md) | what the drills and fuzzers found |
| [review-findings](review-findings.md) | what a second reading of the code found |
| [attacks-on-1.0](attacks-on-1.0.md) | random Lua against Redis, and attacks on the poller, the hedges and the active format |
| [operator-walk](operator-walk.md) | running it from the documents alone, and what was in the way |
| [the-manual](the-manual.md) | sorting the documents by their reader, and the tests that keep them true |
| [independent-check](independent-check.md) | a checker written from the documents alone, and its findings |
| [one-independent-check](one-independent-check.md) | removing the second checker, and what covers each of its 75 stories now |
| [promise-check](promise-check.md) | the recorded check of the list of promises: each run's table, with its commit |

## Bugs

One entry for each bug that was found after release 1.0.0: how it showed, its cause, its fix and its test. [The README](../docs/known-issues.md) lists those that are open.

| old disks | |
|---|---|
| [old-disk-second-leader](bug-old-disk-second-leader.md) | a site that had been a quorum by itself believed its own disk |
| [two-histories-no-remedy](bug-two-histories-no-remedy.md) | where two histories met, status did not name the side to stop |
| [formatted-replacements-found-a-second-cluster](bug-formatted-replacements-found-a-second-cluster.md) | beside replacements that were formatted by mistake, status advised emptying the only copy of the ledger |
| [two-old-disks](bug-two-old-disks.md) | witnesses and gateways knew of lost writes, and were not asked |
| [recover-picks-the-short-history](bug-recover-picks-the-short-history.md) | after old disks had led, a forced recovery went on from them, and showed no loss |
| [audit-passes-a-wrong-refund](bug-audit-passes-a-wrong-refund.md) | an audit took refunds, payees, floors and states on trust; what it still cannot check |
| [left-out-hold-blocks-a-freeze](bug-left-out-hold-blocks-a-freeze.md) | the runbook had no way to give up a waiting HOLD, and an early CAPTURE cost a HOLD its turn |
| [old-disk-behind-a-cut-stops-writes](bug-old-disk-behind-a-cut-stops-writes.md) | seed 9528214 stopped writes for 15 s, and why that refusal is right |
| [six-rules](six-rules.md) | where each rule against lost data is written, and what became of every weaker copy |
| [verdicts](verdicts.md) | what became of each weakened promise, neglected bug and lead of release 1.2.0 |
| [status-prints-an-empty-name](bug-status-prints-an-empty-name.md) | status said that a gateway waits for a site with no name |
| [restored-with-its-memory](bug-restored-with-its-memory.md) | a leader that resumed from a snapshot of a running machine went on leading; what can be caught, and why the rest is a limit |
| [third-voter-has-no-remedy](bug-third-voter-has-no-remedy.md) | status named no way out when every voter lacked committed entries |
| [two-histories-share-a-term](bug-two-histories-share-a-term.md) | by a small chance, old disks led a term again, and the evidence could not tell |
| [old-disks-before-the-raise](bug-old-disks-before-the-raise.md) | in format 5, witnesses and gateways could not stop several old disks; open for a marker from release 1.0.0 that may have broken a tie |
| [false-resignation](bug-false-resignation.md) | the resignation of a false history's leader voided every promise in the true one |
| [fork-is-forgotten](bug-fork-is-forgotten.md) | after hundreds of power cuts, a short history no longer knew where it left the true one |
| [away-for-thousands-of-elections](bug-away-for-thousands-of-elections.md) | a host that had missed thousands of elections could not rejoin by itself |
| [spliced-history](bug-spliced-history.md) | an old log led stores that were ahead of it, and money vanished |

| the last copy | |
|---|---|
| [old-segment-kills-last-site](bug-old-segment-kills-last-site.md) | one bit in an old segment discarded the only log |
| [store-wipes-itself](bug-store-wipes-itself.md) | a store deleted the last copy for want of an empty file |
| [last-copy-stranded](bug-last-copy-stranded.md) | nobody would hand over the last copy |
| [mirror-left-behind](bug-mirror-left-behind.md) | the log gave up a second copy for no need |
| [failed-append](bug-failed-append.md) | a failed write ruined an intact store |
| [damaged-index-stops-last-site](bug-damaged-index-stops-last-site.md) | damage to what can be made again stopped the last site |
| [full-stores](bug-full-stores.md) | every store stopped at once when the disks were full |
| [full-log-disk](bug-full-log-disk.md) | a log stopped, and reads with it, if another program filled its disk |
| [filters-outgrow-their-shards](bug-filters-outgrow-their-shards.md) | a store on many cores loaded a whole Bloom filter for each read |
| [empty-batches-allocate](bug-empty-batches-allocate.md) | a pooled batch kept the size of a write-back, and allocated it again for nothing |
| [torn-block](bug-torn-block.md) | one torn 4 KiB block took seven synced entries from the log |
| [unreadable-log-sector](bug-unreadable-log-sector.md) | a bad sector stopped a log or a witness at every start |
| [losing-copy-returns-after-rebuild-after](bug-losing-copy-returns-after-rebuild-after.md) | a store that had lost a dispute was given its partitions back, and served wrong balances |
| [another-sites-ruling-bars-the-previous-database](bug-another-sites-ruling-bars-the-previous-database.md) | a recovery refused a sound database because another site had a wrong copy |
| [previous-database-is-forgotten](bug-previous-database-is-forgotten.md) | a previous database was kept for ever, or was not offered to a rebuild that needed it |
| [recover-drops-the-trusted-copy](bug-recover-drops-the-trusted-copy.md) | a recovery chose between a site's two copies without a look at their dispute |
| [another-voters-file](bug-another-voters-file.md) | another log's segment, or another witness's state, was believed |
| [old-bad-block-stops-a-catch-up](bug-old-bad-block-stops-a-catch-up.md) | a bad block in the last site's old ids stopped the cluster when a site returned that had them |
| [two-damaged-copies](bug-two-damaged-copies.md) | two damaged copies did not mend each other, and an outdated one was deleted for a damaged one. **Open** where they cannot show that nothing is lost |
| [wrong-file-put-back](bug-wrong-file-put-back.md) | another store's table or file of ids was believed |
| [unreadable-store-file](bug-unreadable-store-file.md) | a bad sector kept a store from starting, and any unexplained error was taken for damage |
| [last-site-files](bug-last-site-files.md) | the sweep of a last site's files, and the two dead ends that it found |
| [slowed-move-never-resumes](bug-slowed-move-never-resumes.md) | a move that was slowed never resumed |

| backups | |
|---|---|
| [prune-believes-a-page-that-is-no-listing](bug-prune-believes-a-page-that-is-no-listing.md) | one page from a proxy made prune delete the data of every snapshot |
| [restore-believes-a-page-that-is-no-listing](bug-restore-believes-a-page-that-is-no-listing.md) | one page from a proxy made a restore leave out the archived log |
| [snapshot-builds-on-a-lost-history](bug-snapshot-builds-on-a-lost-history.md) | after old disks, a snapshot built on writes that were given up, and retries paid twice |
| [scheduled-backup-undoes-a-full-one](bug-scheduled-backup-undoes-a-full-one.md) | a backup beside `--full` carried the damaged object forward |
| [prune-deletes-a-new-leaderless-snapshot](bug-prune-deletes-a-new-leaderless-snapshot.md) | prune deleted a leaderless snapshot of seconds ago |
| [prune-deletes-the-last-sound-snapshot](bug-prune-deletes-the-last-sound-snapshot.md) | prune deleted a sound snapshot for one with a flipped bit |
| [prune-believes-its-own-clock](bug-prune-believes-its-own-clock.md) | with its clock ahead, prune deleted snapshots of seconds ago |
| [old-key-is-needed-after-its-snapshots-are-pruned](bug-old-key-is-needed-after-its-snapshots-are-pruned.md) | after a change of key, the log after a new snapshot was still for the old key |
| [unmounted-share-becomes-a-second-repository](bug-unmounted-share-becomes-a-second-repository.md) | a log without its share made a second repository on its own disk |
| [archive-never-catches-up-on-a-slow-link](bug-archive-never-catches-up-on-a-slow-link.md) | after an outage, a slow link never carried a whole segment in time |
| [scheduled-backup-kills-a-full-one](bug-scheduled-backup-kills-a-full-one.md) | a running `--full` was taken for dead |
| [stalled-listing-hangs-the-backup](bug-stalled-listing-hangs-the-backup.md) | half a listing hung `holdout backup` for good |
| [full-repository-cannot-be-pruned](bug-full-repository-cannot-be-pruned.md) | prune waited for a backup that had no room |
| [backup-before-the-upgrade-is-no-way-back](bug-backup-before-the-upgrade-is-no-way-back.md) | release 1.1.0 could not read the backup that was taken before its upgrade |
| [assumptions-about-s3-and-age](bug-assumptions-about-s3-and-age.md) | nine things that the code assumed wrongly of minio-go, S3 and age |

| the operator's commands | |
|---|---|
| [hold-outlives-a-recovery](bug-hold-outlives-a-recovery.md) | after a recovery some holds never expired |
| [fenced-voters-revive](bug-fenced-voters-revive.md) | an old disk made fenced voters a quorum again |
| [first-layouts-differ](bug-first-layouts-differ.md) | machines with different first cluster files counted different quorums |
| [founder-copy](bug-founder-copy.md) | a copy of the founder's disk could found an era twice |
| [recovery-with-stores-ahead](bug-recovery-with-stores-ahead.md) | intact stores were given up with their log, or out of reach |
| [torn-recovery](bug-torn-recovery.md) | a recovery from stores that crashed apart left transfers half applied |
| [torn-redo-tail](bug-torn-redo-tail.md) | one torn write to a redo log made a recovery give up the whole segment |
| [one-store-has-no-redo-log](bug-one-store-has-no-redo-log.md) | a site with one store lost up to 30 s with its last log, where others lost 2 to 3 |
| [stalled-store-without-redo-log](bug-stalled-store-without-redo-log.md) | with redo logs paused, a stalled or restarted store made a recovery give up far more than was promised |
| [stale-past](bug-stale-past.md) | after a roll-back, a recovery went back to the day of the roll-back |
| [recovered-file-is-refused](bug-recovered-file-is-refused.md) | a cluster file from after a forced recovery was refused by the other release |
| [stores-taken-on-trust](bug-stores-taken-on-trust.md) | stores of different terms that could not go back were taken for one history |
| [interrupted-recovery-cannot-be-finished](bug-interrupted-recovery-cannot-be-finished.md) | a leader that took no write kept an interrupted recovery from being finished |
| [leader-that-missed-the-fence-stops-recover](bug-leader-that-missed-the-fence-stops-recover.md) | a leader that had not restarted still kept an interrupted recovery from being finished |
| [wrong-advice-for-a-last-store](bug-wrong-advice-for-a-last-store.md) | `recover` advised a backup beside a log that had every entry |
| [far-status-misjudges-added-hosts](bug-far-status-misjudges-added-hosts.md) | a distant status with an old file denied a working leader, and hid a lost voter |
| [status-hides-an-unfinished-recovery](bug-status-hides-an-unfinished-recovery.md) | while the old voters took writes, status blamed the network for suspended hosts |
| [status-calls-fenced-links-cut](bug-status-calls-fenced-links-cut.md) | status blamed the network for the silence of fenced hosts |
| [site-image](bug-site-image.md) | a store on an image from before a repair waited for a peer, though its log had every entry |
| [kept-previous-database-holds-up-a-repair](bug-kept-previous-database-holds-up-a-repair.md) | a previous database of unknown history kept its store suspect for ever |
| [no-common-position](bug-no-common-position.md) | intact stores that shared no position could not be recovered from. **Open** where a store has no room for a checkpoint, or never had one |
| [backup-counts-ids-twice](bug-backup-counts-ids-twice.md) | a backup after a move counted settled ids twice |
| [disputed-partition-is-served](bug-disputed-partition-is-served.md) | a partition whose copies disagreed went on serving, and an election forgot it |
| [scrub-restarts-with-each-leader](bug-scrub-restarts-with-each-leader.md) | no scrub of 3 TB finished, since each leader began again |
| [quick-refund-writes-into-a-dispute](bug-quick-refund-writes-into-a-dispute.md) | a refund in the same batch as its payment changed a disputed partition |
| [old-disk-leader-passes-the-lag-bound](bug-old-disk-leader-passes-the-lag-bound.md) | a site timed entries from when it learnt of them, and as leader let a voter fall too far behind |
| [absent-twin-of-a-losing-copy-pays](bug-absent-twin-of-a-losing-copy-pays.md) | a copy of an outvoted copy was away at the decision, and later paid a wrong balance |
| [absent-twin-returns-after-rebuild-after](bug-absent-twin-returns-after-rebuild-after.md) | a decision overlooked an absent store whose partitions had been moved, and it later paid a wrong balance |
| [repaired-store-cannot-replay-its-log](bug-repaired-store-cannot-replay-its-log.md) | a store that replayed its whole log was taken for an old disk image, and stranded |
| [sealed-chunk-overwrites-the-log](bug-sealed-chunk-overwrites-the-log.md) | during a copy, an old record from a peer could replace a newer write |
| [second-copy-bars-the-right-party](bug-second-copy-bars-the-right-party.md) | a party waited for ever for a disputed partition that it never had |
| [leads-about-stores](bug-leads-about-stores.md) | six suspicions about catch-ups, disputes and hung disks, of which two were bugs |
| [outage-bars-the-right-copy](bug-outage-bars-the-right-copy.md) | a party to a dispute that its log had left behind could neither vote nor be trusted |
| [disputed-holds-stop-all-expiry](bug-disputed-holds-stop-all-expiry.md) | overdue holds of a disputed account stopped the expiry of all others |
| [lookup-in-a-dispute-fails-other-reads](bug-lookup-in-a-dispute-fails-other-reads.md) | a LOOKUP that led into a disputed partition failed other clients' reads |
| [evidence-mixes-the-parties](bug-evidence-mixes-the-parties.md) | a backup of evidence mixed two parties of one site |
| [fewer-copies-discard-the-right-party](bug-fewer-copies-discard-the-right-party.md) | a change of layout dropped the right party to a dispute |
| [trust-pays-from-the-losing-copy](bug-trust-pays-from-the-losing-copy.md) | after `scrub --trust`, a hold's accounts came along from the losing copy, and money was made |
| [scrub-outvotes-the-right-copy](bug-scrub-outvotes-the-right-copy.md) | a copy of a wrong copy outvoted the right one |
| [false-fence](bug-false-fence.md) | `recover` called the old voters fenced, and both sides paid |
| [needless-gap-in-the-archive](bug-needless-gap-in-the-archive.md) | after an outage of the object store, a rebuilt log skipped entries that the other sites still had |
| [cursor-restores-a-later-moment](bug-cursor-restores-a-later-moment.md) | a cursor in a gap restored the next snapshot; and smaller faults in key files and the runbook |
| [restore-believes-that-stamps-rise](bug-restore-believes-that-stamps-rise.md) | a restore to a time gave another moment if the clocks had once been wrong |
| [restore-mixes-backups](bug-restore-mixes-backups.md) | a cluster served a mixture of two backups |
| [restore-expires-captured-holds](bug-restore-expires-captured-holds.md) | a CAPTURE that a restore or a recovery gave up could not be sent again |
| [leaderless-backup](bug-leaderless-backup.md) | a stale or empty backup was called complete |
| [recover-denies-loss](bug-recover-denies-loss.md) | `recover` denied a loss that witnesses knew of |
| [recover-beside-a-leader](bug-recover-beside-a-leader.md) | `recover` went ahead in a healthy cluster |
| [recover-fails-with-many-holds](bug-recover-fails-with-many-holds.md) | with a million open holds, neither `recover` nor a leaderless backup worked |
| [backup-shuns-the-last-site](bug-backup-shuns-the-last-site.md) | beside two stale sites a backup failed or was stale, and a URL was taken for a folder |
| [recovery-without-a-fence](bug-recovery-without-a-fence.md) | `recover` only warned of voters that it could not fence, and both sides paid |
| [recover-names-wrong-time](bug-recover-names-wrong-time.md) | after clocks had been corrected, `recover` named a time that was later than the writes that it gave up |
| [recover-overlooks-survivors](bug-recover-overlooks-survivors.md) | one silent log, a hung disk or an old cluster file made `recover` pass over intact stores |
| [recover-ignores-previous](bug-recover-ignores-previous.md) | `recover` passed over the old databases of stores that were being rebuilt |
| [emptied-gateways-take-doomed-writes](bug-emptied-gateways-take-doomed-writes.md) | after an interrupted recovery, a gateway on an empty folder acknowledged writes that were then given up |
| [reset-admin-voids-the-recovery-order](bug-reset-admin-voids-the-recovery-order.md) | after `user reset admin`, old voters ignored a recovery's order, and both sides paid |
| [recover-overlooks-added-voters](bug-recover-overlooks-added-voters.md) | with an old cluster file, `recover` went ahead beside a quorum of added sites, and both sides paid |
| [recover-passes-over-a-site-with-old-users](bug-recover-passes-over-a-site-with-old-users.md) | `recover` took a site that denied the login for a dead one, and gave up its writes |
| [recover-advises-the-larger-loss](bug-recover-advises-the-larger-loss.md) | `recover` advised a site "to keep" 20 payments, and that site gave up 320 |
| [safe-to-stop-stops-writes](bug-safe-to-stop-stops-writes.md) | `safe-to-stop` said yes, and writes stopped |
| [readdress-last-log](bug-readdress-last-log.md) | moving the last log left no file to start it with |

| time | |
|---|---|
| [one-racing-clock](bug-one-racing-clock.md) | one clock that raced or was stepped ended holds early |
| [stale-answers-bear-out-a-slow-clock](bug-stale-answers-bear-out-a-slow-clock.md) | a leader whose clock slowed while nobody answered set deadlines a second early; why holds get a margin, and commands do not wait for the time |
| [wrong-clocks-left-alone](bug-wrong-clocks-left-alone.md) | a few wrong clocks ended holds early once the rest were out of touch; holds now have a clock of their own |
| [old-ties-ignored](bug-old-ties-ignored.md) | clocks that were set during an election could end every hold |
| [recovery-forgets-the-stopwatches](bug-recovery-forgets-the-stopwatches.md) | clocks that were set ahead ended every hold at a recovery, and one that stood still barred it |
| [racing-leader-drops-voters](bug-racing-leader-drops-voters.md) | a leader whose clock raced voted healthy sites out |
| [stopped-clock-expires-nothing](bug-stopped-clock-expires-nothing.md) | a leader whose clock stood still released no hold, and kept the lead |
| [time-stays-ahead](bug-time-stays-ahead.md) | setting most wall clocks moved every deadline, for good |
| [flood-delays-holds](bug-flood-delays-holds.md) | full links stopped the release of holds |
| [pttl-reads-high](bug-pttl-reads-high.md) | PTTL was too high by a whole outage |
| [nofunds-for-free-money](bug-nofunds-for-free-money.md) | after an outage, a payment was refused for good for money whose hold had expired |

| replies | |
|---|---|
| [info-shifts-replies](bug-info-shifts-replies.md) | every reply was one behind after an INFO on a full gateway |
| [long-line-eats-command](bug-long-line-eats-command.md) | the value of a SET ran as a command |
| [stop-drops-replies](bug-stop-drops-replies.md) | an orderly close hid commands that had run |
| [closed-client-misjudged](bug-closed-client-misjudged.md) | a payment ran after its client had given up |
| [answered-past-deadline](bug-answered-past-deadline.md) | a payment was answered, and made, after its deadline |
| [unread-replies-pin-memory](bug-unread-replies-pin-memory.md) | 51 MiB of unread replies kept 390 MiB |
| [overload-never-ends](bug-overload-never-ends.md) | retries on shared connections kept every payment late; how a storm is told from a bulk load |
| [storm-not-recognised](bug-storm-not-recognised.md) | the table of recent payments forgot first attempts before their retries were read |
| [returning-sites-overload](bug-returning-sites-overload.md) | sites that returned at the peak were read, and led, with empty caches |
| [readdress-stops-the-right-copy](bug-readdress-stops-the-right-copy.md) | a party to a dispute could be moved onto an empty folder |
| [two-readdresses-stop-writes](bug-two-readdresses-stop-writes.md) | the leader counted on a process that it had just moved |
| [damaged-long-value-stalls-the-start](bug-damaged-long-value-stalls-the-start.md) | Pebble searched a damaged block for a flipped bit, for a minute |
| [return-at-the-peak](bug-return-at-the-peak.md) | a copy that grew while it waited, a source whose reads had no time left, and what a catch-up costs |
| [sources-choose-different-sites](bug-sources-choose-different-sites.md) | two stores that each apply one rule, and come to different answers |
| [scrub-names-a-store-without-a-copy](bug-scrub-names-a-store-without-a-copy.md) | a store that was only away was reported as repaired |
| [backlog-looks-like-a-short-timeout](bug-backlog-looks-like-a-short-timeout.md) | a timeout of a second was read as a fifth of that, and one gateway refused its clients for minutes |
| [windows-starve-a-gateway](bug-windows-starve-a-gateway.md) | windows that shared a leader swung, took a queue for the floor, and gave their share away |
| [waiting-replies-eat-memory](bug-waiting-replies-eat-memory.md) | replies behind an unanswered command passed the limit on memory |
| [connections-eat-memory](bug-connections-eat-memory.md) | what each connection kept, and garbage, took a gateway to 4.6 GiB |
| [late-attempt-pays-twice](bug-late-attempt-pays-twice.md) | a frozen gateway paid again after the id was forgotten |
| [watch-ignores-account](bug-watch-ignores-account.md) | EXEC ran although a watched account had changed |
| [empty-id](bug-empty-id.md) | payments without an id passed for repeats of the first |
| [longer-retention-pays-twice](bug-longer-retention-pays-twice.md) | a raise of `id_retention` did not cover the ids that had settled, and a restore reset it |
| [omitted-retention-is-one-day](bug-omitted-retention-is-one-day.md) | a new cluster whose file omitted `id_retention` forgot ids after a day |
| [withdrawn-batch-runs-twice](bug-withdrawn-batch-runs-twice.md) | after two leaders had died, a pipelined write could run twice |
| [old-gateway-refuses-after-handover](bug-old-gateway-refuses-after-handover.md) | in a rolling upgrade, a payment through a gateway of 1.1.0 can be refused just after a handover |
| [late-answer-behind-info](bug-late-answer-behind-info.md) | an overloaded gateway answered the commands behind an INFO after their deadline |
| [empty-gateway-refuses](bug-empty-gateway-refuses.md) | a gateway that starts on an empty folder in an outage refuses what waits for its end |
| [go-example-misreads-amounts](bug-go-example-misreads-amounts.md) | the Go example paid 64 for 0100 |

| commands and scripts | |
|---|---|
| [getex-kills-leaders](bug-getex-kills-leaders.md) | a MULTI of GETEX copied gigabytes, at each leader in turn |
| [multi-of-constants-kills-gateway](bug-multi-of-constants-kills-gateway.md) | local replies in a MULTI were counted at a tenth of their memory |
| [script-cache-eats-memory](bug-script-cache-eats-memory.md) | the compiler's spare room was cached, and the table `arg` was free |
| [unsafe-examples](bug-unsafe-examples.md) | a script that was not safe to retry, a cluster file with an old format, and clients that retried ERR |
| [expired-hold-comes-back](bug-expired-hold-comes-back.md) | a script's failure undid the expiry that it had reported |
| [scan-misses-renewed-key](bug-scan-misses-renewed-key.md) | with large-read-sees-expired-key: reads that cannot go through the log guessed at expiry |
| [dbsize-after-deletes](bug-dbsize-after-deletes.md) | tombstones filled the sample |
| [scripts-with-many-arguments-stall](bug-scripts-with-many-arguments-stall.md) | an empty argument cost one byte |
| [lua-silent-differences](bug-lua-silent-differences.md) | with argv-cut-short: long numbers, C's formats and strings, ties in a sort, and a short ARGV |
| [last-bit-of-a-power](bug-last-bit-of-a-power.md) | a script's powers and logarithms could be the neighbour of Redis's |
| [captures-are-undercharged](bug-captures-are-undercharged.md) | captures between long names allocated more than they were charged |
| [neighbour-latency](bug-neighbour-latency.md) | one client's huge writes delay the others; partly open |

| security | |
|---|---|
| [readable-by-every-user](bug-readable-by-every-user.md) | any local user could read a store's files and `hash_secret`, and status showed a client's key |
| [bug-stranger-flood](bug-stranger-flood.md) | one host with no login took a gateway's memory, and kept others out |
| [bug-gateway-key-bricks](bug-gateway-key-bricks.md) | an entry too large for any frame |
| [bug-admin-proof-outlives-cure](bug-admin-proof-outlives-cure.md) | an overheard login that a new authority did not void |
| [bug-gateway-key-forges-acks](bug-gateway-key-forges-acks.md) | streams had no owners |
| [bug-witness-key-exhausts-logs](bug-witness-key-exhausts-logs.md) | bounds on connections and bytes, by role |
| [bug-witness-key-stops-writes](bug-witness-key-stops-writes.md) | a witness that outbids every leader |
| [bug-retired-key-returns](bug-retired-key-returns.md) | a forged layout at a process that was away; partly open |
| [bug-witness-key-moves-the-lead](bug-witness-key-moves-the-lead.md) | a witness that makes every leader look badly placed |
| [bug-witness-key-forks](bug-witness-key-forks.md) | why three witnesses cannot outvote a liar; open |
| [bug-stolen-key-keeps-restarts-out](bug-stolen-key-keeps-restarts-out.md) | what the defences against old disks give a thief; open |
| [false-era-bars-abandoning](bug-false-era-bars-abandoning.md) | a recovery that was numbered after a false era could not be abandoned |
| [dependencies](dependencies.md) | what was checked for known flaws, and what could not be |

| availability | |
|---|---|
| [bug-busy-cores-look-like-bad-links](bug-busy-cores-look-like-bad-links.md) | why status blamed the links on saturated cores, and why it was right |
| [bug-can-lose-too-high](bug-can-lose-too-high.md) | "can lose" counted on a link that lost packets, or carried only some requests |
| [bug-long-lag-bound-loses-a-write](bug-long-lag-bound-loses-a-write.md) | settings that the cluster file accepted, and that broke promises 1 and 5 |
| [bug-two-waits-for-the-lag-bound](bug-two-waits-for-the-lag-bound.md) | three ways to pause writes for over 10 s after one loss |
| [bug-holes-keep-a-cut-voter](bug-holes-keep-a-cut-voter.md) | a cut between followers was not worked around while every site had a store down |
| [bug-flood-costs-copies](bug-flood-costs-copies.md) | one client's flood took five voters to one |
| [bug-huge-write-on-a-thin-link](bug-huge-write-on-a-thin-link.md) | all writes waited while a huge one crossed a voter's thin link; a leader can now abandon it; open where the leader dies |
| [bug-split-votes-in-a-row](bug-split-votes-in-a-row.md) | two rivals at the ends of a slow link split the vote for 10 s |
| [bug-thin-sites-take-turns](bug-thin-sites-take-turns.md) | two sites on thin links passed the lead back and forth, and dropped the sound one |
| [bug-stall-behind-a-huge-write](bug-stall-behind-a-huge-write.md) | a leader's disk stalled while a huge write crossed slow links, and writes paused for up to 27 s |
| [bug-reads-hang-behind-a-cut](bug-reads-hang-behind-a-cut.md) | reads failed behind a cut link, while writes worked |
| [writer-waits-for-the-manifest](bug-writer-waits-for-the-manifest.md) | a store's writer stood still while Pebble synced its MANIFEST |
| [bug-stale-store-hides-an-outage](bug-stale-store-hides-an-outage.md) | a store that could never catch up passed for a copy, and hid the remedy |
| [demo-restarts-too-soon](bug-demo-restarts-too-soon.md) | a demo that was started just after a kill came up without some processes |
| [bulk-load-meets-its-deadline](bug-bulk-load-meets-its-deadline.md) | a gateway read more of a bulk load than a slow link carries in 10 s |
| [tracked-feed-reads-stay-cached](bug-tracked-feed-reads-stay-cached.md) | a client cached the feed and statements for good |
| [tracked-balances-stay-cached](bug-tracked-balances-stay-cached.md) | accounts and ids got no invalidation |
| [tracking-begun-in-multi-misses-its-reads](bug-tracking-begun-in-multi-misses-its-reads.md) | reads behind CLIENT TRACKING in one MULTI got no invalidation |
| [go-redis-cache-reads-stale](bug-go-redis-cache-reads-stale.md) | go-redis used a value before it read the invalidation, and three other libraries share reads |
| [go-redis-batched-cache-reads-stale](bug-go-redis-batched-cache-reads-stale.md) | go-redis's cache gave stale values if it batched its invalidations |
| [unnamed-cache-reads-stale](bug-unnamed-cache-reads-stale.md) | a cache gave stale values if its library hid its name; open |
| [multi-runs-despite-a-bad-subcommand](bug-multi-runs-despite-a-bad-subcommand.md) | transactions that Redis discards made their payment |
| [statements-beside-payments-miss-deadlines](bug-statements-beside-payments-miss-deadlines.md) | each switch between a page and a write cost a round trip; bookmarks |
| [one-pipeline-is-refused-by-an-idle-cluster](bug-one-pipeline-is-refused-by-an-idle-cluster.md) | pages and scans in a pipeline of payments ran into the deadline |
| [statements-refused-without-a-quorum](bug-statements-refused-without-a-quorum.md) | pages could not be confirmed through the log |
| [steady-lookups-starve-their-connection](bug-steady-lookups-starve-their-connection.md) | each LOOKUP's second fetch restarted the earlier ones |
| [one-long-value-starves-payments](bug-one-long-value-starves-payments.md) | one long value set the price of every read on its connection |
| [reads-of-40-kb-starve-payments](bug-reads-of-40-kb-starve-payments.md) | heavy reads and payments on one connection each waited a round trip for the other |
| [steady-watches-outlive-their-deadline](bug-steady-watches-outlive-their-deadline.md) | a backlog behind WATCHes or INFOs grew unseen, and commands were answered long after their deadline |
| [lookups-in-a-multi-never-finish](bug-lookups-in-a-multi-never-finish.md) | a large read was kept out of the log, and fetched the same keys until its deadline |
| [scripts-fetch-payrolls-unpaid](bug-scripts-fetch-payrolls-unpaid.md) | a script fetched the block of each payroll that it declared, without paying |
| [paused-redo-log-loses-more](bug-paused-redo-log-loses-more.md) | a paused redo log made a recovery lose 30 s instead of 3; the pause is gone, and what that costs |
| [freeze-waits-behind-a-finished-payment](bug-freeze-waits-behind-a-finished-payment.md) | during the pause, a freeze waited behind a payment that had since been made |
| [no-snapshot-follows-a-gap](bug-no-snapshot-follows-a-gap.md) | nothing took a snapshot after a gap in the archive |
| [lost-newest-segments-go-unnoticed](bug-lost-newest-segments-go-unnoticed.md) | the loss of the archive's newest segments went unnoticed |
| [resent-payment-is-overtaken](bug-resent-payment-is-overtaken.md) | a later command can overtake a payment that waits to be sent again; open for a payment that waits for another client |
| [site-votes-before-its-old-ids-are-compared](bug-site-votes-before-its-old-ids-are-compared.md) | a returning site voted before its old ids were compared |
| [low-space-spoils-a-return](bug-low-space-spoils-a-return.md) | a disk that was low on space made a returning store fetch all its ids, or kept it out |
| [reconcile-passes-a-backward-batch](bug-reconcile-passes-a-backward-batch.md) | a reconciliation passed when every payment went backward |
| [reconcile-reads-half-an-amount](bug-reconcile-reads-half-an-amount.md) | a reconciliation could read 1,234.50 as 1 |
| [reader-returns-to-the-original-cluster](bug-reader-returns-to-the-original-cluster.md) | a reader that returned to the original cluster skipped postings |
| [payments-role-makes-money](bug-payments-role-makes-money.md) | the role payments could make money through an UNLIMITED account |
| [dashboard-search-sends-the-secret](bug-dashboard-search-sends-the-secret.md) | the dashboard's search passed the viewer's secret on to a gateway |
| [leads-about-access](bug-leads-about-access.md) | a writable `authority.crt`, an expired authority and a name in a log line; two leads that were no bugs |
| [removed-user-is-admitted](bug-removed-user-is-admitted.md) | a process that missed the file admitted a removed user; open where no log tells it |
| [dead-log-keeps-a-user-out](bug-dead-log-keeps-a-user-out.md) | a dead log's file of users outlived the return to an older one |
| [reprieve-outlives-its-command](bug-reprieve-outlives-its-command.md) | a hold stayed open for a command that no longer waited |
| [thin-follower-starves-a-gateway](bug-thin-follower-starves-a-gateway.md) | partly open: one burst into a thin link stopped a gateway's other writes |
| [heavy-load-times-out-on-a-thin-link](bug-heavy-load-times-out-on-a-thin-link.md) | open: on a thin link, much of a bulk load of large values can get UNKNOWN |
| [repeated-load-opens-the-volume](bug-repeated-load-opens-the-volume.md) | open: a repeated bulk load into a thin link can stop a gateway's other writes |
| [backlog-on-a-thin-link](bug-backlog-on-a-thin-link.md) | small writes stop if the leader dies just after a link thins; open |
| [paused-gateway-runs-a-removed-user](bug-paused-gateway-runs-a-removed-user.md) | a gateway that stalled ran a removed user's command |
| [examples-cannot-retry-through-a-cut-off-gateway](bug-examples-cannot-retry-through-a-cut-off-gateway.md) | in format 7, a gateway that reached only the leader told no id window |
| [one-batch-on-a-used-connection-is-refused](bug-one-batch-on-a-used-connection-is-refused.md) | an idle cluster refused a part of one batch on a pooled connection |
| [raise-blocks-every-freeze](bug-raise-blocks-every-freeze.md) | a failover just after the raise to format 8 can block every freeze and RELEASE |
| [waitlist-needs-every-store](bug-waitlist-needs-every-store.md) | after a failover during the pause, a last copy that follows the log but answers no fetch stops all payments; open |
| [readdress-stops-the-log-of-the-only-copy](bug-readdress-stops-the-log-of-the-only-copy.md) | readdressing stopped a drained site whose stores had the only current copy |
| [waitlist-delays-a-failover](bug-waitlist-delays-a-failover.md) | a new leader took 16 s to read the commands that wait |
| [reprieve-outlives-a-second-restore](bug-reprieve-outlives-a-second-restore.md) | a backup left out the commands that wait to be sent again |
| [plain-backup-holds-the-hash-secret](bug-plain-backup-holds-the-hash-secret.md) | a plain backup holds the hash secret; open |
| [pipelined-appends-miss-deadlines](bug-pipelined-appends-miss-deadlines.md) | an idle cluster fails a pipeline of APPENDs to one key |
| [script-with-a-table-counts-as-huge](bug-script-with-a-table-counts-as-huge.md) | a script that reads a table counts as a huge write |
| [scans-cost-a-round-trip](bug-scans-cost-a-round-trip.md) | scans and huge reads cost the next command a round trip; open |
| [scans-refused-without-a-quorum](bug-scans-refused-without-a-quorum.md) | a gateway that reaches only the leader refused SCAN, DBSIZE and ACCOUNTS |
| [valid-lua-is-refused](bug-valid-lua-is-refused.md) | a script with the name `goto`, or a comment that begins with `--[=`, does not compile |
| [retried-post-does-not-join](bug-retried-post-does-not-join.md) | a retried POST does not wait for its original |
| [open-holds-crowd-out-accounts](bug-open-holds-crowd-out-accounts.md) | open holds crowded accounts out of a log's memory |
| [xinfo-fails-at-a-gap](bug-xinfo-fails-at-a-gap.md) | XINFO STREAM failed while the feed ended in a gap |
| [pipeline-of-expires-is-refused](bug-pipeline-of-expires-is-refused.md) | each long value has the whole pipeline sent again |
| [flapping-link](bug-flapping-link.md) | "can lose" counted on a link that failed every few seconds |
| [bug-status-term-falls](bug-status-term-falls.md) | without a leader, status showed a candidate's term, which could fall; open where nobody who knows answers |
| [dead-site-called-slow](bug-dead-site-called-slow.md) | the history called a dead site too slow |
| [bug-healthy-with-dead-store](bug-healthy-with-dead-store.md) | status said HEALTHY while a store was dead |
| [bug-deferrals-stall-a-stream](bug-deferrals-stall-a-stream.md) | over 65,536 deferrals behind a parked batch stalled a stream for good |
| [local-read-shows-expired-key](bug-local-read-shows-expired-key.md) | while the log paused, a local read showed a key for seconds after its deadline |
| [local-statement-skips-postings](bug-local-statement-skips-postings.md) | a site that had not reached a cursor left a gap between two pages of a statement |
| [recovery-miscounts-expiries](bug-recovery-miscounts-expiries.md) | a forced recovery could lose or repeat the postings of holds that had just expired |
| [reconcile-misreads-amounts](bug-reconcile-misreads-amounts.md) | a reconciliation read `12€50` as 1,250.00, and an unquoted `1,234.50` as 1.00 |
| [reconcile-drops-the-rows-above-the-header](bug-reconcile-drops-the-rows-above-the-header.md) | payments above a file's header were taken for titles |
| [reconcile-passes-a-backward-payment](bug-reconcile-passes-a-backward-payment.md) | a payment that went the wrong way, or in another currency, matched |
| [one-hung-upload-leaves-a-gap](bug-one-hung-upload-leaves-a-gap.md) | one upload that hung left a gap in the archive |
| [filler-with-old-keys-spoils-the-new-snapshot](bug-filler-with-old-keys-spoils-the-new-snapshot.md) | a log with old keys filled a gap, and the new key could no longer restore |
| [returning-log-is-trimmed-before-it-fills](bug-returning-log-is-trimmed-before-it-fills.md) | a returning log was trimmed before it filled a gap |
| [one-refused-site-stops-all-snapshots](bug-one-refused-site-stops-all-snapshots.md) | one site that could not use the repository stopped all snapshots |
| [late-log-drops-the-gaps-entries](bug-late-log-drops-the-gaps-entries.md) | a log that returned late dropped the entries of a gap |
| [verify-misses-a-lost-manifest](bug-verify-misses-a-lost-manifest.md) | a lost manifest passed verification |
| [prune-without-a-receipt](bug-prune-without-a-receipt.md) | a prune destroyed a snapshot of format 7 whose manifest was missing |
| [reconcile-splits-yen-and-rupees](bug-reconcile-splits-yen-and-rupees.md) | a reconciliation read 1,234円 as 1 |
| [audit-fails-with-an-old-file](bug-audit-fails-with-an-old-file.md) | an audit failed with an old cluster file |
| [reconcile-splits-yen-before-an-empty-note](bug-reconcile-splits-yen-before-an-empty-note.md) | a reconciliation still read 1,234円 as 1 before an empty cell |
| [reconcile-skips-yen-above-the-header](bug-reconcile-skips-yen-above-the-header.md) | a reconciliation took a payment of 7円 above the header for a title |
| [reconcile-misses-a-unit-in-front](bug-reconcile-misses-a-unit-in-front.md) | a reconciliation took the end of Rs. 1,200 for the amount |
| [reconcile-refuses-a-quoted-note](bug-reconcile-refuses-a-quoted-note.md) | a reconciliation asked for quotes that were already there |
| [reconcile-passes-pesos-for-dollars](bug-reconcile-passes-pesos-for-dollars.md) | a reconciliation passed pesos for dollars |
| [failing-uploads-stop-all-snapshots](bug-failing-uploads-stop-all-snapshots.md) | sites whose uploads failed slowly kept a sound site from being tried |
| [hung-share-stops-snapshots-for-ever](bug-hung-share-stops-snapshots-for-ever.md) | a share that hung at one store stopped all snapshots |
| [absent-store-hides-the-reset](bug-absent-store-hides-the-reset.md) | a log that started over without its store claimed entries that it never had |
| [audit-stops-at-an-account-that-was-given-up](bug-audit-stops-at-an-account-that-was-given-up.md) | an audit failed at an account that a forced recovery had given up |
| [audit-looks-for-gateways-only-once](bug-audit-looks-for-gateways-only-once.md) | an audit with an old file looked for gateways only once |
| [init-overwrites-a-secret](bug-init-overwrites-a-secret.md) | a new cluster's admin secret replaced that of an earlier one |
| [reconcile-skips-a-row-after-a-carriage-return](bug-reconcile-skips-a-row-after-a-carriage-return.md) | a reconciliation skipped a payment after a lone carriage return |
| [damaged-end-is-never-cured](bug-damaged-end-is-never-cured.md) | a damaged record of the archive's end failed every verification |
| [lost-end-of-an-era-goes-unnoticed](bug-lost-end-of-an-era-goes-unnoticed.md) | the loss of the last segments before a forced recovery went unnoticed |
| [resumed-export-has-todays-balances](bug-resumed-export-has-todays-balances.md) | an export that was resumed after an upgrade had the present balances |
| [reconcile-still-reads-half-an-amount](bug-reconcile-still-reads-half-an-amount.md) | a reconciliation still read 1,234.50 CR as 1 |
| [example-pays-twice-before-format-8](bug-example-pays-twice-before-format-8.md) | the examples could still pay twice before format 8 |
| [examples-give-up-during-an-upgrade](bug-examples-give-up-during-an-upgrade.md) | a restarted gateway claimed no id window in format 7, so the examples did not retry |
| [silent-log-leaves-a-gap](bug-silent-log-leaves-a-gap.md) | a gap stayed although a log had its entries, and a small log was trimmed past a new snapshot |
| [prune-skips-the-read-back](bug-prune-skips-the-read-back.md) | with one manifest missing and the next snapshot damaged, prune left nothing to restore |
| [prune-believes-modification-times](bug-prune-believes-modification-times.md) | prune destroyed a missing snapshot of format 7 that was slow or had been copied |
| [prune-deletes-snapshots-and-frees-nothing](bug-prune-deletes-snapshots-and-frees-nothing.md) | in format 7, prune deleted manifests, kept their data and reported success |
| [prune-misses-a-snapshot-without-data](bug-prune-misses-a-snapshot-without-data.md) | open: prune destroys a missing snapshot of format 7 that has no data of its own |
| [stamp-ahead-stops-prune](bug-stamp-ahead-stops-prune.md) | open: one stamp that is far ahead stops every prune at that place |
| [prune-keeps-only-a-lost-history](bug-prune-keeps-only-a-lost-history.md) | after one empty listing, prune replaced sound snapshots with one of a lost history |
| [unknown-region-goes-to-us-east-1](bug-unknown-region-goes-to-us-east-1.md) | requests for an unknown region of Amazon's went to us-east-1 |
| [authority-switch-fails-a-backup](bug-authority-switch-fails-a-backup.md) | a change of the authority failed a running backup |
| [account-listed-twice-counts-twice](bug-account-listed-twice-counts-twice.md) | an export of balances could have an account twice; two leads on `reconcile` that were no bugs |
| [audit-passes-a-wrong-hold](bug-audit-passes-a-wrong-hold.md) | an audit passed a hold that paid out of another |
| [export-refuses-a-quiet-instant](bug-export-refuses-a-quiet-instant.md) | balances were refused for an instant before the oldest kept posting |
| [audit-stops-at-a-full-gateway](bug-audit-stops-at-a-full-gateway.md) | an audit failed at a full gateway, beside an empty one |
| [new-endpoint-gets-no-repository](bug-new-endpoint-gets-no-repository.md) | no repository could be made in a bucket of the same name on a new server |
| [large-entry-after-a-vote-stops-the-archive](bug-large-entry-after-a-vote-stops-the-archive.md) | a large entry after a change of voters stopped the archive |
| [reconcile-passes-two-currencies-for-one-account](bug-reconcile-passes-two-currencies-for-one-account.md) | rows in several currencies matched one asset |
| [reconcile-fails-a-file-of-chargebacks](bug-reconcile-fails-a-file-of-chargebacks.md) | a right file with only chargebacks failed |
| [reconcile-passes-a-period-it-cannot-see](bug-reconcile-passes-a-period-it-cannot-see.md) | a period without postings was taken for one without payments |
| [export-replaces-a-file](bug-export-replaces-a-file.md) | a file that was saved during an export was overwritten |
| [resumed-audit-fails-sound-books](bug-resumed-audit-fails-sound-books.md) | a checkpoint altered the name of an asset that is not UTF-8 |
| [audit-passes-an-account-that-was-never-opened](bug-audit-passes-an-account-that-was-never-opened.md) | open: such an account looks like one from before an upgrade |
| [reconcile-takes-an-amount-for-a-date](bug-reconcile-takes-an-amount-for-a-date.md) | dates and captions excused amounts; partly open |
| [interrupted-audit-fails-for-good](bug-interrupted-audit-fails-for-good.md) | a checkpoint whose postings had lapsed failed every later audit |
| [audit-fails-while-old-postings-lapse](bug-audit-fails-while-old-postings-lapse.md) | an audit failed if its next page lapsed while it ran |
| [resumed-job-keeps-a-lost-history](bug-resumed-job-keeps-a-lost-history.md) | exports, audits and reconciliations went on with postings that a recovery had given up |
| [csv-formula-after-a-semicolon](bug-csv-formula-after-a-semicolon.md) | a memo became a formula in a spreadsheet that splits at semicolons |
| [parquet-runs-out-of-row-groups](bug-parquet-runs-out-of-row-groups.md) | a large export failed for good at its last step |
| [closed-period-gets-postings](bug-closed-period-gets-postings.md) | clocks that are set back could add postings to a period that an idle cluster had exported |
| [backups-of-two-histories](bug-backups-of-two-histories.md) | after a cluster was formatted again, moments were called restorable that were not |
| [stuck-copy-keeps-its-turn](bug-stuck-copy-keeps-its-turn.md) | a site that was stuck at its last partition kept the others from being supplied |
| [listen-on-port-zero](bug-listen-on-port-zero.md) | `serve --listen` accepted an address that nobody could dial |
| [handover-gives-up-after-a-stall](bug-handover-gives-up-after-a-stall.md) | `holdout handover` failed if the successor stalled around its election |
| [lead-goes-round](bug-lead-goes-round.md) | a dead voter made a handover urgent, and a slow start looked like a thin link; open where a window opens very slowly |
| [resaved-files-are-refused](bug-resaved-files-are-refused.md) | a file of users with CRLF, or without its last newline, was called incomplete |
| [rebuild-destroys-the-only-other-copy](bug-rebuild-destroys-the-only-other-copy.md) | a store deleted an old database that had the only copy of some partitions |
| [set-aside-deletes-the-newer-era](bug-set-aside-deletes-the-newer-era.md) | a store kept a database of a lost history, and deleted its sound one |
| [difference-deletes-the-old-copy](bug-difference-deletes-the-old-copy.md) | a catch-up deleted an old database that there was room for |
| [drain-fills-the-receiver](bug-drain-fills-the-receiver.md) | `store drain`, `store add` and `site add` filled a disk, and its store could not start again |
| [resending-spends-the-ids-of-dependent-payments](bug-resending-spends-the-ids-of-dependent-payments.md) | after a restore, a refund, a draw on a hold and a payment before a freeze were refused for good |
| [resent-hold-takes-the-money-of-a-later-payment](bug-resent-hold-takes-the-money-of-a-later-payment.md) | a hold that was sent again got a new lifetime, and a later payment got NOFUNDS |
| [script-with-a-fallback-cannot-be-sent-again](bug-script-with-a-fallback-cannot-be-sent-again.md) | a script that caught a refusal lost its hold after a restore; that it waits is open |
| [resending-by-two-clients-gets-nofunds](bug-resending-by-two-clients-gets-nofunds.md) | a purchase that was sent again before its top-up got NOFUNDS |
| [resending-everything-counts-twice](bug-resending-everything-counts-twice.md) | the runbook's last step ran an INCRBY twice |
| [second-restore-lets-a-reader-skip-postings](bug-second-restore-lets-a-reader-skip-postings.md) | a cursor from an abandoned restore was taken for a time |
| [few-refunds-pass-the-log-limit](bug-few-refunds-pass-the-log-limit.md) | the postings that refunds only read counted as log |
| [one-multi-logs-26-megabytes](bug-one-multi-logs-26-megabytes.md) | the names and memos of refused payments did not count as log |
| [balancer-hides-a-reset](bug-balancer-hides-a-reset.md) | behind HAProxy, a killed gateway looks like an orderly close (open) |
| [examples-take-a-future-since](bug-examples-take-a-future-since.md) | a time in milliseconds let the examples retry a forgotten id |
| [examples-outlast-the-retention](bug-examples-outlast-the-retention.md) | the examples paid twice under a short `id_retention` |
| [examples-stop-at-a-frozen-account](bug-examples-stop-at-a-frozen-account.md) | the examples retried BLOCKED, and dropped the later payments |
| [examples-stop-at-noperm](bug-examples-stop-at-noperm.md) | the examples retried a payment that their role forbids, and dropped the later ones |
| [sentinel-names-a-full-gateway](bug-sentinel-names-a-full-gateway.md) | Sentinel named a gateway that took no connections |
| [wallet-cannot-capture-again](bug-wallet-cannot-capture-again.md) | a refused capture left the example wallet's money held |
| [far-operator-skips-added-processes](bug-far-operator-skips-added-processes.md) | `cert status` passed while a removed user wrote, and `authority drop` cut off a site |
| [far-operator-finishes-the-upgrade-too-soon](bug-far-operator-finishes-the-upgrade-too-soon.md) | the format was raised for good while four added processes ran 1.1.0 |
| [audit-sends-the-admins-secret](bug-audit-sends-the-admins-secret.md) | `audit`, `export`, `reconcile` and `bench` logged in as applications do |
| [push-skips-the-last-machine](bug-push-skips-the-last-machine.md) | without a final newline in `machines`, a removed user went on writing |
| [renewal-drops-the-hosts](bug-renewal-drops-the-hosts.md) | a file with mode 0644 lost the balancer's name |
| [status-denies-a-working-cluster](bug-status-denies-a-working-cluster.md) | the leader denied the login, and status advised starting it |
| [witness-with-stopped-clock-keeps-its-seat](bug-witness-with-stopped-clock-keeps-its-seat.md) | a witness that could not vote stayed in the panel, and the next loss stopped writes |
| [restart-after-the-entry-died-needs-vouch](bug-restart-after-the-entry-died-needs-vouch.md) | unseating the only witness made a plain restart wait for an operator |
| [only-witness-returns-to-one-site](bug-only-witness-returns-to-one-site.md) | open: the only witness returns as a suspect beside one site, and why it must not be believed |
| [dead-witness-keeps-its-seat](bug-dead-witness-keeps-its-seat.md) | the death of the last entry point was taken for an orderly shutdown |
| [status-counts-what-cannot-serve](bug-status-counts-what-cannot-serve.md) | "can lose" and `safe-to-stop` counted a copy that was ruled against, and processes that had just died |
| [sentinel-moves-clients-and-back](bug-sentinel-moves-clients-and-back.md) | a brief stall of a link moved clients twice |
| [late-status-looks-like-an-old-disk](bug-late-status-looks-like-an-old-disk.md) | status spoke of an old disk where there was none |
| [leads-on-layouts](leads-on-layouts.md) | suspected faults in changes of layout, and what became of each |
| [empty-witness-never-learns-new-site](bug-empty-witness-never-learns-new-site.md) | a witness or gateway on a new disk, with an old file, refused the only living logs |
| [safe-to-stop-the-only-store-with-room](bug-safe-to-stop-the-only-store-with-room.md) | status, `safe-to-stop` and `drain` counted a full store as a spare copy |
| [readdress-stops-the-indispensable-log](bug-readdress-stops-the-indispensable-log.md) | a change of layout stopped a needed log, the only copy or the last live gateway |
| [far-operator-recovers-a-working-cluster](bug-far-operator-recovers-a-working-cluster.md) | a second's silence was taken for "no leader", and a forced recovery lost payments |
| [can-lose-overlooks-a-leader](bug-can-lose-overlooks-a-leader.md) | "can lose" left out a leader that only a thin link could elect |
| [far-status-with-an-old-file-is-slow](bug-far-status-with-an-old-file-is-slow.md) | from far away, status with an old file took over 2 s |
| [far-status-denies-writes](bug-far-status-denies-writes.md) | from far away, status called a writable cluster not writable |
| [three-rules-for-a-spare-gateway](bug-three-rules-for-a-spare-gateway.md) | Sentinel, `safe-to-stop` and the leader disagreed on which gateways count |
| [far-status-fails-on-one-denial](bug-far-status-fails-on-one-denial.md) | status took one near denial for everybody's, and an unreachable leader for a dead one |
| [examples-change-the-id](bug-examples-change-the-id.md) | a byte order mark made an example pay twice, and two ids that were no UTF-8 became one |
| [new-gateway-refuses-a-payment-that-was-made](bug-new-gateway-refuses-a-payment-that-was-made.md) | a gateway took its old file's format for the active one, and gave a retry a final ERR |
| [push-renames-a-shared-machine](bug-push-renames-a-shared-machine.md) | `deploy/push` gave a machine with two places the name of the last |
| [failover-sends-clients-to-the-cut-off-gateway](bug-failover-sends-clients-to-the-cut-off-gateway.md) | during a change of leader, Sentinel named a gateway that had long been cut off |
| [sentinel-moves-a-crowded-host-every-minute](bug-sentinel-moves-a-crowded-host-every-minute.md) | Sentinel forgot after a minute that a host still had no room at a gateway |
| [roll-goes-by-an-old-answer](bug-roll-goes-by-an-old-answer.md) | `deploy/roll` asked before its upload, and `safe-to-stop --wait` kept its first layout |
| [unflushed-store-counts-as-empty](bug-unflushed-store-counts-as-empty.md) | a recovery overlooked the redo log of a store that crashed before its first flush |
| [time-left-ignores-a-busy-account](bug-time-left-ignores-a-busy-account.md) | status left a busy account's index out of the time that a copy had left |
| [flood-starves-far-gateways](bug-flood-starves-far-gateways.md) | under a flood of reads, the furthest gateways got a small part of their share |
| [emptied-log-strands-the-only-copy](bug-emptied-log-strands-the-only-copy.md) | a log that started over left behind stores that had the only copy |
| [bulk-load-outruns-a-store](bug-bulk-load-outruns-a-store.md) | partly open: a bulk load ran at the pace of the fastest site, and cost slower ones their votes |
| [id-window-waits-out-an-outage](bug-id-window-waits-out-an-outage.md) | in format 7, `CONFIG GET id_window` held up its connection for a whole `command_deadline` in an outage |
| [freeze-overtakes-a-large-multi](bug-freeze-overtakes-a-large-multi.md) | on a thin link, a freeze overtook a large resent MULTI, which was then refused for good |
| [discarded-entries-fill-the-waitlist](bug-discarded-entries-fill-the-waitlist.md) | on a thin link, retries of a large resent MULTI blocked every freeze and RELEASE |
| [discarded-retry-keeps-a-hold-open](bug-discarded-retry-keeps-a-hold-open.md) | a retry in a discarded entry kept its holds open for a day |
| [brief-burst-blocks-every-freeze](bug-brief-burst-blocks-every-freeze.md) | partly open: a failover just after a burst of resent payments blocked every freeze and RELEASE until expiry was resumed |
| [stalled-gateway-asks-only-the-leader](bug-stalled-gateway-asks-only-the-leader.md) | a gateway that had stalled ran a removed user's write, if only followers had the new file of users |
| [cold-flood-is-never-shed](bug-cold-flood-is-never-shed.md) | open: pipelines that overload a gateway from their first second are never shed |
| [steady-watches-fail-payments](bug-steady-watches-fail-payments.md) | steady WATCH groups made the payments on their connection fail; open: they still delay them |
| [blocks-hide-a-backlog](bug-blocks-hide-a-backlog.md) | an idle cluster refused the payments in a long pipeline with blocking XREADs |
| [woken-readers-delay-payments](bug-woken-readers-delay-payments.md) | readers that one payroll woke delayed another host's payments by seconds |
| [unlisted-reads-are-stale](bug-unlisted-reads-are-stale.md) | after READONLY, GETEX, TOUCH, EXPIRETIME, PEXPIRETIME and an empty SETRANGE gave stale replies |
| [slower-batch-is-still-refused](bug-slower-batch-is-still-refused.md) | an idle cluster refused a part of one batch that took over half a second to send; open for scans, beyond 2.8 s |
| [thin-uplink-is-shared-unfairly](bug-thin-uplink-is-shared-unfairly.md) | open: on a full, thin uplink, reads do not make way for writes, and a modest host is refused as a flood begins |
| [wrong-clocks-mislead-a-restore](bug-wrong-clocks-mislead-a-restore.md) | open: after clocks were behind until a restart, a restore to a time gives a later moment |
| [reconcile-misses-a-shifted-row](bug-reconcile-misses-a-shifted-row.md) | open: reconcile passes a payment above the header whose cells are shifted |
| [freeze-overtakes-a-funded-payroll](bug-freeze-overtakes-a-funded-payroll.md) | open: on a thin link, a freeze overtakes a large resent MULTI that has its money |
| [damaged-old-manifest-stops-prune](bug-damaged-old-manifest-stops-prune.md) | in format 7, a damaged old manifest failed every prune with no word of a remedy |
| [thin-link-undoes-a-reprieve](bug-thin-link-undoes-a-reprieve.md) | open: on a thin link, a large waiting MULTI's holds do not stay open |
| [waitlist-backlog-costs-a-seat](bug-waitlist-backlog-costs-a-seat.md) | open: one large waiting MULTI can cost a voter on a thin link its seat |
| [prune-doubts-too-often](bug-prune-doubts-too-often.md) | open: prune frees nothing in more cases than the manual said |
