# Readdressing stopped the log of the only current copy

**Who found it.** An independent model testing the core.

**How it showed.** One of two sites was drained, and a store of the other died. Writes went on with the drained site's copy, and `safe-to-stop` refused its log. But `layout readdress` moved that log, and writes stopped.

**Cause.** [The guard](bug-readdress-stops-the-indispensable-log.md) took a log that does not vote to be out of service, and such a process may always move. But its stores can be in service, and stand still without it.

**Fix.** If a site that does not vote has a current store, its log moves only while the voters have every partition, with room. A dead site can still be moved.

**Cost.** The move is also refused if a second drained site has the copy, as `safe-to-stop` is.

**Test.** `TestADrainedLogIsNotReaddressedWhileItsStoresHaveTheOnlyCopy` fails without the fix.

Index: availability | readdressing stopped a drained site whose stores had the only current copy
