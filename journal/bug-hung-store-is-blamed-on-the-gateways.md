# Status blamed the gateways when writes waited for a store's disk

**Who found it.** An independent model that tested [the wait for redo logs](bug-slow-stores-lose-more.md) on the real programs.

**How it showed.** Each sync of the last site's store took 40 s. The headline was "no gateway is in touch with the leader", and the remedy "All that is needed runs". The gateway served every read, and only a lower line named the redo log.

**Cause.** A leader that holds commands back for the redo logs still calls itself writable. Status had only one explanation for a writable leader with no writable gateway.

**Fix.** If every voting site has a store whose redo log is past the bound, [status](../internal/operator/admin/slow.go) gives those stores as the reason, and says to mend their disks. It costs nothing, since the stores already reported their lag.

**What remains.** The client's error says only that the leader is heard but does not answer writes. A write that was sent before the gateway noticed gets UNKNOWN, since it may still run.

**Test.** `TestStatusNamesTheRedoLogsThatWritesWaitFor` fails without the fix.

Index: the last copy | status blamed the gateways while writes waited for a hung store; it now names the store
