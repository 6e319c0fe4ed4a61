# Old refunds stopped expiry on an idle cluster

**Who found it.** An independent model testing the system's limits.

**How it showed.** A new cluster took 1.5 million refunds, and was left idle. Holds were then released 21 to 38 s late, and payments that lacked funds got `UNKNOWN`. The log and the store used two cores.

**Two causes.**

1. The time at which to look at a refund's sums again was taken from the horizon. That stands still while a cluster is younger than its retention, and after the retention is raised. So the record came due again and again, and was rewritten each time.
2. Holds with very long names share a queue with those sums. To prove that none of them is due, every search for holds read every due record of that queue. It also took turns with the other search for one lock.

**Fix.** The wait now goes by the uptime and the retention. Large holds are a queue of their own, with its own starting point and lock. The key tells whose an entry is, so the search reads no other record, and passes each such entry once.

We did not give that queue its own keys in Pebble, since release 1.4.0 would then miss those holds. We first changed the wait in every format, which old releases read well. But the golden files of formats 7 and 8 fix the bytes that a refund writes, so it begins with format 10.

The same case now releases holds within 0.4 s, answers every payment, and uses 0.18 cores.

**Tests.** `TestTheSumsOfARefundAreRewrittenOnlyWhenSomethingHasChanged` and `TestTheSearchForHoldsReadsNoOtherRecordThatIsDue`.

**Cost.** After the retention is shortened, such a record keeps its room until the time that the longer one gave it. That was already so in a cluster that is older than its retention. After a restart, the first search passes the keys of the whole backlog once.

Index: availability | refunds' sums were rewritten without end, and the search for due holds read them all
