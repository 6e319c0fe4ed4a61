# Replies that waited behind a command passed the limit on memory

**How it showed.** An independent review found it by reading. In an outage, each of many connections sends a GET, and behind it `COMMAND INFO` with 14,000 names, whose reply is 800 KB.
On the demo, 3,000 connections made a gateway hold 952 MiB, where the limit and its reserve are 768. With the fix it held 797, since each running reader may pass the limit by one reply.
No run took the process itself past 3.4 GiB. The budget for the gateway's own work, or its four shared cores, probably slowed the attack.

**Cause.** At the limit for waiting commands, only those for the cluster were refused. A reply that the gateway makes itself cannot be refused, and waits behind an unanswered command all the same. So does a refusal.
The empty places that a burst leaves in a connection's queue were not counted at all.

**Fix.** Once the limit and its reserve are used up, counting those places, a connection's next command is taken only when all before it are answered. Its reply then goes straight to the unread ones, which have a limit of their own.

**Tests.** `TestRepliesThatWaitBehindACommandStayWithinTheLimit`, of which both cases fail without the fix, and which ends with the healthy case; `TestTheEmptyPlacesOfAQueueCountAsItsMemory`.

**Cost.** While that memory is used up, a pipeline runs one command at a time. The cost in speed otherwise, a few additions for each command, was not measured.

## The attempt to break it

An independent review found a sibling. **One host's waiting replies could take the whole reserve,** which is meant for hosts that hold little, and another host's first command was then refused.
A host that holds over a quarter of the limit now goes one command at a time from an eighth above it. `TestOneHostsWaitingRepliesKeepNoOtherHostOut` fails without that. It costs such a host its pipelining a little sooner.

By reading, it found no deadlock: a reader waits only for a command that has been submitted, and each is answered by its deadline.
The empty places of queues still count only in all. So one host's bursts could, by reading, slow the pipelines of others for the seconds until those queues shrink. Nothing is refused for memory then.

A second review read that rule, and found no fault. A stale word only makes a reader wait for commands that it has submitted, and its next command renews it. The order of replies and their deadlines are as under the limit on all.
