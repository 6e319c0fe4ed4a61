# A forced recovery loses all that a slow store lacks, if the sound copy is lost too

**This bug is open, and it loses data.**

**Who found it.** An independent model that tested [the bound on a forced recovery's loss](bug-slow-stores-lose-more.md) on the real programs.

**How it showed.** One store's syncs hung, while another copy kept up. That copy was then destroyed, and the slow store crashed and lost its log before its sync returned. The manual promised that `holdout recover` loses at most 3 s. Status's headline had said HEALTHY, and "can lose 1" for two sites.

| layout | sync | acknowledged payments lost |
|---|---|---|
| two sites | 20 s | 18.4 and 18.5 s |
| two sites | 65 s | 61.1 s, or 8,823 payments |
| one site with two copies | 20 s | 18.4 s |
| the same | 8 s | 7.3 s |
| each of the two | 10 ms | 0.6 and 0.7 s |

With two copies at one site it can take the loss of one machine, which has the log and the sound store, and a crash of the other.

**Cause.** Writes wait only for [the best voter's store](../internal/lognode/copies/logged.go) of each partition. A store whose redo log is a minute behind still applies entries and serves, so its site keeps its vote. Once it is the last copy, new writes wait for it, but those that it lacks are already acknowledged.

**Options.** We weighed these by reading, and built none.

| option | why not yet |
|---|---|
| Wait for the slowest voter's store | It is a small change, and keeps the bound. But one hung disk would stop all writes, beside four sound sites |
| The same, only while fewer than three sites vote | One hung disk still stops two sites, or two copies. Sites that are lost together pass it by |
| Count a store that is past the bound as lagging, so that its site loses its vote | Status would be honest, but nothing is saved: a recovery from that store loses the same writes. Its site's log, which was sound, would also stop counting, so the loss of the other site alone would then need a forced recovery. With two copies at one site there is no vote to take |
| Wait for the slowest store until it has been taken out of service, and then go on | The bound would hold for every store that counts. It pauses writes for each hang, and needs a rule for the return. This seems the right one, and needs runs of the simulators with slow disks |

**Meanwhile.** Status names a store whose redo log is over 3 s behind, under HoldoutWritesSlow. Treat it as a copy that needs its log, and mend its disk.

**Test.** `TestNoWholeVoterLacksAMinuteOfWritesInItsRedoLogs` is expected to fail. It shows the leader's rule, and does not run a recovery.

Index: the last copy | open: a forced recovery from a store with a hung disk lost 61 s, since writes had waited only for a copy that was then lost
