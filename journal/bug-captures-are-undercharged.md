# Captures between long names cost more than they are charged

**How it shows.** No command should allocate more than 32 times what it is charged, plus 256 KiB. In format 7, a MULTI of 1,000 captures between accounts with names of 1 KiB is charged 139,992 bytes and allocates 12.5 MB, which is 89 times as much.
So such a client gets more of the executor's time than its share. No answer is wrong. What that does to other clients' waits has not been measured.

    go test ./internal/engine -run TestNoCommandAllocatesMuchMoreThanItIsCharged/format-7 -v

**Cause.** A CAPTURE names only its hold, and is priced at the gateway, which has not seen the hold's accounts. [The ledger](ledger-commands.md) keeps both names in the posting and in the id's record.

**How it was found.** The test's limit had been raised for this one case, and a review of the changed tests came upon that. The old limit is back, as an expected failure. The raised one stays as a ceiling.

**Not tried.** A fixed surcharge of about 250 bytes would meet the limit, but every ordinary capture would pay it, and scripts that fit their budget today might not. The leader could instead defer a capture whose names are long, as it does a command that meets a long value.
