# An independent test of the files of accounts

A model that had written none of [this code](accounts-leave-pebble.md) ran it on real processes beside release 1.3.0, and read it against each known hazard. No run of the real store gave a wrong answer. Reading found three faults, each of which a test then showed.

## What broke

| the fault | how it was shown | the rule now |
|---|---|---|
| **A pull that went on after a break saved a cursor past unsynced accounts.** A flush of Pebble's own and a crash then left the copy without them. | In process. The power cuts below did not meet it. The model that wrote the code fixed it at the same time. | Such a pull syncs with its first chunk. |
| **A second run of the roll passed its guard.** The scrub that refused had also repaired the first site, and no later site was compared. | Five sites, with a converter that drops one account. Three wrong sites outvoted both right ones, the unconverted one included, and the account was gone. | Each site after the first awaits a scrub. The same run is then refused before every site, and ends in a dispute that awaits the operator, with four right copies. It costs three more scrubs. |
| **A MANIFEST that lost the flush of a merge cost the newest table.** A merge moves no position, so the receipt agreed. Pebble deleted the table, and the store then refused for want of the replaced files. | In process. It takes a store that got no entry after the merge. | The files of accounts are checked before Pebble is opened for writing. |

No test fails if a view takes the files before Pebble. The code has the right order.

## What held

Clients knew every balance. They sent over 6 million commands, read all of 60,000 to 300,000 accounts back after each stage, and compared `ACCOUNTS`. About 6,000 answers of `ACCOUNT AT` were right, in format 9, which it needs.

| the case | how much |
|---|---|
| SIGKILL or SIGTERM during a conversion | 25 times. Release 1.3.0 refused the half-converted folder 7 times of 7, and changed nothing. The active format stayed 8 |
| Power cuts, by shutting ext4 down on a loop device without its journal's last writes | 201, during conversions, whole copies, returns and plain service |
| A full disk | five amounts of free space before a conversion, and three fillings after it |
| Returns, copies, moves and scrubs between old and new stores, with kills, and upgrades in the middle of a return | about 20 minutes, in part with binary names of up to 1,022 bytes |
| A forced recovery from a checkpoint of before the conversion | 4 times |
| A backup of new stores restored by 1.3.0, that one's by the new release, and that one's again | once each |
| Files of accounts with bad blocks, cut short, missing, exchanged or another store's | 9 times with peers, 8 times at the last copy, and 6 times in both of the last two. The last copy was exact 7 times. For an old bad block it refused, and deleted nothing |
| `holdout bench` on 1.5 million accounts, with stores of 48 MiB that converted and were killed 9 times | 150 s, with every balance right |

Three runs stopped on mistakes of the checker. It took as faults a store that its log had left behind, `ACCOUNT AT` refusing a time after the last posting, and a store that stops because a file is deleted under it. The manual promises all three.

Files of accounts of more than some tens of megabytes were not tried.
