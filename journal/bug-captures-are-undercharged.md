# Captures between long names cost more than they are charged

**How it shows.** No command should allocate more than 32 times what it is charged, plus 256 KiB. In format 7, a MULTI of 1,000 captures between accounts with names of 1 KiB is charged 139,992 bytes and allocates 12.5 MB, which is 89 times as much.
So such a client gets more of the executor's time than its share. No answer is wrong. What that does to other clients' waits has not been measured.

    go test ./internal/engine -run TestNoCommandAllocatesMuchMoreThanItIsCharged/format-7 -v

**Cause.** A CAPTURE names only its hold, and is priced at the gateway, which has not seen the hold's accounts. [The ledger](ledger-commands.md) keeps both names in the posting and in the id's record.

**How it was found.** The test's limit had been raised for this one case, and a review of the changed tests came upon that.

**Fix.** If the names of a hold's accounts come to over 512 bytes, a quarter of their length counts as a value that CAPTURE, RELEASE or ADJUST reads. The leader defers a command that has not paid for it, before it copies anything.
The gateway sends it again at the true price. From then on that connection pays 512 bytes more for each such command at once, so only its first takes a second round trip.

**Not chosen.** A fixed surcharge of about 250 bytes would meet the limit, but every ordinary capture would pay it, and scripts that fit their budget might not. Allocating less cannot meet it: the record and the posting alone take 4.2 of the 4.5 KB that are allowed.

Index: commands and scripts | captures between long names allocated more than they were charged
