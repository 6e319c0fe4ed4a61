# Counting whole regions

**The problem.** Operators put a site and an entry point in one data center, where they die together. "Can lose" only ever lost sites, so it was too high for them.
Three data centers with a site and an entry point each were told that they could lose two. After the first loss, two sites and two witnesses are left, and the top-ranked site
takes the third seat of the panel. Its data center then has two seats of three, and its loss stops writes. The true number is one.

This entry is about the labels, the policy and the status. The voting rules for twins are in [the protocol](../docs/protocol.md), and the manual is [regions.md](../docs/regions.md).

## What `can_lose` means

| option | why not, or why |
|---|---|
| Keep it for sites, and add a number for regions | Every script and person that reads `can_lose` would go on getting the number that is too high. |
| Count regions, and nothing else | In the last region it is 0, although either twin can die. That is the state in which an operator most needs to know. |
| **Count regions, take the lower of that and the count of sites, and add `can_lose_sites`** | `can_lose` is still a number of sites that can be lost, so it keeps its meaning. The metric `holdout_cluster_can_lose_sites` keeps its own, and there is a second one for regions. |

An entry point without a region is not counted as a loss. The first plan treated it as a region of its own, like a site. But then the first label in the default demo would take
"can lose" from 4 to 2, because three entry points have all the gateways. That is true, but it is a different question, and adding a twin would seem to have made things worse. `holdout init` names the entry points that it left out.

A region that has only a witness does count. So three regions and a tie-breaker can lose two, whichever two.

## The search

The search plays every order of losses through the policy itself. Three things had to change.

- **Gateways die with their region.** That changes whom each site could serve, and so who would lead. Each set of lost gateways gets a graph of its own.
- **Standbys are left out.** The search counts on no repair, and taking a standby in is one. Each would also double the number of states. So `can_lose_sites` is 2 for three pairs of twins, where five sites could die.
- **Regions of one shape are alike** while all links are sound, so only the first and the last of each shape are tried, as for sites.

| regions, each with twins and an entry point, and one tie-breaker | 3 | 5 | 12 |
|---|--:|--:|--:|
| time for one status, ms (`go test ./internal/voting/policy -bench Region`) | 0.14 | 0.70 | 18 |

The search loses either regions or sites, and never a mixture. `TestCanLoseIsNeverTooHighOnAnyLayout` tries every mixture on 400 random layouts, with the standbys taken in, and finds none that is worse.

## The panel

More witnesses can be worse. With two witnesses in the first of two regions, one in the second and one elsewhere, the first region has three seats of five, counting its site's.
Without one of its witnesses, no region has more than one of three. So once two sites or fewer vote, the policy may leave out a witness that shares a region. Status calls it `surplus`, and raises no alert.

The policy compares arrangements by the sites whose loss is fatal, then by the regions, then by the witnesses. Counting the sites of a fatal region instead would make two twins look worse than one site.
It never goes below one outside witness for two regions, or two for the last region, because they also guard against old disks. Without that floor, the best way to survive the loss of the witnesses' region is to have no witness.

## Names and files

A region may not have the name of a place. `holdout fault`, `--ignore` and `downfall` then need no way to say which is meant.

Release 1.1.0 would ignore a region in a layout, and let both twins vote. So a layout with a region or a lone witness is invalid before format 7, and the labels are part of its fingerprint.
A hand-written file with regions must state its format: `holdout format` takes a file without one to be of the newest format, but `holdout serve` takes it to be of the oldest.

## No fault switch, and the default target

`holdout serve` refuses the demo's clock flag unless the cluster is named `demo`, has only loopback addresses, and has every place behind the link simulator.

Commands fall back on the demo in `./holdout-demo`, which the README relies on. An environment variable for the real cluster was considered, and rejected: with it set, a pasted
`holdout drain chi` or `holdout bench` that was meant for a demo would reach production. The command now says on standard error when it has fallen back.

## What the tests found

The rules held on real processes at the first attempt: [the drill](earlier-measurements.md#results-regions) passed in all 14 variants, and so did 90 schedules of the real servers under virtual time
(`go test ./internal/lab/clustersim -run TestRegions -schedules 45`). Two faults were in the tests.

- The drill first struck the log that led, and then the one that followed. That was the same log, since the lead had moved, so the other never died. It now strikes the follower first.
- Three of these clusters side by side on three cores, with 75 processes and one process for all their links, never kept a leader for six minutes. No fault had been made yet, and one cluster on the same cores is healthy.
  Two of those runs were also called wrong, for a nil from LOOKUP. The checker took every nil for a malformed reply, and about 350 requests in each had never been answered, for which nil is right.
  That is the likely cause, but it is not proved, because the checker did not say which id it was. [It does now](changed-fault-tests.md#regions).

Index: who is in charge | counting whole regions in "can lose", and why a healthy witness may be left off the panel
