# Machines with different first layouts counted different quorums

Fixed for clusters that are created in format 7.

**How it showed.** A new cluster had twins and an entry point in east, a site and an entry point in west, and an entry point in south. The machines in east were formatted and started
with a copy of the cluster file from before the regions were added. Status said HEALTHY. After a cut around east, alice paid her 100 to bob on one side, and the same 100 to carol on the other.

**Cause.** Each log derives the founding voters from its own file, and no entry of the log repeats them. In east all three sites voted, so the twins were a majority. Elsewhere the voters were one twin, the site in west and the panel.
A folder refuses a file that has changed since it was formatted, but no process compared its first layout with that of a peer. Files with different sites had the same flaw in release 1.1.0.
Regions made it likelier, because a label is easily added after the file has been copied, and changes no address that would give it away.

| option | verdict |
|---|---|
| Let every site vote at first, and have the leader vote the twins out | It mends only the labels. A leader with the old file would also keep both twins as voters for good, and overstate "can lose". |
| Send the fingerprint of the first layout in each hello, and refuse a peer that has another | Chosen. It covers places, ranks, regions and partitions, and the refusal says what to do. |

In the case above neither side now elects a leader, since every host is a suspect at first and too few of them answer.

**What it does not cover.** Machines that have the wrong file, and are enough to found a cluster by it, still found one of their own. The others then go on without them, so the cluster is not shown as healthy.
Status shows the refused links as cut, and only the logs of the processes give the reason.
Clusters in format 6 send no fingerprint, because release 1.1.0 could not read it.

**Test.** `TestPeersWhoseFirstLayoutsDifferRefuseEachOther`.

Index: the operator's commands | machines with different first cluster files counted different quorums
