# An idle cluster refused HOLDS that followed payments

**Found by** an independent model that checked a record of all commands.

**How it showed.** One connection sent 50 payments a second, each followed by HOLDS of its payer, who had no hold. Then 87 to 89% of the HOLDS got UNAVAILABLE, and the payments were 3.7 s late, in three runs of three. With HOLDS of an account that did not change, nothing was refused.

**Cause.** Among writes, HOLDS is read ahead, and confirmed by a digest of the payer's whole record. So any payment voids it, even one that touches no hold. Each HOLDS then [costs a round trip, as a scan does](bug-scans-cost-a-round-trip.md), and a connection that falls behind is refused.

**Fix.** From format 10, a digest that differs no longer voids the page. The leader answers with the payer's holds that have changed since, and the gateway [revises its reply, as for a scan](bug-scans-cost-a-round-trip.md#the-third-fix-revise-the-page).

| option | |
|---|---|
| confirm an empty page by the held amount still being zero | Helps no account that has a hold. Not built |
| a version in the account that only holds change | Changes every record of an account, and a connection's own holds would still void its pages. Not built |
| always note the changes of holds | Each step of a hold would copy its record on the executor's goroutine, for a command that few pipeline. Not built |
| **note them for a minute after a check has asked** | Otherwise a step only stores its stamp. The first check after a quiet minute fails if any hold has changed, and costs a round trip. Chosen |

A reply with fewer holds than COUNT says that there are no more. So a page is read ahead with 100 to spare, and the leader defers the check if more than those have ended.

| one connection on the demo for 8 s, each after a payment | a second | refused | median payment | slowest |
|---|---|---|---|---|
| HOLDS of the payer | 50 | 0 | 0.12 s | 0.32 s |
| a HOLD, a RELEASE and HOLDS | 100 | 0 | 0.17 s | 0.43 s |
| the same with COUNT 20, as the open holds grow to 900 | 100 | 0 | 0.18 s | 0.45 s |

Each is one run on three cores, where a payment alone takes about 0.08 s.

**Cost.** A page that is read ahead has up to 100 more holds. While somebody pipelines HOLDS among writes, the leader copies each changed hold, and keeps up to 2 MiB of them. Before format 10 the bug remains.
The first version read the keys of every planned step before it asked whether holds were being noted, and kept each noted name in a buffer of its own. The executor then took 9 to 24% longer in three pairs of `BenchmarkTheUsualMix`, where stages that had not changed differed by up to 18%. Without those cache misses it took 1,019 and 1,061 ns a command, against 1,072 before the fix.

**Tests.** `TestAPaymentThatTouchesNoHoldLeavesHOLDSReadAhead`, `TestAHOLDSThatWasReadAheadOfAChangeIsRevised`, `TestRevisedPagesAreThoseThatAReadAtTheirConfirmationWouldGive` and `TestAConfirmationIsDeferredIfTheGatewayCouldFallShort`.

Index: availability | any payment voided a HOLDS that was read ahead, which then cost a round trip
