# A recovery from stores that crashed apart can leave a transfer half applied

**Open.** It takes the last site, the loss of its log's disk, a crash of its stores at the same moment, and an operator's `--accept-torn`.

**How it showed.** [An independent review](bug-recovery-with-stores-ahead.md#the-attempt-to-break-it) recovered from stores that stood 5,152 writes apart. The total of all accounts was off by 1,588.
The command had given the number and the times of those writes, but could say neither which they were nor by how much the total was off.

**Cause.** Each store flushes at its own pace, and keeps only the newest value of each record. What lay between two stores' flushes was only in the log.

**Test.** `TestStoresThatCrashApartWithTheirLogKeepTheTotal`, which is expected to fail. Only the payee's store has flushed a transfer of 30, and accounts that were opened with 200 end with 230.

**What was tried.** A store whose log falls silent [keeps what it needs to go back](bug-recovery-with-stores-ahead.md) to a position that its site shares. That removes the tear if the stores run on, or are stopped with SIGTERM. It is in memory, so a crash loses it.
Accounts are also made to agree with their open holds, which mends an expiry but no transfer.

We then looked, by reading only, for a way to mend or measure the tear from what the disks have, and found none:

- The ids do not name the writes. One whose id belongs to the store that is behind leaves no record of itself, only a changed balance at the other. Whoever paid it, the disks are the same.
- There is no total to compare with. `OPEN` creates money, and nothing keeps the sum of what was opened. A new account with 30 looks the same whether it was opened with that, or opened with nothing and paid in the gap.

**Untried.** Each store keeps a checkpoint of its tables and ids at positions that the log names, and drops one only once every store of its site has a later one. A recovery would go back to the newest that all have, and lose the later writes whole.
That needs a change of protocol, a flush at an exact index, and room for the old files. A running total of what each partition's accounts have taken from each other's would only measure the tear.

**Until then** the command refuses without `--accept-torn`, and nothing is deleted. An older site or a backup loses more writes, but tears none.
