# A gateway judges the accounts that a command names, and the leader the rest

## The problem

Freezing an account needed the role that can make money, and the role `payments` could empty the fee account. [Rights](../docs/rights.md) confine a user by action and by pattern of accounts.
No script, MULTI, refund, repeat or RESEND may get round them. A payment by a user with patterns had to cost within 5% of one without, and that one nothing more.

## Where the patterns go

| option | |
|---|---|
| The leader reads its own file of users | Not built. The engine would depend on a file that differs between machines for a while, and a gateway evaluates most LOOKUPs itself |
| Every command carries its user's patterns | Not built. Each payment would carry up to 8 KiB, and the leader's one goroutine would match it |
| Only a command that can reach an account that it does not name carries them | **Chosen.** A TRANSFER, a plain POST and a HOLD then travel byte for byte as those of any other user |

`Operation.Forbidden` is the one rule for named accounts. A gateway asks it of each command, and the engine of each that a script calls. The engine alone judges a hold's payer, a LOOKUP and whether an ALTER loosens.
It looks at the hold before it recalls the command's own id, because a repeat's receipt tells the payer's balance.

## Ways round that had to be closed

- **Merged reads.** Pipelined BALANCE commands become one request without passing the session's check of the role, since every role may read.
- **Joined retries.** A retry takes the answer of an equal command that is under way, whoever sent that. A CAPTURE with patterns now joins only one with the same login.
- **WATCH** tells when an account changes. It cannot be refused, because it also names a key. So it leaves an unreadable account unwatched.
- **A floor for an UNLIMITED account** is always tighter than none. But the role `payments` may pay out of any account that has a floor, so `FLOOR -9000000000000000000` would have let it make money.
  `restrict` may therefore set no negative floor below what such an account has available. A bit in the account that keeps it barred would have needed no exception, but changes records, postings and the stores' files.
- **A fourth column in the file of users** makes release 1.3.0 refuse the whole file and keep its last one. A user who was replaced by a narrower one would have kept its old secret and all its power there. So the line is a comment to that release.
  On a cluster with both releases, the old secret and the new one were refused at both kinds of gateway, and `holdout cert status` passed. After the upgrade the patterns held.

## What it costs

`go test ./internal/engine -run none -bench Rights -cpu 1` times a payment from the gateway's parser to the leader's entry. Only the last pattern matches. These are medians of seven runs, in µs, on a busy machine where single runs differ by up to a half.

| patterns | none | 1 | 10 | 100 |
|---|---|---|---|---|
| a transfer, walking each pattern | 1.6 | 1.5 | 2.4 | 6.2 |
| a transfer, comparing its literal prefix first | 1.9 | 2.0 | 2.1 | 2.6 |
| a hold and its capture, walking each pattern | 4.6 | 4.8 | 6.7 | 14.7 |
| a hold and its capture, comparing its literal prefix first | 5.7 | 5.8 | 6.1 | 7.3 |

A transfer costs a cluster of three sites about 28 µs in all. The first matcher took 45 ns to rule out a pattern, and so would have passed 5% at about 30 patterns. With the prefix, 100 add 2.5%.
A pattern that begins with `*` has no prefix, and is still walked.

Without patterns, 30 alternate runs gave medians of 1.80 µs for a transfer both before and after, and 4.98 against 4.95 µs for a hold and its capture. Seven runs in a fixed order had suggested that holds were 13% slower.

On a secure demo of five sites on three cores, `holdout bench --pipeline` ran in turn as a user with ten patterns and as one without. The table has µs of CPU for a write.

| | without | with |
|---|---|---|
| transfers, first matcher, six runs each: gateways | 15.7 to 20.5, median 18.7 | 15.4 to 19.8, median 18.5 |
| all servers | 94 to 110, median 105 | 88 to 111, median 102 |
| holds, four runs each: gateways | 43.9 to 50.2, median 49.5 | 48.5 to 49.9, median 49.3 |
| all servers | 246 to 286, median 279 | 247 to 289, median 271 |

Those cores were nearly full, so this shows only that the difference is below the noise.

## Tests

`TestRightsAgreeWithANaiveJudge` gives each random command a random user, and runs it alone, in a MULTI, in a script or under RESEND. The naive book never hears of a forbidden command, so a spent id shows in a later reply.
It failed for each of nine rules that were taken out of the engine in turn, and the gateway's tests for each of four.

Index: security | rights by action and by pattern, judged at the gateway unless a record decides
