# The engine: commands, records and streams

One goroutine at the leader runs every write, so its cost per transfer caps the cluster. The [commands](../docs/commands.md)
also leave some corners open. These are the choices, and why.

## A command is its own encoding
A struct of slices would cost the leader several allocations a command, to decode it and to put a namespace before each
key. Instead the gateway packs a command once, with the namespaces in place, and the leader walks those bytes. The
price is a second check at the leader (`validate.go`), since a frame could otherwise carry a negative amount.

Effects of the unfinished entry sit in a small open-addressed table with an undo list. The undo list serves three needs:
all legs or none, a MULTI whose reply is too large, and a batch that would outgrow a frame.

`go test -bench . ./internal/engine`, on a shared and busy 32-core Xeon with GOMAXPROCS=6:

| work, for one transfer | time | allocations |
|---|---|---|
| leader: last check for missing keys, run, record the reply, encode the entry | 950 ns | under one (321 bytes, from shared chunks) |
| gateway: parse, fingerprint, pack | 326 ns | one |

A transfer logs 94 bytes there, with 16-byte ids and a third of the payments going to one account. The benchmark's view
answers from a constant, so **the leader's real lookups come on top**. Nothing has been tuned, and no other layout was
measured. In the profile, walking commands (`unpack`, twice each) is 12% and the table of changes about 10%.

## An id keeps a fingerprint, not its arguments
Ids are most of the data, and a transfer may have 10,000 legs. So the record holds 12 bytes of the SHA-256 of the
arguments. A fast hash was rejected: a collision answers "done" for money that never moved, and a client can craft one.
The gateway computes it. The cost is that LOOKUP cannot show the legs of a transfer.

## A hold can always come back
If a credit were checked against `available` alone, an account could fill up while money was held, and the expiry would
have nowhere to put it and nobody to report to. So credits are checked against `available + held`. A CAPTURE that would
overflow the payee is an ERR, and the hold stays open.

## Expiry
A key is dead once the log's time passes its deadline, swept or not. It then counts as a tombstone stamped with that
deadline, which is exactly what a sweep writes, so WATCH cannot tell whether one has run. Deadlines are in
milliseconds, because Redis accepts lifetimes that overflow nanoseconds.

A hold is different: to show it expired, BALANCE would have to find all of an account's holds. So it reads `held` until
its money is really back. A CAPTURE or RELEASE that comes between the deadline and the sweep expires it on the spot.

Tombstones last ten minutes, a constant: two leaders with different settings could miss a change. EXEC fails without a
conflict only if the watch is older than that and the key has no record.

## Sizes
A short command can move much data: EXPIRE rewrites a whole value, and a pipeline of GETs behind a write is recorded with
its batch. A command that would reply or write over about 64 MiB is undone and gets ERR. Once a batch has used 4 MiB
it stops, and the gateway sends the rest again. The first limit, 132 MiB and then UNAVAILABLE, failed: see [gateway.md](gateway.md#what-the-real-cluster-taught-us).

Weak spot: DEL, EXISTS and STRLEN fetch whole values though they need only the head of each record.

## The corners that were left open
- After RELEASE of an unknown id, CAPTURE gets SETTLED (its state is `released`), and TRANSFER gets IDCONFLICT.
- `CAPTURE id` and `CAPTURE id <the whole amount>` are the same capture. Above the amount of a *settled* hold, SETTLED outranks ERR.
- Between NOFUNDS and an overflow, the earlier leg decides.
- In a MULTI, a size limit dooms the transaction as a wrong arity does. A bad amount fails only its own command, as a bad integer does in Redis.
- An opening balance cannot be negative, even for an UNLIMITED account.

## Checked against Redis 7.0.15
`go test ./internal/lab/differential -seeds 40` passes: 80 random sequences of 300 pipelined bursts, half in RESP3.
Its first run found two differences, both at the gateway. In Redis an EXEC with arguments discards the transaction and
its watches, with an EXECABORT error. And redis-benchmark warns unless CONFIG GET answers, so that was added.

Index: from a command to its reply | commands, records and their corners
