# A new leader took 16 s to read the waitlist

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Who found it.** An independent model testing [the stored waitlist](bug-resent-payment-is-overtaken.md). That fix, 3ee744a8, caused it.

**How it showed.** After a restore with 32 stores in each site, 150,000 payments waited once, and all but one then succeeded. The leader's site died. Payments resumed after 16 s, and after 0.8 s if only one had ever waited.

**Cause.** A new leader reads the waitlist with a sweep of its own. That sweep had the pace at which one store's holds are released, which falls with the number of stores. But reading writes nothing, and needs no pace.

**Fix.** The reading has no pace, and takes 16,384 slots in each round trip. Removing the pace alone would not do: at 2,048 slots in a round trip, the longest waitlist takes 18 s if one store must be asked at another site, 70 ms away.

Moving items down into free slots would shorten the reading in the case that was found, but not if they all still wait. It was not built.

**Cost.** For up to 32 round trips, the reading takes all of the leader's room for prefetching. Other writes then fetch their records only at their turn.

**Test.** `TestTheLongestWaitlistIsReadFromDistantStoresWithinThreeSeconds` fails without the fix.

Index: availability | a new leader took 16 s to read the commands that wait
