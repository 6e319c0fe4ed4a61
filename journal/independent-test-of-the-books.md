# An independent test of prune, reconcile and past balances

A model that had written none of this code listed what the manual promises, and checked the real programs against its own records. `reconcile` passed wrong files in several ways. The rest lost nothing and gave no wrong answer. The scripts were not kept, but each fix has a test.

## Reconcile

**The promises.** Exit 0 means that the file and the ledger agree in ids, amounts, currencies and directions. Nothing is guessed, and a refusal names a way forward.

The model read the code, and wrote 119 files to hit its weak spots, so the counts are no rate. Of those, 46 wrong files passed and 8 right ones were refused. Another 139 files were two right ones, saved in other ways or spoilt on purpose. None of those was misread.

| what passed, though the ledger disagreed | the cause, and the rule now |
|---|---|
| `Statement (EUR)`, `Montants en EUR` or `Currency: BTC` above the header, against dollars | Only a known currency directly after "in" or "currency" was read, and only the first. Now every code or sign in a title counts, so does any unit that a title states, and two that disagree stop the command |
| `120` under `Amounts in EUR`, against 120 cents | The title was read after it had been decided whether `--decimals` is needed |
| `amount_btc`, `Amount kr`, `Amount HK$` or `Amount USD thousands`, against dollars | A unit was looked for only in three places of a name. Now every word that is not known is part of the unit, except a first word that must stand for "amount" |
| `Amount (US$)`, against Canadian dollars | "US" was dropped |
| Euros, after `--skip currency=jpy` and the `--count currency=eur` that the error then asked for | The flag turned the column into one of statuses. In Stripe's report it was dropped instead, so one currency of several could not be reconciled |
| `¥120` with `--decimals 2,JPY=0`, against 12,000 yen | Decimal places went only by a row's code. They are now checked again once the asset is known |
| `a,1,234.50,,` with `--count status=`, against 1.00 | A status was trusted to show a shift, though its empty neighbour is a valid status |
| A `payment` that came in, with `--count type=deposit` | The flag took `deposit` out of the rule that a column has only one unexplained word for a payment |
| A debit of 80, against a payment of 100 and its refund of 20 | One record served as the payment and as the sum of its refunds |
| `€`, `eur`, `DEBIT` or `storniert` as a whole note, and a balance of `€900.00` beside a bare amount | The check of harmless columns knew only English statuses and codes in capitals |

For names, the first idea was to add more patterns, such as letters before a sign. It was dropped on paper, since each pattern that is missing is a wrong answer. Treating unknown words as a unit costs a flag instead, as for `Amount booked`. That flag is `--ignore-units`, which also serves a title such as `AMD sales`. `--header-line` could not take that job, because users give it for another reason and would lose the check unawares.

**What was left,** until [the second check](#a-second-check-of-reconcile). A status or a currency within the text of a note is not seen, nor is a status there in a language that the list lacks. A title that only spells a currency out, as in `Canadian dollars account`, is printed and not read. A name of one unknown word, such as `BTC`, is taken to mean "amount". Three kinds of right file need editing:

- one in Windows-1252 with an accent in a column's name. Its error used to ask for a flag that nobody could type, and now asks for UTF-8;
- one whose column of debits has minus signs;
- one that lists a refund under the id of a hold which a POST drew on. The ledger's refund names only the POST, which may lie outside the period.

### A second check of reconcile

Another model, which had written neither the code nor those fixes, read them and ran the 119 files again. The one changed expectation is as strict: it still asserts the old refusal, once the note is ignored. The review found two more ways to pass:

- `Sales in HK$` was read as `$`, and matched US dollars. Letters before a shared sign are now part of the unit.
- No title was read if the header or a column gave a currency. So `Amounts in thousands` above a column of `usd` passed, and so did `Currency: CAD` above `Amount $` against US dollars. A title that states the unit is now always compared.

The three cases that were left are narrowed, and the rest of each is [a stated limit](bug-reconcile-cannot-read-prose.md). Debits with a minus are read with `--signed-debits`. Taking the sign from the first row was rejected, since a lone negative debit may be a reversal. A refund under a hold's id is still a difference, whose line now says which ids to use. The manual's advice had been incomplete: the payment's row needs the POST's id too. An error about decimal places also gave one number twice, as in `JPY=0, or JPY=0`.

## Prune, and restores by time

**The promises.** Every moment within `--keep` of the newest snapshot stays restorable. A prune may be killed, or run beside a backup. It deletes nothing while a manifest that it would keep is missing, and it frees what it says. A time gives the commits up to it, or is refused.

One client made a payment and set a key in each MULTI, and recorded when it sent each and got the reply. Eight runs on the demo had steps of the clocks, outages, a killed leader, old disks, forced recoveries, leaderless snapshots, and slow and killed backups. They used directories and SeaweedFS, with and without encryption, and repositories of releases 1.2.0 and 1.3.0.

- There were 110 prunes, which deleted 67 snapshots, and others that were killed at random. Outside the tight loop beside a slow backup, each was followed by `verify`, and nearly each by a restore of every listed snapshot.
- All 250 restored clusters had the balances and keys that their postings gave, and lacked no payment but those that old disks or a recovery had lost. The 94 restores by time ended within 50 ms of the client's record.
- In a directory, with no backup beside it, a prune's counts and bytes were those of the files that went.
- In 69 more prunes, each manifest of five repositories was taken away in turn, and put back unless the prune had passed it. `verify` passed each time.
- A restored cluster's backup into the old repository was refused.

**Sixteen kept times were refused after a prune, and had been accepted before it.** In both runs the oldest snapshot that stayed had been taken while the clocks were ahead. The pruned log may have shown any earlier time, so the refusal is right, and each named the position that the time had given before. The manual now says so.

Two things weakened these runs. The first model forgot that a restarted demo has right clocks again, so one run asked for times that never were, and was repeated with the model corrected. And `holdout fault clock` stops the monotonic clock for the length of a step back. With that on every place, writes stop after some seconds, in release 1.3.0 too, so few payments followed such a step.

## Past balances, `captured`, exports and audits

Four clients paid, held, adjusted, drew on holds and refunded, while leaders and stores were killed, paused and cut off, and the clocks stepped. One run kept postings for 20 s, one began in release 1.3.0, and each ended with a restore.

- All 12,083 replies of ACCOUNT with AT agreed with a replay of the feed's amounts, including each nil, TRIMMED, FORKED and ERR. A dormant account had its balance when no posting was kept at all.
- All 11,111 values of `captured` agreed with what the clients had drawn.
- 37 periods that met, cut at precisions from a nanosecond to a tenth of a second, had exactly their postings and closing balances.
- In a cluster that began in format 6, the audit named the three old accounts, and passed with `--brought-forward`. They got TRIMMED before posting 1, and their balances from then on.

No run aimed at a gap in the feed.
