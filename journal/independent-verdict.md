# An independent verdict on the new store and the new ledger

A model that had written none of the product brought [the list of promises](promises.md) up to date, and ran [the check](../check/README.md) against it on real processes. That list has a verdict and a commit for each promise.
**No client got a wrong answer, no acknowledged write was lost, no limit was passed, and nothing was refunded twice.** Of 294 promises, 94 held, 82 held as far as they were checked, 11 are broken by known bugs that only delay, refuse or mislead status, 3 broke in a run, and 104 were not checked.

Every run was on five cores of a virtual machine, mostly with three clusters at once. Its host took up to a third of those cores. Each story ran once on a commit, with seed 1. The last run was on e0d62344, and took 11 minutes.

## The check had gone stale

Its model of the wallets did not know `part` and `parts`. So on d7baeb65 every story with wallets failed, at its first command with two postings. CI had not noticed, since it plays none of them, and its saved record was older than those fields.
The model now has them, and limits, card holds, references and RESEND. It was written from the manual, and agreed with the engine from its first run. The saved record is new, and is doctored in 25 ways in place of 15.

To find a limit that gives way, the clients read an account, set its limits a little above what it has spent, and race for the rest through three gateways. The feed gives the order of their commands, so every grant and every refusal has one right answer.

## What was run

| commit | the stories that held |
|---|---|
| d7baeb65 | `empty-at-two`, `failing-ext4`, `flood`, `full-ext4`, `laggard-of-three`, `ledger-books`, `ledger-history`, `ledger-random`, `old-at-two`, `power-cut-ext4`, `slow-links` |
| 752a73bd | `slow-parts-ext4`, `store-bad-blocks`, `store-bad-last`, `store-cuts-ext4` |
| ec44fcd3 | `ledger-selftest`, `rights`, `upgrade-conversion-ext4` |
| ddb6ed88 | `backup-continuous`, `commands`, `empty-at-last`, `ledger-catch-up`, `ledger-forks`, `ledger-full-ext4`, `ledger-move`, `ledger-old-disks`, `old-at-last`, `restore-resend`, `sigterm`, `transcripts`, `upgrade-mixed` |
| 44dded49 | `bad-link`, `clock-steps`, `drift`, `flap`, `flood`, `frozen-leader`, `laggard`, `leaders-die`, `maintenance`, `majority-lost`, `slow-parts-ext4`, `split`, `thin-entry` |
| c4f1b31e | `awkward-clients`, `backup`, `behind-in-outage`, `clock-races`, `damaged-last`, `empty-at-five`, `four-dropped-return`, `keys-amid-faults`, `last-witness`, `ledger-growth`, `local-reads`, `near-deadlines`, `old-two-sites`, `power-cut`, `recovery`, `regions-to-east`, `restore-storm`, `slow-leader`, `store-bad-last`, `twins-together`, `upgrade-at-five`, `upgrade-at-two`, `vouching` |
| 3a2bdcbb | `last-site-replaced`, `store-bad-last`, `upgrade-mixed` |
| e0d62344 | `ledger-books`, `ledger-history`, `ledger-move`, `ledger-round-trip`, `restore-resend`, `rights`, `store-bad-blocks`, `store-cuts-ext4`, `thin-entry`, `trail`, `upgrade-conversion-ext4` |

A script outside the project made the checks that the list marks as such. It tried twelve bad files for `holdout import`, RESEND AT across failovers, postings and seals from a pruned repository, what the trail must not show, folders that are moved away, and release 1.3.0 on a converted folder.
It also made 700,000 payments with random ids on stores of 24 MiB, had a site return by difference, and left that site alone and cold. Every repeat got its first reply, also after bad blocks in the indexes of ids, and the merchant's 350,000 postings were all there.
Another restored the last of three snapshots, after a merge of the index of statements, and read all 120,000 postings of a merchant. Both ran on e0d62344.

## The new store

