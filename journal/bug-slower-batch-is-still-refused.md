# An idle cluster refused a part of one batch that took over half a second to send

**Who found it.** An independent model testing the gateway's fixes.

**How it showed.** Of 200 commands sent over 0.6 s, 3 to 25 were refused, in each of three runs.

**Cause.** `SentOneBatch` allows half a second. After that the connection counted as a client that keeps its pace, even if it had long since stopped sending.

**Fix.** Two rules refuse such a client on an idle cluster. One sheds its scans at a third of the deadline, and the other lets its deadlines run out.
Each now spares a client that stopped sending before its first command reached that rule's age, and has been silent for half a second. The classes under overload are unchanged.

| refused, on the demo | sent over | before | after |
|---|---|---|---|
| 100 SETs and 100 SCANs | 0.6, 1.5 and 2.5 s | 64, 54 and 45 | 0 |
| the same | 4 s | 23 | 16 |
| 500 WATCH groups | 0.6, 2, 5 and 8 s | 290, 270, 204 and 179 | 0 |

A client that is still sending when a rule acts cannot be told from one that will never stop. So the batch of 4 s still loses scans, which is an open bug, and the edge for scans is at about 2.8 s.

| option | why it lost |
|---|---|
| Allow longer than half a second | A client that keeps its pace would have its deadlines restarted meanwhile |
| Spare any client that has fallen silent | When a long run at a fixed pace ends, its last payments would wait a round trip for each scan in its backlog |
| Go by the dates of the input alone | This was the first attempt. Input has no date while the reader waits behind a WATCH, so a steady client looked silent, as `TestABacklogThatGrowsInTheReaderShowsAClientThatKeepsItsPace` showed. Dating it sooner would also change the classes under overload. Growth of the unread input now counts as sending |

**Cost.** A client that keeps a pace for a few seconds and then stops is slowed instead of refused. The 500 groups took 22 s. Payments beside steady DBSIZEs waited 3.4 s before and after, in runs of 6 and 15 s, and none failed. Each connection takes 24 more bytes.

**A later look.** Scans that are [read ahead](bug-scans-cost-a-round-trip.md) hold nothing up, and so are never shed. In format 10, batches of 100 and 400 such pairs over 4 s, and of 400 over 8 s, lost none on the demo, in one run each.
The rule still acts on scans and large reads that are not read ahead. We found none that needs no guess. Shedding them later only moves the edge, and makes the payments behind a steady client's scans wait as much longer. Never shedding them lets those payments meet their deadline.

**Test.** `TestOneSlowBatchOnAUsedConnectionIsNotRefused` fails without the fix. It used to judge the client at the instant of its last piece, when neither rule acts and no silence can have shown. It now tries both rules when they act, on that batch and four other senders.
`TestABatchThatIsSentWithinTheDeadlineLosesNoScan` shows the scans that are still lost, and is expected to fail.

Index: availability | an idle cluster refused a part of one batch that took over half a second to send; open for scans, beyond 2.8 s
