# Replies that waited behind a command passed the limit on memory

The fix, its tests and these measurements come from commit cd3299e.

**How it showed.** A review found it by reading. In an outage, each of many connections sends a GET, and behind it `COMMAND INFO` with 14,000 names, whose reply is 800 KB.
On the demo, 3,000 connections made a gateway hold 952 MiB, where the limit and its reserve are 768. With the fix it held 797, since each running reader may pass the limit by one reply.

**Cause.** At the limit, only commands for the cluster were refused. A reply that the gateway makes itself cannot be refused, and still waits behind an unanswered command. So does a refusal.
The empty places that a burst leaves in a connection's queue were not counted at all.

**Fix.** Once the limit and its reserve are used up, counting those places, a connection's next command is taken only when all before it are answered. Its reply then goes straight to the unread replies, which have a limit of their own.
This cannot deadlock, because a reader waits only for commands that it has submitted, and each of those is answered by its deadline.

**What the first fix missed.** One host's waiting replies could take the whole reserve, which is meant for hosts that hold little, and another host's first command was then refused.
So a host that holds over a quarter of the limit goes one command at a time sooner, from an eighth above the limit.

**One addition.** After a storm, the empty places alone can use up the memory, and would have slowed every pipeline for seconds. While the memory is used up, a queue now gives them back at once.

**Cost.** While that memory is used up, a pipeline runs one command at a time. Otherwise it costs a few additions each time a connection advances.

**Tests.** `TestRepliesThatWaitBehindACommandStayWithinTheLimit`, `TestTheEmptyPlacesOfAQueueCountAsItsMemory` and `TestOneHostsWaitingRepliesKeepNoOtherHostOut`.

Index: replies | replies behind an unanswered command passed the limit on memory
