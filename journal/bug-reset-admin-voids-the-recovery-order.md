# A new secret for the admin made a recovery's order void

**What remains of this is now [a limit of the fault model](limits-checked.md).**

**Who found it.** An independent model testing users and certificates.

**How it showed.** Three voters were frozen and cut off. The operator wrongly named them as destroyed, recovered, and then ran `holdout user reset admin`. The old voters woke and reached two entry points that had the order. They ignored it, and the same 100 were paid on both sides.

**Cause.** The order is signed with the admin's secret, and was checked against the users that the receiver has now. The mirror image is as likely: voters that are cut off miss a reset, and the recovery is then ordered with a secret that they never knew.

| option | verdict |
|---|---|
| Keep the public keys of former admins, in the file of users or in memory | A stolen secret could then sign orders after its reset. And it does nothing for the mirror image. |
| Heed an order without a valid signature if two places show it | The promise is that anybody who has the order stops the old voters. |
| Have the founder's log sign the order too, with its certificate | Chosen. It depends on no user. A log's key gains nothing, since every process already takes an era from any log. |

**Fix.** The founder countersigns the order as it begins the era, and the command hands that order to the others. Either signature will do. The certificate is checked as of the time at which it was issued, so the order outlasts it. A retired log's signature does not count.

**Cost.** It needs format 8, since release 1.2.0 would take the longer order for a forgery. The line `order` in a cluster file grows by the certificate and the signature.

**What stays.** A process can check neither signature if it has both other users and another authority than the order's. It then heeds only a peer that has not agreed with it since it started, or a log of the new era.

No rule at the receiver can close that. An order from an admin and an authority that it has never known is exactly what anybody can make with `holdout init`, and one from those that it has dropped is what a thief can make with the keys for which they were dropped.
Heeding either would let a gateway's key stop a running cluster, which [the manual](../docs/security.md#between-processes) rules out, and `TestOnlyALogOfTheClusterCanCountersignAnOrder` checks. `TestAnOrderOutlivesBothItsSigners` is expected to fail.

**Tests.** `TestAnOrderOutlivesItsSignersSecret` and `TestOnlyALogOfTheClusterCanCountersignAnOrder`.

Index: the operator's commands | after `user reset admin`, old voters ignored a recovery's order, and both sides paid
