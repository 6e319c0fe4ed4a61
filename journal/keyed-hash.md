# A secret in every hash of what clients send

**Problem.** A key's place came from xxHash with no seed, and so did its bits in the filters and its entry in the index of ids. We had thought of ids as random, but a wallet takes them from its payers.
xxHash can be inverted, so 20,000 ids with one hash take no time to make. The archive reads a block for each entry that matches, so a MULTI of 10,000 such ids, after another 10,000, asked for a hundred million
block reads. Writes stopped for 17 s on 32 cores. On four they stopped for over five minutes, since the leader repeated its fetch and then took it to every other site.

**Options.**

| | ns for a key of 12, 37 and 64 bytes | |
|---|---|---|
| xxHash with a secret seed | 5, 9, 10 | Inputs are known that collide under every seed. |
| Go's `maphash` | | Its seed cannot be stored, and the hash differs between machines. It remains right for tables in memory. |
| SipHash-2-4 | 12, 19, 30 | Made for this purpose, and analysed for it. Chosen. |
| Hash once at the gateway, and put the hash in front of the key | | No secret has to reach a store, but every key in the log and on disk grows by eight bytes, and an id's record has only twenty. |

The figures are from `go test ./internal/keyhash -bench .` on an AMD EPYC. We reckon with some ten hashes of each of 450,000 written keys a second and two of each of 600,000 read ones, which at 10 ns more is under a tenth of a core.

**The other two hashes.** The scrub's digest sums hashes of records, so a client could have hidden a difference between copies; it is keyed now. An id's record stands for its arguments by twelve bytes of SHA-256, and two
transfers that agree in those take only 2^48 tries to find. That is keyed too. It moved from the gateway to the executor, which deleted a field from the command, 13 bytes from each transfer on its way to the leader, and a SHA-256 at the gateway.
The price is one SipHash for each transfer on the executor, and that the packing of TRANSFER and HOLD is now a stored format, which a test pins.

**Where the secret lives.** It is in the cluster file, and not in the log or the layout: a restore needs it before there is a log, and layouts are shown to monitors. The danger of a file is that one machine gets another secret.
Its store would find no id, and every retry would be paid again. So folders and handshakes, which already carried the cluster's id, carry a fingerprint of the secret with it. A backup's manifest has the secret, and `init --restore` copies it.

**Left over.** The secret cannot be changed, even by a restore. A SCAN's cursor shows the top bits of a plain key's hash, so a client can pick plain keys for one partition by trying 256 for each. That is no worse than one hot key, and ids cannot be scanned.

## Fetches that nobody waits for

The attack outlasted its client because nothing was ever called off. The leader repeated a slow fetch, the store queued each repeat, and a fetch that had gone to another site still ran at the first.
We thought of giving each fetch a deadline, which needs no message. But the asker does not know in advance how long it will wait, and a fetch that needs longer than its deadline would never be done.
So the asker cancels, a repeat joins its original, and a deadline remains only for an asker that has died. A store looks between the steps of a long fetch, and not only before it.

Index: on disk | a secret in every hash of what clients send
