# Testing the raise of older folders from outside

A model that wrote none of the code tried to make [the raise](two-running-formats.md) lose data or answer wrongly, with the real binaries of each release. It found no such bug.

**The load.** Eight clients sent transfers, refusals, holds, captures, releases, keys and holds with deadlines, and repeats of old ids to five sites. From format 7 on they also sent tips and refunds. Each had its own accounts, and so knew every right reply.
After the raise every id was sent again, and balances, deadlines, an audit and a scrub were checked. Then came a backup and `finish-upgrade`, every open hold was settled, and the postings were checked for gaps and doubles. Last, the backup was restored, and its ids, balances and holds were checked.
All 27 runs below held, with 840,000 replies. As a control, every folder was put back to an earlier copy, and the checker reported 1,125 wrong replies.

| before the new binary started | formats |
|---|---|
| All stores were frozen and all processes killed, and killed again just after the raise | 5, 6, 7 |
| The cluster shrank to two sites or one, and was killed. The stale sites started first, and answered nothing | 5, 6, 7 |
| The same at one site, which started alone | 6, 7 |
| The last site ran on in its old release, beside four new ones | 5, 6, 7 |
| Logs and stores were replaced one by one, so that sites ran two releases | 5, 6, 7 |
| One site was behind by more than `log_size`, and another had empty disks | 5, 6, 7 |
| Stores were added while a site was down, and all were killed 4 s later | 5, 6, 7 |
| A recovery was forced, and four sites missed it | 6, 7 |
| Two earlier upgrades were finished, each without one more site | 5 to 7 |
| The log was being archived, and the restore replayed it across the raise | 7 |

Four runs needed `holdout vouch`, as the manual says: the old release had seated no witness for its last site.
Without load, ids of each format outlived the raise under a retention of 20 s, and a demo of each with TLS and logins was raised.

**From 1.3.0.** A roll under this load went half way, back and forward, and held. It had one gateway, so clients saw that restart. A first run was cut off during its final checks by a limit of six minutes, with no wrong reply until then.
The check's five `upgrade-` stories held.

**The missing advice.** With the first form of the question about a peer's format, a log beside release 1.1.0 logged only `malformed encoding` in its first 2 s, in three starts of three. With the present form it logged the advice each time.

**The guard of folders** stopped no healthy process, in folders behind symlinks and relative paths. The runs had a small log, a site that fell behind, a new store, second copies, a backup, a full disk, damaged tables and log records, and a store that rebuilt its database from a checkpoint.
A log that sets its whole folder aside was not reached.

**`holdout format`** took each founder of a new cluster while the earlier ones ran. In a restored cluster it refused a witness that came after the election, since it takes the restored writes for clients'.
The manual formats before any process starts, and the refusal names the remedy, so that was left as it is.
