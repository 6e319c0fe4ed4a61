# A bad sector was a crash loop, and any unexplained error was taken for damage

**Fixed.** This entry is about stores.

**How it showed.** A review of what Holdout assumes about Linux and Pebble found both faults, and reproduced them.

- With EIO on the reads of one table, a store exited, and failed at every later start, although another site had a good copy.
- A record of 5,000 bytes that was given to the archive of ids took the store out of service as "damaged". Every site applies the same entries, so one such mistake in the program would have condemned every copy at once.

**Cause.** One rule was wrong in both directions. An error with an error number counted as a failed disk, and any other as damage. But an unreadable sector gives EIO, and so does a failed checksum on btrfs or ZFS.

**Fix.** Package `store/damage` has the only rule, for Pebble and for the ids.

| error | means | the store |
|---|---|---|
| a failed checksum; a file that is missing, has the wrong size or is another store's; EIO or EBADMSG on reading a file | damage | goes out of service, deletes nothing, and repairs itself |
| any other error number, and any failed write or sync | the disk or the system has failed | stops |
| anything else | unknown | stops, and says that the cause is unknown |

The error number alone cannot tell a read from a write, and Pebble reports both through one callback. So the store's file system marks the errors of reads where they happen.
Pebble leaves some real damage unmarked, such as a table of the wrong size. The store now finds that evidence itself: it compares the sizes, and reads the MANIFEST's records if Pebble will not open.

| unreadable file | remedy |
|---|---|
| a table, the MANIFEST, a file of ids | a copy from peers, as for a failed checksum |
| the index of the ids, the receipt, the list of tables, the name of the backup that the store came from | it is made again |
| the order of a recovery | it is void, as one with damaged contents is |
| `identity.json` | it is made again from `identity.copy`. To write it from the command line's arguments would have let a process take up another's directory |

**What the plain fix would have cost.** A network disk that is away for a moment gives EIO too. The crash loop got over that by itself, but a condemned last copy would have waited for an operator.
So a store that no peer can supply repeats the very read that failed, and opens its database again once that succeeds.
To reopen it at intervals without such evidence was rejected on paper, because that would keep interrupting a salvage that takes hours.

**Smaller faults of the same review.**

| fault | now |
|---|---|
| A salvage found the tables of the wrong size by searching the text of Pebble's error | it compares the sizes itself |
| A failed `statfs` reached the store as Pebble's background error, and stopped it | Pebble is told that the free space is unknown |
| The end of a flush set the unflushed bytes to zero, although more had arrived during it | each batch counts until a flush has its sequence number |
| The checks know no blob files | value separation is turned off explicitly |

Two were left, because neither gives a wrong answer or stops a store. The patrol reads through the page cache, so it finds a bad sector under a cached page only once the page is evicted.
The store also still deletes Pebble's OPTIONS files and makes its markers again. `TestNoDamageToAFileOfTheLastCopyCostsAnother` would notice if a new Pebble changed them.
Both were [taken up later](store-packages.md#what-the-store-assumes-of-pebble).

**Tests.** The six in `internal/store/unreadable_test.go` all fail without the fix. `TestAnUnreadableIdentityIsMadeAgainFromItsSpare` covers the identity. The errors are injected into the file system's interface, and no real bad sector was tried.

Index: the last copy | a bad sector kept a store from starting, and any unexplained error was taken for damage
