# Windows that shared a leader swung, and starved some gateways

## How it showed

At the peak, with clients that retry on a timeout, sites returned and another was lost. One gateway then finished no write for 15 to 25 s.
That run was not repeated for this entry, so what follows are faults that can cause it, and not proof that they did.

Each window had been tested alone. We modelled twelve of them before one leader that answers 150,000 writes a second in 45 ms, with each wanting three times its share of 12,500.
The model is `TestWindowsThatShareALeaderKeepItsQueueShortAndStarveNoShard`. A right controller would hold 195 ms.

## Causes

1. **The windows swung.** Each period corrected the whole error, but the latency shows a change only a period later. It went between 100 and 650 ms for ever, and small windows kept losing.
2. **A queue was taken for the floor.** A change of leader or of voters makes a window forget its floor. Under load the next answers have all queued, so each change added to the latency for good. Sites that return change the voters several times.
3. **The gateway whose clients timed out gave its share away.** It lowers its target, but the queue is the other gateways', so it shrank to its least and got no faster answers. Its clients then went on timing out.
4. **A way that became slower by just over the target closed the window for ever.** It settled a little above its least, and only at its least did it conclude that the floor had risen. A disk that is busy with a copy could do that.

## Options

Each cell is the worst latency in ms, and the writes a second of the worst shard, from 90 to 100 s into the run. Each column adds one change to the one before.

| trouble | before | half steps | floor bounded by the network's | shrinking undone if futile | raised floors probed | growth by square root |
|---|---|---|---|---|---|---|
| none | 647; 303 | 197; 8,570 | the same | the same | the same | 199; 10,542 |
| the voters change three times | 794; 6,961 | 627; 8,787 | 212; 8,874 | the same | the same | 214; 10,326 |
| a new leader starts cold | 1,006; 475 | 615; 9,601 | 212; 7,973 | the same | the same | 214; 10,337 |
| ten of twelve forget their floor | 995; 591 | 348; 4,697 | 212; **455** | 212; 8,056 | 227; 7,844 | 253; 9,299 |
| one shard's clients time out | 578; 182 | 197; 239 | the same | 208; 8,330 | the same | 211; 9,092 |
| writes slow down by 165 ms | 210; 264 | 210; 512 | the same | 212; 9,372 | the same | 214; 10,443 |
| a stall of 455 ms fades over 5 s | 946; 881 | 283; 9,854 | the same | **573**; 6,728 | 251; 2,285 | 258; 4,606 |
| writes slow down by 255 ms | 563; 2,190 | 377; 9,257 | the same | 377; 7,877 | 480; 5,427 | 480; 7,986 |

All five changes were kept. Two of them made one case worse (in bold), which the next one mends.
The probe has a cost, in the last row: while the way is really slow and the window is full, it runs at a quarter for three periods in every 5 s. All gateways probe at the same moment of the log's time, since one alone cannot drain a queue that they share.

Afterwards, half steps were limited to when there is a queue, so that a bulk load gets its window as fast as before. The model's results hardly changed.

## Wrong guesses

- **That the floor was the whole cause.** Bounding it alone left the swing, and a worst shard of 262 to 577 writes a second.
- **That raising a floor by less would stop floors from pushing each other up.** With an eighth of the target as room in place of a half, the swing stayed, and a window that had closed took longer to open: under 3,000 writes a second for each shard 10 to 20 s later.
- **That the leader dropped one gateway's batches.** By reading, it makes light batches wait and drops none.

## What is left

The model has no noise and no reads. It has not been compared with many gateways on separate machines.

Index: replies | windows that shared a leader swung, took a queue for the floor, and gave their share away
