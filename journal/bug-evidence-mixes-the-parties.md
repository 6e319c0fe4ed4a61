# A backup of evidence mixed two parties of one site

**Found by** an independent model testing the copies of the data, on real processes.

## How it showed

The two copies of a site disagreed. The manual says to back up each party, and to compare its sums with the books. `--from ash/store-0` was refused, and `--from ash` gave sums that were neither party's.

## The cause

A backup spreads the partitions over all the stores of a site that have them, since it takes their copies to be equal. `holdout scrub --trust` had [made the same assumption](bug-disputed-partition-is-served.md#what-a-test-with-real-processes-found-afterwards), and only that command had been corrected.

## The fix

Both commands now ask `Ruling.PartiesAt` which copies a name means. With `--disputed`, `--from` takes a store, and refuses a site that has several parties.
Each partition with a ruling is read from that party alone, and the backup fails if the party is down. The rest comes from any store of its site, so the backup is whole and its sums can be compared.
If the store is no party in some disputed partition, the backup says which store stands in.

The command also asks the stores for the layout now, since no log may be up to tell it the rulings.

## Test and cost

`TestEvidenceComesFromOnePartyAlone` fails without the fix. An operator whose site has two parties must take two backups, as the manual always meant.

Index: the operator's commands | a backup of evidence mixed two parties of one site
