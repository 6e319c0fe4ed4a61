# Working with the clients that people have

## The problem

We said that any Redis client would do, and had tried only commands that we had chosen ourselves. At their default settings, phpredis lost a SETEX silently, the lock helpers of redis-py and redsync took a lock
that they could never release, redlock failed, and rueidis and valkey-go could not connect. The locks needed [scripts](scripts.md). This entry is about the rest.

## A cache that keeps nothing

rueidis sends `CLIENT TRACKING ON OPTIN` as it connects, and gives up on an error.

| option | |
|---|---|
| Refuse it, and tell people to set `DisableCache` | It is honest, but the library does not work as it comes. |
| Answer OK, and never invalidate | `DoCache` would return stale balances for as long as its caller allowed. |
| Real tracking | Every gateway would need to hear of every write to a tracked key. And a message would still arrive after the write had been acknowledged to another client, unless writes waited for all caches. |
| **Invalidate each key right behind its reply** | A server may invalidate at any time, so this is within the protocol. It takes fifty lines. |

Its price shows in rueidislock, which checks its lock at each invalidation. With one holder and one waiter for 3 s, 68 ms from the leader, the gateway saw 427 commands, against 85 with `DisableCache`.
We had expected that helper to work at its defaults once it could connect. It does not between data centers, with any server: it allows an attempt 20 ms, and had not taken a free lock after 10 s.

## Counting keys

`redis-cli --bigkeys` stops without DBSIZE, and `--stat` and redis_exporter read the same number from INFO. An exact count in the log would make each SET fetch what it replaces, and would still include keys that have expired
and not been swept. The stores keep keys in the order of a keyed hash, so the first 10,000 of a scan are a fair sample, and its cursor says what part of the whole they are. That needed no change to any store.

ioredis sends INFO on each new connection, and treats an error as fatal to it. So only one INFO in 10 s takes a sample, only while the cluster is writable, and it keeps a failure to itself.

## Commands

- GETRANGE runs at the leader. On the read path the whole value would cross to the gateway, and a read is refunded down to the size of its reply, so `GETRANGE key 0 0` would have moved 1 MiB for the price of 200 bytes.
- SETRANGE is the only command whose few bytes can write a megabyte with nothing read. It pays for its offset.
- INCRBYFLOAT adds with a mantissa of 64 bits, as Redis does on x86, so that 0.1 and 0.2 make 0.3. Printing takes time in the square of the exponent, hence the limit of 10^40.
- The reply to COMMAND DOCS nests more deeply than a reply may on the wire. In a MULTI it would have made a batch that the leader refuses as garbage, and so stopped the gateway's stream. It is refused there.
- A refusal names its leg and account without a larger record. A refused id had no use for the field that holds a transfer's balance, so that holds the account's place, and a repeat brings the names again.

`go test ./internal/lab/differential -seeds 40` compares all of them with Redis 7.0.15. We did not run Redis's own test suite, which its Debian packages do not include.

## What it cost a transfer

Nothing that we can measure. The tables of commands are searched in order and have grown, so the money commands now come first.
These are 20 alternating runs of the code before and after, on an 8-core AMD EPYC virtual machine, as the median and the range. We did not run the whole peak for this.

| `go test -bench` | before | after |
|---|---|---|
| `RecognizeTransfer` in `gateway` | 184 ns (163 to 223) | 182 ns (159 to 226) |
| `Transfer` in `engine` | 549 ns (480 to 641) | 529 ns (471 to 623) |
| `Transfers` in `lognode/sequencer`, a round of batches | 474 µs (384 to 588) | 470 µs (398 to 578) |

Index: from a command to its reply | what clients need in order to work unchanged: caches that keep nothing, and a count of keys that nobody keeps
