# EXEC ran although a watched account had changed

**How it showed.** A client sent `WATCH alice`, read her balance, and paid on the strength of it. Another client had paid from the account meanwhile, and the EXEC ran all the same.
WATCH looked only at the *key* `alice`, which did not exist. That followed from the documented namespaces, but nothing told the client that it was watching nothing.

**The difficulty.** A WATCH is a read, and leaves no trace in the cluster. So the account's own record must show that it has changed, and it held only the two balances.

| option | bytes added to an account | verdict |
|---|---|---|
| Compare the balances | 0 | It misses a payment there and back. EXEC may fail without a conflict, but never the reverse |
| The leader remembers recent changes | 0 | Every failover would fail every such EXEC, and a gateway could not evaluate one that only reads |
| The time of the last change, as for keys | 14 | The simplest, but every payment writes two accounts |
| A version that counts changes | 6, and 7 from the 128th change | Chosen. Five of those are the block of tagged fields, which later fields will share |

The bytes are counted from the encoding; only the last option was built.

WATCH returns a 64-bit digest of each account's record to the gateway, and EXEC compares them. The digest covers an account that does not exist, and one that has not been written since format 7 became active.
The commands carry a new flag, which a leader of 1.1.0 would misread, so accounts are watched only from format 7.

**Cost,** by `go test ./internal/engine -run XXX -bench 'BenchmarkTransfer$'`, alternately on three cores of a busy machine:

| | ns for a transfer | bytes in the log |
|---|---|---|
| before | 693, 769, 747 | 83 |
| the version as a fifth field of `account`, not yet written | 931, 964, 891 | 83 |
| with the two flags in a struct of their own, not yet written | 743, 767, 811 | 83 |
| the same in format 7, as it is now | 825, 733, 775 | 91 |

We had expected the bytes to be the cost. But the first form lost 190 ns before it wrote any. Go keeps a struct in registers only up to four fields, and going back to four regained most of that.
The general block of tagged fields allocates, so `codec.AppendSoleUintField` writes the same bytes without that.
An account that has been paid from or to also takes 6 bytes more in a store's cache, which we have not measured.

**Tests.** `TestExecFailsExactlyIfAWatchedAccountHasChanged`, and on real processes `TestWatchGuardsAnAccountAcrossGatewaysAndLeaders`.

**What an independent test found.** A gateway that was cut off during `holdout finish-upgrade` still sent the old form of WATCH afterwards, and the EXEC then ran despite a change.
The gateway has heard of the new format by the time of the EXEC, which now returns nil if any of its watches has the old form. The contract allows such a rare nil.

Index: replies | EXEC ran although a watched account had changed
