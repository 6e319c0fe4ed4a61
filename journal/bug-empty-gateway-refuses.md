# A gateway on an empty folder does not ride out its first outage

**How it shows.** A gateway starts while there is no leader, with no kept time or one that is older than half of `id_retention`. It opens its port after 2 s. A command that then waits for the leader gets UNAVAILABLE, where a pause is promised.
It takes no effect. `TestAGatewayOnAnEmptyFolderRidesOutTheOutage` is expected to fail.

**Cause.** It is the price of [a fix against paying twice](bug-late-attempt-pays-twice.md#the-start-and-format-5), which is the worse bug. Take a second run, in which the gateway's time of day was ahead by `id_retention`, and it was frozen with its clock for as long
after the command came. All that the gateway sees is the same, and there the command must not run.

**What was tried.** A time that is [kept in the folder](bug-late-attempt-pays-twice.md#the-shut-port-broke-restarts) cures every other restart. A port that stays shut until there is a leader gives clients an error too, and no reason.

**Not tried.** Logs that do not lead could tell a gateway the time of their last entry, which would date its commands as a kept time does. That changes the protocol, and helps only while some log is in touch.

## The attempt to break it

An independent review wrote the test and the argument.
