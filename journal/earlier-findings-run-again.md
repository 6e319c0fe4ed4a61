# Running every earlier finding again

Independent models have left 187 scripts, each of which showed a bug on the real programs. They are kept outside this repository. A model ran them all before this release, and gave a second form to each that no longer reached its case.

**Two do not hold, and both show what the manual already states.** No other script lost an acknowledged write or got a wrong answer.

| script | what it shows |
|---|---|
| `recovery/no-common-position` | Intact stores that crashed apart cannot be recovered once their checkpoints are gone. That is [a known issue](bug-no-common-position.md). It failed in all three runs |
| `voting/one-wrong-clock-gives-a-lock-two-holders` | With the leader's clock running fast, a lock was granted up to 6 ms early, in 2 of 30 tries at `e0d62344`. That is within [the stated limit](bug-stale-answers-bear-out-a-slow-clock.md) for keys. It held at `d7baeb65` and `022b9d79`, where gaps of 70 ms or more, probably from busy cores, would have hidden it. The code of the log's time did not change in between |

## The runs

Six to nine scripts ran at once on five or six cores of a busy machine, unless a row says otherwise.

| commit | scripts | held | broke | set no scene |
|---|---|---|---|---|
| `d7baeb65` | 184, as they were written | 154 | 9 | 21 |
| `44dded49` | the other three, and two of the 184, one at a time | 5 | 0 | 0 |
| `022b9d79` | 145, with the second forms | 144 | 1 | 0 |
| `e0d62344` | 108, with the second forms, first those near what had changed | 106 | 2 | 0 |

Time ran out before the last run reached the other scripts, among them nearly all on old disks, clocks, storage, commands and overload.

The one that broke at `022b9d79` was `rescue/balancer-hides-a-reset`. It demands that the page on gateways warn of HAProxy's orderly close, and the shortened manual had kept that warning only on other pages. It is back since `60d73e32`, and the script held at `e0d62344`.

## Those that no longer reach their case

Of the 30 that did not hold in the first run, 24 had been overtaken by a change of the product. Each second form held, at `d7baeb65` or `022b9d79`.

| scripts | why | second form |
|---|---|---|
| `old-disks/last-log-lost` and `old-log-condemns-its-stores`; `operator/empty-backup`, `leaderless-backup`, `recover-ignores-stores` and `restore-mixes-backups`; `recovery/backup-shuns-the-last-site`; `reports/dead-name-server-blinds-the-operator`; `security/admin-proof-outlives-cure`; `books/resending-everything-counts-twice` | A backup to a folder now needs `--plain` | It gives that flag |
| The six in `copies` that change a balance under a right checksum | Accounts have left Pebble's tables | It changes the page in the files of accounts, and mends its checksum |
| `clients/tracked-balances-stay-cached` and `tracked-feed-reads-stay-cached` | Client-side caches are refused | It demands that refusal in each mode, and of each read behind `CLIENT CACHING YES` |
| `access/far-operator-finishes-the-upgrade-too-soon`, `shapes/upgrade-at-the-last-site` and `tools/backup-before-the-upgrade-is-no-way-back` | They begin with release 1.1.0, which no longer runs beside this one | They begin with 1.3.0. The second no longer takes its store back, which failed at first: a converted folder is refused, as the manual says. The third has 1.3.0 restore the backup |
| `regrowth/decided-commands-fill-the-waitlist` | The waitlist is gone. With only `--plain` added, it broke: a payment that is sent again plainly keeps no place ahead of a new debit | It follows the runbook, and uses [RESEND](resend.md) |
| `recovery/two-damaged-copies` | It takes a table of over 2,000 bytes to hold clients' data, and the newest one now has 2,236 | The bound is 3,000, and the backup has `--plain` |
| `security/gateway-key-bricks` | Its batches name no file of users, so the log turns them away | They name one |

An independent model judged these forms by reading them and some of their logs. It ran nothing. Most reach their cases as before, and those that damage a file stop unless they have changed it. These show less:

- `security/gateway-key-bricks` also holds if its large batch gets no answer, and then never sends the second. That happened in one of its two runs, so only the other is known to have reached the case.
- The two in `clients` test only the refusal, and meet no cached value.
- `regrowth/decided-commands-fill-the-waitlist` sends the rent with RESEND before the new debit, so it tests the runbook and no longer a waiting payment.
- `shapes/upgrade-at-the-last-site` no longer tests a store's way back.
- `recovery/two-damaged-copies` still damages Pebble's tables, which now hold none of the accounts that it sums.

## Those that need quiet cores

| script | on busy cores | later |
|---|---|---|
| `size/bulk-load-stops-payments` | A payment waited 7.1 s, after 1.8 GB of keys | It held alone, but with 3 of its 7.5 million keys, for lack of disk. The full size was not run |
| `commands/scan-misses-renewed-key` | Too few scans | It held alone |
| `rescue/emptied-gateways-take-doomed-writes` | It missed its window of 0.7 s twice | It held alone, and at `e0d62344` |
| `access/status-denies-a-working-cluster`, `tools/interrupted-audit-fails-for-good` | They set no scene once | They held in the next run, and at `e0d62344` |
| `overload/overload-never-ends`, `record/go-redis-cache-reads-stale`, `fixed-earlier/bad-neighbour` | Not tried | They held alone, the last with 256 MiB for each store |

## Those that hold by doing less than they did

A script that expects a refusal also passes if its command fails for another reason. So 174 of the scripts ran on a build that records each command's error and each distinct ERR reply, and we read those. That build made the third run, and the first runs of the second forms.
None passed through an unknown flag or command. That does not show a fault that a script fails to inject, so we also read the lines in which they damage a store's files.

| script | what is left of it |
|---|---|
| `recovery/foreign-ids-pay-twice` | It asks for format 5, which a process now raises as it starts. So it runs only its own control |
| `books/reconcile-passes-a-period-it-cannot-see` | Two of its three cases need a cluster without postings, and now find the payment instead |
| `record/tracking-begun-in-multi-misses-its-reads`, `record/go-redis-cache-reads-stale` | Client-side caches are refused, so they can meet no stale value |
| `reports/store-out-of-files-blames-the-disk`, `shapes/long-lag-bound-loses-a-write`, `shapes/short-lag-bound-wedges` | The limit or the setting is refused at the start, which is the fix |

Index: what the tests and readers found | all 187 scripts of earlier findings on this release: two do not hold, and 24 needed a second form
