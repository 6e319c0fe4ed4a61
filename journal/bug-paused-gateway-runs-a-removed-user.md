# A gateway that had stalled ran a removed user's command

**This now holds only in format 8.** From format 9, [the leader turns a removed user away](leader-turns-away-a-removed-user.md).

**Who found it.** An independent model testing [the fix for a gateway that was away](bug-removed-user-is-admitted.md).

**How it showed.** A gateway was stopped for 1.45 s, and meanwhile only the logs got the file that removed a user. That user's INCR ran when the gateway woke, in 5 of 8 tries.

**Cause.** A log names its file when it connects, and connections survive a stall of under 2 s. The logs were calling with the new file, but the gateway sent the command before it had finished those handshakes.

**Fix.** After a stall of over a second, the gateway asks the leader for its file before it sends anything new. It [now asks the followers too](bug-stalled-gateway-asks-only-the-leader.md). It then fails the waiting commands of a user who is gone.

Naming the file in each pulse would not do, since the gateway can send before it has read the pulses that piled up.

**What is open.** The command can still run after a shorter stall, if the leader takes over a second to show its file, or if it was sent into a cut of under 2 s. Those belong to [the known issue](bug-removed-user-is-admitted.md) of a process that has yet to hear from a log. Only a leader that checks each command's user could close them, and most commands carry none.

**Cost.** With TLS and from format 8, such a stall is longer by one short connection to the leader, and by at most a second. Otherwise it is one comparison for each reading of the clock.

**Test.** `TestAStalledGatewayAsksForTheUsersBeforeItSendsAnything` fails without the fix.

Index: availability | a gateway that stalled ran a removed user's command
