# Two moves in quick succession can stop writes

**Fixed.**

**Who found it, and how it showed.** An independent model testing [the guard on readdressing](bug-readdress-stops-the-indispensable-log.md) had two sites. With `--no-wait`, it readdressed one site's log, and then at once the other's store.
Both commands succeeded, and writes stopped. With 10 s between them, the second was refused. Release 1.2.0 stops too.

**Cause.** The leader counts on a process until it notices that it has gone, even if its own change of the layout has just stopped it.

**Fix.** Every log notes when a layout gives a process other addresses, since the move may end the leader itself. For 5 s, which covers the slowest stop and the silence after it, the leader leaves that process out of what is in service, for "can lose" too.
A change that is safe without it goes ahead. Any other is answered "not now", and the command asks again until the usual rules can tell. A store also no longer counts as a spare while its log is out of touch.

A retirement or a drain had the same gap, because the voting core times those by what it last heard of the stores. Both now wait out the 5 s.

**What was not built.** The first idea was to count on a process once it is heard at its new address. But peers are known by name, the old process can still call out while it stops, and a gateway may change only its address for clients.
Making every second move wait was simpler, but would add 5 s for each store when a whole site moves.

**Tests.** `TestASecondMoveDoesNotCountOnTheProcessThatTheFirstStops` now makes real changes, in five orders. `TestOnlyWhatReliesOnAMovedStoreWaitsOrIsRefused` covers status, a harmless second move, retiring and draining.

**Cost.** Some commands wait for up to 5 s after a move, and "can lose" can be too low for as long.

Index: replies | the leader counted on a process that it had just moved
