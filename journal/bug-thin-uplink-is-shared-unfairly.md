# A full, thin uplink is shared unfairly

[Windows of bytes](one-flow-control.md) have fixed this bug.

**Who found it.** An independent model testing the clients' commands saw it once at 1 and once at 4 Mbit/s. The model that looked into it repeated it twice at 1 Mbit/s.

**How it showed.** One host sent 2,080 writes and as many reads a second, and a second host sent 80 writes.

| on the demo, one run each | the first host's writes served a second | its reads | the second host's writes refused, of 1,120 |
|---|---|---|---|
| without the reads | about 600 | | 0 |
| with them | about 300 | about 500 | 65, all but one in the first 2 s |
| with them, and the nearest site leading | about 300 | about 470 | 96, all in the first 3 s |

In the second run, reads also waited up to 5.3 s for a while before they were refused. The cause of that was not found.

**Likely causes,** from reading the code.

- Reads make way by shrinking to the least window, of 128 commands. On such a link the writes' window falls to the same least, so the two share it evenly.
- A flood's first burst takes over 2 s to cross the link. The window shrinks meanwhile, so no host has a turn. The controller refuses every paced command that has waited 0.5 s, whichever host caused the wait.

**Still open.** No fix was attempted, for lack of time. The least window could be counted in bytes, and a host could be spared until it has had its turns. Both change how every overload ends, so they need all the overload runs.

**Tests.** `TestReadsMakeWayForWritesOnAThinUplink` and `TestAModestHostIsNotRefusedWhenAnothersFloodBegins` show those two rules, and are expected to fail.

Index: availability | on a full, thin uplink, reads do not make way for writes, and a modest host is refused as a flood begins
