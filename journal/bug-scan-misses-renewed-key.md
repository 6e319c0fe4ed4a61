# SCAN, DBSIZE and large reads decided expiry by themselves

**How it showed.** Some 4% of full SCANs missed a key that was renewed just before its deadline. In the case large-read-sees-expired-key, an MGET too large for the log returned a key 0.3 s after its deadline, while a GET got nil.

**Cause.** A key may be alive at a read's position and past its deadline at the present. Only the log knows whether it was renewed. A GET goes through the log then, but these cannot. SCAN and DBSIZE guessed that it had expired, and a large read, at its second attempt, that it had not.

**Fix.** One rule in `reads.evaluate`: no outdated reply is given out. A read that does not fit the log is asked again after 20 ms. It keeps the present of its first attempt, so that the log's time catches up however many keys go on expiring.

**Tests.** `TestOnlyTheLogDecidesWhetherAKeyHasExpired`, `TestAScanEndsThoughKeysGoOnExpiring`.

**Cost.** A page or a large read that meets such a key is fetched and paid for at least twice. While the log is held up it waits, and may get UNAVAILABLE.

## The attempt to break it

An independent review read the rule in `reads.evaluate`, and found no outdated reply that gets out. It ran no new case.

Index: commands and scripts | with large-read-sees-expired-key: reads that cannot go through the log guessed at expiry
