# Attacking what was new in 1.0.0

Scripts, hedged fetches, the gateway's poller and the active format were all new, and each had been tested only by its author. We looked in each for a wrong answer.

## Scripts against Redis

The Lua library's compiler had [six known mistakes](scripts.md#the-library), and the question was whether there was an end to them. [Three grammars](../internal/lab/differential/programs_test.go) now draw programs that log all they compute:
statements and closures, built-in functions with odd arguments, and changes to tables. Each program runs on our executor and on redis-server 7.0.15, and the logs must be equal.

```sh
go test ./internal/lab/differential -run RandomLua -programs 100000 -timeout 30m
```

| what differed | how it could harm | now |
|---|---|---|
| `local f = function() f() end` called itself, and not the outer `f` | a wrapper such as `local tonumber = function(s) return tonumber(s) or 0 end` overflowed the stack, or took another branch | the parser's tree is the same as for `local function`, so we look at the tokens |
| `pairs` skipped a key after `table.remove` | a sum over a table came out short, without an error | repaired |
| `cjson.encode` made an object of `{1, nil, 3}`, and replaced bytes that are not UTF-8 | a stored document changed silently | an array as in Redis, and an error |
| `math.log10(1000)` was below 3 | digits were miscounted | exact for powers of ten |
| `%5s` and `%.1s` counted characters; `math.min(n, nan)`; `tonumber('0x1F', 16)`; a number as the separator of `table.concat` | little | as in Redis |

We had expected the compiler's mistakes not to run dry, and were ready to replace it with an interpreter of the syntax tree. They did run dry after the first row. The rewriting for the budget
turns most operands into calls, and so uses only a narrow part of the compiler. Of 300,000 programs of statements, three then differed, and in those it is Lua 5.1 that is wrong:
it takes the constants `0` and `-0` for one. It also miscompiles a `for` with more than three values after `in`. The grammars now leave out both, and [the differences that we keep](../docs/scripts.md#the-language). A last run of 100,000 programs from each grammar had no difference.
So the library stays.

Two more findings came from reading:

- **One run could change the next.** To raise an error on a full stack, the library lengthens that stack for good. After one client's overflows, another's script that should have failed succeeded. Such a stack is now thrown away.
- **A flood of new scripts got its answers after 14.7 s.** The wait to be compiled had no end, and restarted the command's deadline. It now counts, and lapses at half the deadline.
  With 300 connections sending new 16 KiB scripts to a demo for 25 s, the slowest of 1,017 answers took 9.97 s, and another host's new scripts at most 0.13 s.

## What held

| attacked | how | found |
|---|---|---|
| a script's undo; RENAME, COPY, APPEND and the like against money | 3,000 random histories in which keys, accounts and ids share their names. Each script had to equal the same commands in a MULTI, or if it failed change nothing, and the total had to stay | nothing. The namespaces keep keys and money apart |
| the poller, hedges, and scripts across failovers | a secure demo built with the race detector, for 150 s. 17,085 connections cut TLS records at random, and ended by reset, half-close or QUIT. The leader's stores were paused 75 times, and its site killed three times | nothing in 147,879 replies: each went to its own client in order, each read of twelve accounts had the right total, and each of 29,520 scripts ran once |
| hedged prefetches; the leader's outbox and the other changes in `voting` | reading only | nothing |
| the active format | reading only | a weakness, which stays: any peer is believed. One new binary on an empty disk, with a cluster file edited by hand to a later format, would raise the whole cluster without `finish-upgrade`'s checks |

Index: what the tests and readers found | random Lua against Redis, and attacks on the poller, the hedges and the active format
