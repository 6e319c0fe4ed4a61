# Keeping strangers out

[docs/security.md](../docs/security.md) says what there is. This page says why.

## Secrets without a slow hash
A password that a person chose needs a slow hash, and anyone who can connect can make a gateway compute it. One wrong guess costs
(`go test ./internal/auth/users -bench .`, on a busy Xeon):

| | CPU for one guess |
|---|---|
| PBKDF2-SHA256, 600,000 rounds | 140 ms |
| ours | 0.024 ms |

Seven guesses a second would take a core. A queue and a cache would protect the core, but not the logins: a gateway that has just restarted
has an empty cache, and its clients would wait behind the stranger. So secrets are generated, with 130 bits, and never chosen. The price is
that an operator cannot bring a secret from elsewhere.

## An admin's secret must not reach a gateway
The first design had commands use HTTP Basic. But `holdout status` asks every process, so whoever had broken into one gateway would have had
the admin's secret within minutes, and the table of roles would have been for nothing. Now the stored hash is a public key derived from the
secret, and a command sends a signature of the name of the process that it calls. That can be replayed, but only there.
`TestEveryDoor` replays one, and found that the demo's dashboard took it: it had borrowed a gateway's name along with its certificate.

## Roles are checked for each message
A check for each connection would not do: gateways and witnesses both call logs. So there is one table, which refuses what it does not list, and
a test fails for a message without a row. The check comes before decoding, and costs a few comparisons for a frame, not for a command.
Layouts at first spread from any process that had a newer one, to peers and to operators' commands. That would have let a gateway's key
rewrite the cluster, so both now believe only logs.

## Keys that change under load
TLS checks a certificate once, and our connections last for months.

- *Leave them open.* Then dropping an authority would not remove a thief who is already in.
- *Close them when their authority is dropped.* Every lane of the cluster would break in the same second, and lose its frames.
- *Renew each connection when a process's keys change, and close what is still distrusted 4 s later.* Chosen. The new connection is made first. The old one is
  half closed, and the sender waits one round trip for the receiver to hang up.

The test of this could not fail at first: on loopback nothing is under way. With a slow proxy, and the wait removed, it loses 1,000 to 5,800 frames.

All three steps of a new authority, at 30,000 writes and 120,000 reads a second on the machine below: the audit passed, the leader stayed, and the longest wait was 155 ms.
Our first try failed in its audit, because `holdout bench` had read `authority.crt` only at its start. So will any client that does.

Expiry, unlike distrust, closes nothing. A late renewal is then a fault that status shows, and an outage only as connections break.

## A lobby, not a limit
The peer port allowed 1,024 handshakes of up to 10 s each, so that many idle sockets kept every peer out. The admin port had no limit, and shares its
descriptors with the log's files. Now a door seats 512, and when it is full the longest waiting goes, after 2 s. A steady flood still delays newcomers.

## What TLS costs
On one 8-core AMD EPYC virtual machine, with all five sites and the load, and with TLS for clients too:

    SECURE=1 STORES=1 bench/measure --accounts 1000000 --writes 30000 --reads 120000 --duration 30s

CPU, from three 10 s profiles of each kind (`PROFILE=dir`), in cores:

| | plain | TLS | | of it in TLS, less its system calls |
|---|---|---|---|---|
| the leader's log | 0.68 | 0.69 | +2% | 5% |
| a store of its site | 0.52 | 0.54 | +4% | 2% |
| a gateway | 0.22 | 0.24 | +5% | 3% |
| a follower's log | 0.18 | 0.19 | +2% | 5% |

The links carried 1 to 2% more. Go's TLS as it comes, with ordinary system calls beneath it and small first records, took the three gateways to 0.9 cores
in each of four runs, against 0.7 to 0.8 with [internal/net/socket](../internal/net/socket/tls.go) beneath it and full records, and 0.7 without TLS.
To repeat that, have `beneath` return its argument, and drop `DynamicRecordSizingDisabled`. We did not gather several records into one system call:
the time in system calls was about the same with TLS as without.

**We could not resolve the cost in waits.** The first three pairs had a write's p99 at nyc at 56 to 58 ms plain and 62 to 64 with TLS, which looked like a finding.
But TLS had always run second. In mixed order, plain runs gave 55, 61, 58 and 73 ms and TLS runs 56, 63, 79 and 76, the late ones of either kind worst.
With both at once on the machine, which overloads it, the median was 1 to 7 ms higher with TLS, and the p99 from 25 ms lower to 9 higher.

A handshake adds a round trip, but the lanes that a failover needs are kept open. With the leader's site cut off at a tenth of that load, the longest wait
was 1.41 to 1.50 s plain and 1.44 to 1.47 s with TLS, in three runs each. On the overloaded machine it was 1.50 and 1.57 s plain, and 1.64 and 1.83 s with TLS.

A receiver now sees bytes only in whole records of up to 16 KiB. So a connection that gets less than 8 KiB a second counts as silent, which it did not before.

Index: from a command to its reply | secrets without a slow hash, keys that change under load, and what TLS costs