| fault | how much | result |
|---|---|---|
| Power cuts of every place amid bulk payments, by shutting down ext4 | nine in each run, six of them at the last site | Every balance, key, id, statement and reference that was read back was right |
| Bad blocks in each of twelve kinds of file, at one of three sites | each kind once in a run | All answers were right. The stores reported the damage to the files of accounts, opening balances, ids, postings and statements, and to Pebble's. They logged none for the other five kinds, and we did not find out why |
| The same at the last site | likewise | No answer was wrong. With seven kinds in one run and four in another, some commands were refused or unanswered after 6 s, and the store served everything again once the bytes were put back |
| Full disks at all five sites in turn, with restarts | once with wallets, once without | Nothing was lost |
| Old and empty disks | at five, two and one sites | No answer was wrong |
| The upgrade from 1.3.0, with 60,000 accounts | twelve power cuts before a conversion had ended, and one full disk | Every scrub agreed. Each site was then read from, and the wallets were judged across the raise |

A conversion of that size takes 0.3 s, so the story cuts the power as soon as a store has made a sorted file. Our first version waited for the store to start, and mostly struck between the two kinds of record.

## The checks can fail

We built one bug at a time into the real program.

| the bug | what caught it |
|---|---|
| A limit can be passed by 1 | `ledger-selftest`, within 15 s |
| A hold's bound on refunds is ignored | the same |
| The stores' pages are not checked against their sums | `store-bad-last`: FIND missed 69 payments |
| The stores' files are not synced | `store-cuts-ext4`: the last site did not come back |
| The two changes to the voting core in ab209ed7 are undone | `slow-parts-ext4`: writes stopped for over 90 s, at three sites and at two |

With ab209ed7, writes went on after 39 s and 6 s in those two scenes, in which a disk hangs while 3.6 MB cross a link of 2 Mbit/s. That is within the stated limit.

## What did not hold

**On overloaded cores, a slow leader keeps the lead.** `slow-leader` failed on 44dded49, while four clusters and a build shared the five cores. A log that ran for a tenth of the time still led after 10 s, and links of 3 Mbit/s moved the lead only after about 10 s. No gateway went over 2.4 s without a write.
The rules move the lead only to a site that is not starved itself, which probably explains it, but we did not record the follower's figure. We played it again with two clusters on those cores, and status showed the moves within 2.1 s and 4.6 s. The story allows 10 s, so it does not confirm the 2 s that [the simulator's stories](what-moves-the-lead.md) demand.

**Thin links did not always move the lead.** The same story failed again in the last run, on e0d62344, with three clusters and a script on the cores. The leader kept the lead for all of the 18 s in which its links carried 3 Mbit/s. No gateway went over 1.8 s without a write, and every answer was right.
The cause is not known. Busy cores mute the quick rule, and the story's large writes wait for their replies, so they may have slowed to what the links carry. The story is left as it is, and so can fail on busy cores. CI does not play it.

**We missed a leak.** Our script found no secret in the trail on e0d62344. [Another test](trying-accountability.md) found one there: a backup's secret key that was given as `--recipient` by mistake. 676c25b1 fixes that, and came after our last run.

Our own mistakes were a wrong argument to `safe-to-stop`, a story that outran its time because it asked for statements with a large COUNT, a run of `trail` on a commit that had no trail yet, and three wrong expectations in the script. Each was corrected, and none hid a fault.

## The tests that others changed

| change | verdict |
|---|---|
| `connections_that_speed_up_move_no_lead` became two stories | As strict for both kinds of slow start. **Its old scene is now demanded the other way round:** if the links of an established leader fall, the lead must move. We agree, since such a link is a failure |
| A store's test fails if a fetch gets no answer | Stricter |
| A RESEND that is forbidden gets NOPERM | As strict, and as the contract says |
| Tests that moved with `lognode`, and the list of metrics | As strict |
| `docs/cli.md` is only an index | **Weaker, by design:** no test pins each command's help any more |

## What was not checked

- Anything at the peak or at full size. No store had over 60,000 accounts or 700,000 ids, so [the table never borrowed Pebble's cache](table-borrows-the-cache.md). We only read that change.
- [The gateways' shares of a saturated leader](largest-window.md). That change was read, and ran under the last stories.
- Limits under wrong clocks or at the end of a month, rights on the dashboard, and the trail on a disk that fails.
- Client libraries, stolen keys, S3, the deployment's scripts, and most of the operator's rarer paths. The project's own tests cover many of those, and the list does not count them.

Index: what the tests and readers found | an independent run of the check on the new store, cards, limits, rights, the trail and imports, and the bugs that were built in to show that it can fail
