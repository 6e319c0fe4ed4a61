# Short holds can be made faster than the sweep releases them

**Open.** It is what remains of [short holds that stalled others' payments](bug-short-holds-stall-others-payments.md), which an independent model found.

**How it shows.** On two cores, one client made 54,000 holds a second with `EX 2`, and about 21,000 a second were released. The backlog reached 1.2 million, and took 25 s to clear after the flood.
Meanwhile every hold ends late, unless a command needs its money. A payer with over 4,096 open holds at one store has no proof of its own, so its declines wait for the whole backlog, and so does the rest of their connection.

**What was tried.** We guessed that the sweep lost its turns at the executor to the flood, and meant to give it a larger share. A trace of its rounds showed otherwise.
A round of 65,536 holds took 1 to 2.3 s, and the store's search took over three quarters of that, often all but 0.1 s. The leader had mostly run the last nominee within 30 ms of the answer's end, and asked again within 80 ms.
So no share at the leader bounds the backlog. The search is one goroutine of a store that the flood keeps busy.

**What might work.** Only slowing the making of holds gives a bound. The leader can slow only a gateway's whole stream, so a stuck sweep would then stop all payments.
The gateway could charge a client for the release of each short hold while the sweep is behind, but it does not know when that is. Neither was built.

**Test.** `TestAPayerWithVeryManyHoldsWaitsForTheSweep` in `sequencer`.

Index: time | short holds can be made faster than the sweep releases them
