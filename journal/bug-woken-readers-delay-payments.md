# Readers that one payroll woke delayed another host's payments by seconds

**Who found it.** An independent model testing the clients' commands.

**How it showed.** A payment of 9,999 legs woke 2,000 readers in XREAD BLOCK. Another host's lone payment then waited 4 to 8 s, on two cores.

**Cause.** A reader renders its reply from the cache, and pays only afterwards. So dozens of them were rendering megabytes at once, and each step of the payment waited behind them for a core.

**Fix.** Replies of over 8 KiB to a blocking XREAD take turns to be rendered, on at most half of the cores. A reader first gathers its postings from the cache, so it needs one turn and waits for nothing in it.

| on two cores, one run each | longest payment | readers answered | the gateway's peak |
|---|---|---|---|
| before | 6.44 s | 1,997 in 17.4 s | 1,534 MiB |
| memory reserved before the turn | 0.11 s | 250, and 1,750 were refused | 318 MiB |
| memory reserved in the turn | 0.08 s | 2,000 in 11.0 s | 294 MiB |

The second row is commit 5ae74bec. It lost because those that waited used up the memory.

**The first version caused two bugs,** which an independent model testing the gateway's fixes found. Every large reply stood in one line, once for each segment of the cache, and nothing could end the wait.
Now a read without BLOCK takes no turn, and a reader passes its host's line before the shared one. The wait counts as a part of its block, so a close or a stop ends it, and the commands behind it keep their deadlines.

| one run each | the first version | now |
|---|---|---|
| another host's page of 200, while 5,000 readers are woken | 30.3 s, and the write behind it failed | 0.1 s |
| readers refused, of 2,000, if the payroll lies in two segments | 1,740 | 0 |

**Cost.** Many readers of large replies cannot use the other half of an idle gateway's cores. That was not measured. Payments and small replies cost the same.

**Tests.** `TestReadersThatAPayrollWakesTakeTurnsToRender` fails without the fix. `TestAHostsWokenReadersTakeOneTurnEachAndHoldUpNoOtherHost` fails without the hosts' lines, or if memory is reserved before the turn.
`TestOnlyABlockingReadWaitsForATurnAndNotOnceItIsInterrupted` fails if a page waits for a turn, or if the wait cannot be interrupted.

Index: availability | readers that one payroll woke delayed another host's payments by seconds
