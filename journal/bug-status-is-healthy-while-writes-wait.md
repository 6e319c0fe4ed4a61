# Status said HEALTHY, or blamed the gateways, while writes waited for a redo log

**Who found it.** An independent model testing hung disks at the last sites.

**How it showed.** The only store's syncs hung. Status said "HEALTHY: writable", and the next write got UNKNOWN. With two sites, one store that hung and one that was dead, it said that no gateway was in touch.

**Cause.** Status took the gateways' word, and a gateway notices the wait only while it has a write under way. It also took a site with no lagging store for one that keeps up, even if its store was dead.

**Fix.** Writes are awaited if some partition of a lagging store has no running store at a voter that keeps up. Status is then NOT WRITABLE, whatever the gateways say.

**Cost.** None.

**Test.** `TestStatusIsNotWritableWhileTheNextWriteWouldWaitForARedoLog`.

Index: the operator's commands | status said HEALTHY, or blamed the gateways, while writes waited for a store's disk
