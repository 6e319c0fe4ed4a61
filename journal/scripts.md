# Scripts on the one executor

## The problem

Every lock helper releases its lock with a script. And a MULTI of TRANSFER and `SET order paid` marks the order paid even when the transfer is refused. Both need EVAL.
But all writes run on one goroutine, which has about 6 µs for each at the peak, and a script is a client's own code.

## Where it runs, and who pays

| option | |
|---|---|
| At the gateway, on a read of its keys, and then commit under WATCH | The executor would be safe. But it takes two round trips, and a script that pays a busy merchant would never commit. |
| At the leader, with a limit on time | The outcome would depend on the machine's load, the engine would have to read a clock, and the gateway could not charge beforehand. |
| **At the leader, with a counted budget** | It is a command like any other: prefetched, run once, and logged as effects. |

Only the last was built. A script's cost is unknown until it has run, and [that problem was already solved](costs.md) for the lengths of values: guess, and defer what exceeds the guess.
So a script is charged as if it read four more values than it has keys, and may spend that. The gateway's prices, budgets and heavy lane needed no change, and the leader's sequencer one line.

A declared name is fetched as a key, as an account and as an id. Three lists in the command would fetch a third as much, but no client library's script helper could send them.

## What a failure leaves

Redis keeps what a failed script has written. Here `ERR` means that nothing took effect, and the executor already had an undo list, so we undo it. That alone would have broken another promise.
A client that reads NOFUNDS takes the payment as refused for good. Had the refusal been undone with the rest, a stray copy of the script could pay later. So the refused ids are written again, if and only if the script's error is a refusal.

The cache for EVALSHA is the gateway's. A copy in the log would need its own expiry, backups and limits, and Redis's clients already expect NOSCRIPT at any time. The gateway compares the source of a script that it is sent with the one that it has,
because SHA-1 collisions can be made.

## The library

We took gopher-lua, which is Lua 5.1 as in Redis, pure Go, and widely used. arnodel/golua has quotas built in, but is Lua 5.4, and we could not obtain it to try.

gopher-lua has no budget, but asks its context before each instruction whether to stop, and that call can count. Counting steps is not enough. `s = s .. s` makes a gigabyte in 30 of them, `t[60000000] = 1` fills an array of 1 GB in one,
`1e308 % 3e-308` divides two thousand times, and the library's pattern matcher cannot be stopped at all. So the syntax tree is rewritten to charge for each such operation, metatables are left out because they could hide work in any other,
and the built-in functions are our own. That is more code than we wanted. What the library still gives is the parser, the compiler and the virtual machine.

**We assumed that its compiler was right, and it is not.** The first comparison with Redis showed that `a, b = b, a` leaves both with the value of `b`, in version 1.1.2. Random programs then found that a loop which begins with a jump goes astray,
in 2 programs of 2,000. Reading the compiler showed four more: an assignment from `and` and `or`, a `break` that leaves closures attached, an iterator's unset values, and constructors that mix keys with a list.
[repairs.go](../internal/script/repairs.go) spells each in a way that compiles correctly. Afterwards 15,000 random programs differed from Redis only in an order of evaluation that Lua leaves open, and 22,500 random patterns not at all.
[Wider grammars](attacks-on-1.0.md) later found a seventh, and there may be more. They could make a script take a wrong branch, but not break a ledger's invariants, since money moves only through the engine's commands.

## Measurements

On an 8-core AMD EPYC virtual machine, with `go test -bench . ./internal/script`:

| | time on the executor |
|---|---|
| the script that pays for an order | 6 µs, against 0.5 µs for its transfer alone |
| the hostile scripts of `budget_test.go`, each until its budget ends it | up to 9.3 ms; all but two under 4 ms |
| compiling that ordinary script | 21 µs |
| compiling the worst 16 KiB that we could write | 8 ms, or 11 ms for one that then proves invalid, which only a gateway sees |

Our first limits allowed 512 constants and any number of expressions, and one source then took 36 ms, since the compiler searches its constants one by one.

Then a whole demo ran on those 8 cores, with `holdout bench --writes 1500 --reads 3000`, and 300 more connections that sent scripts as fast as they were answered. Each row is one run of 15 s:

| the scripts | answered, a second | the others' writes: p99 above the floor, at the worst entry point | their longest wait |
|---|---|---|---|
| none, before and after | | 21 and 33 ms | 97 and 159 ms |
| an endless loop that makes tables | 42 | 53 ms | 176 ms |
| an endless loop of slow INCRBYFLOATs | 12 | 25 ms | 107 ms |
| a new source of 16 KiB each time | 19 | 53 ms | 151 ms |
| a new source of 10 bytes each time | 3,600 | 19 ms | 93 ms |
| paying for an order | 3,700 | 61 ms | 155 ms |

Nobody was stalled, and there was no election. But three rows are above the floor + 50 ms that we aim for. The 22 processes and the clients shared those cores, and reads, which never meet the executor, slowed too in two of the three.
So this run cannot tell the executor's share from the machine's. [The neighbour drill](../internal/lab/drill/README.md) is the measure of that.

Index: from a command to its reply | Lua on the one executor: a budget for a library that has none, and what a failed script leaves
