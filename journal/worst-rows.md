# Each command at its largest, beside a client that pays

Testers had found, one at a time, ordinary workloads that stopped other clients' payments or took a store past its memory. Nearly all were work that nobody counted. `bench/worst` looks for the rest.

## Method

    go build ./cmd/holdout ./bench/worst && HOLDOUT=./holdout ./worst -cores 3

Each of the 50 rows of [rows.txt](../bench/worst/rows.txt) gets a new cluster of one site, with 256 MiB each for `store_memory` and `log_memory`. One address makes a history, and then sends the row's commands at or near their largest legal size on four connections for 4 s. A row of expiry waits instead until 8 s after its records come due. Another address makes one payment after another all the while, and after the history it times holds of its own. Idle CPU is that of the log, the store and the gateway, from 2 to 4 s after the load. Memory is the most that was ever resident, with about 53 MiB of the program's pages.

Each row runs at two sizes of history. The larger is typically half a million to a million records, or 50 to 200 MB.

We ran it three times on an otherwise idle virtual machine with 32 AMD EPYC cores and one disk, ten clusters at a time, each on three cores with its clients. A run took 153 s. Each figure is **the worst of the three runs**, at size 1 / at size 10, or else of both sizes.

## Results

| row | slowest payment, ms | latest hold, s | store, MiB | log, MiB | gateway, MiB | idle cores |
|---|---|---|---|---|---|---|
| nothing | 40 / 65 | 0.4 | 149 / 164 | 516 | 223 | 0.16 / 0.16 |
| OPEN | 199 / 166 | 0.5 | 178 / 178 | 665 | 222 | 0.16 / 0.27 |
| ALTER | 110 / 112 | 0.4 | 164 / 166 | 840 | 240 | 0.16 / 0.17 |
| BALANCE, ACCOUNT | 86 / 363 | 0.4 | 164 / 177 | 890 | 363 | 0.15 / 0.18 |
| TRANSFER of 10,000 legs | 40 / 53 | 0.4 | 162 / 161 | 474 | 218 | 0.20 / 0.20 |
| TRANSFER, repeated | 43 / 75 | 0.4 | 153 / 161 | 590 | 231 | 0.18 / 0.16 |
| POST with long names | 89 / 110 | 0.4 | 166 / 167 | 963 | 235 | 0.18 / 0.18 |
| RESEND | 94 / 109 | 0.4 | 163 / 164 | 545 | 223 | 0.19 / 0.18 |
| HOLD | 194 / 146 | 0.5 | 202 / 206 | 749 | 221 | 0.42 / 0.52 |
| HOLD with long ids | 121 / 139 | 0.4 | 166 / 171 | 780 | 226 | 0.49 / 0.46 |
| CAPTURE | 52 / 251 | 0.5 | 160 / 200 | 629 | 224 | 0.19 / 0.27 |
| RELEASE | 63 / 174 | 0.5 | 166 / 193 | 655 | 223 | 0.16 / 0.37 |
| ADJUST | 63 / 132 | 0.4 | 163 / 162 | 643 | 233 | 0.28 / 0.31 |
| POST HOLD, REFUND DRAWS | 63 / 83 | 0.4 | 158 / 162 | 600 | 234 | 0.18 / 0.16 |
| REFUND of small originals | 67 / 69 | 0.4 | 157 / 177 | 496 | 229 | 0.20 / 0.17 |
| REFUND of 10,000 legs | 37 / 55 | 0.4 | 161 / 164 | 511 | 214 | 0.16 / 0.21 |
| REFUND of each leg | 29 / 68 | 0.4 | 159 / 164 | 481 | 221 | 0.15 / 0.16 |
| REFUND AT | 33 / 53 | 0.4 | 160 / 163 | 504 | 219 | 0.15 / 0.17 |
| LOOKUP | 34 / 83 | 0.4 | 154 / 161 | 544 | 308 | 0.15 / 0.17 |
| LOOKUP of 10,000 legs | 29 / 32 | 0.4 | 145 / 159 | 302 | 218 | 0.16 / 0.16 |
| HOLDS | 41 / 64 | 0.4 | 159 / 165 | 532 | 242 | 0.15 / 0.17 |
| STATEMENT, FIND | 34 / 73 | 0.4 | 158 / 163 | 755 | 254 | 0.16 / 0.17 |
| STATEMENT of a rare account | 12 / 43 | 0.4 | 157 / 159 | 502 | 215 | 0.16 / 0.18 |
| ACCOUNT AT | 70 / 62 | 0.5 | 162 / 165 | 583 | 231 | 0.16 / 0.16 |
| the feed | 78 / 84 | 0.4 | 167 / 170 | 578 | 311 | 0.16 / 0.16 |
| ACCOUNTS | 54 / 202 | 0.4 | 159 / 173 | 510 | 246 | 0.17 / 0.17 |
| SCAN, DBSIZE | 28 / 48 | 0.4 | 170 / 224 | 481 | 211 | 0.15 / 0.17 |
| SET of 1 MiB | 69 / 71 | 0.4 | 226 / 227 | 623 | 256 | 0.31 / 0.42 |
| MSET of long names | 64 / 66 | 0.4 | 181 / 203 | 638 | 301 | 0.47 / 0.40 |
| MSET of 10,000 keys | 46 / 50 | 0.4 | 201 / 203 | 636 | 224 | 0.16 / 0.19 |
| a flood of every kind | 217 / 497 | 0.7 | **270** / **284** | 702 | 248 | 0.53 / 0.56 |
| GET, MGET of 1 MiB | 71 / 71 | 0.4 | 200 / 238 | 615 | 230 | 0.17 / 0.28 |
| MGET, EXISTS of long names | 90 / 263 | 0.4 | 170 / 188 | 827 | 460 | 0.15 / 0.19 |
| lengths and lifetimes of 1 MiB | 30 / 47 | 0.4 | 162 / 187 | 600 | 226 | 0.15 / 0.18 |
| rewrites of 1 MiB | 59 / 90 | 0.4 | 222 / 245 | 630 | 215 | 0.17 / 0.22 |
| DEL of 1 MiB | 34 / 111 | 0.5 | 161 / 194 | 603 | 226 | 0.15 / 0.18 |
| numbers | 65 / 55 | 0.4 | 162 / 202 | 483 | 214 | 0.15 / 0.21 |
| WATCH | 902 / 1178 | 0.4 | 173 / 216 | 685 | 624 | 0.13 / 0.23 |
| scripts | 22 / 114 | 0.4 | 101 / 103 | 372 | 211 | 0.14 / 0.17 |
| the connection's own | 47 / 117 | 0.4 | 138 / 201 | 400 | 274 | 0.15 / 0.23 |
| small keys expire | 19 / 48 | 0.4 | 168 / 221 | 421 | 199 | 0.15 / 0.19 |
| keys with long names expire | 22 / 176 | 0.4 | 188 / 237 | 643 | 216 | 0.15 / 0.18 |
| keys of 1 MiB expire | 18 / 63 | 0.4 | 165 / 186 | 598 | 222 | 0.14 / 0.15 |
| holds expire | 52 / 307 | **2.8** | 165 / 213 | 630 | 207 | 0.16 / 0.15 |
| holds with long names expire | 63 / 155 | 0.6 | 193 / 256 | 954 | 224 | 0.15 / 0.20 |
| extended holds come due | 51 / 135 | 0.4 | 154 / 165 | 534 | 237 | 0.15 / 0.15 |
| ids and postings lapse | 27 / 61 | 0.4 | 149 / 164 | 520 | 221 | 0.14 / 0.17 |
| long ids lapse | 56 / 92 | 0.4 | 158 / 163 | 775 | 216 | 0.16 / 0.17 |
| refunds lapse | 57 / 103 | 0.4 | 155 / 194 | 551 | 231 | 0.17 / 0.39 |
| refunds outlast their ids | 27 / 27 | 0.4 | 140 / 160 | 305 | 244 | 0.15 / 0.17 |

- **No payment took 2 s.** WATCH came closest, and varied most: 1,178, 209 and 245 ms at size 10. That row also sends MULTIs of 60 MiB that it discards, and we have not told the two apart.
- **One row passed the store's memory,** at both sizes and in every run. Holds with long names reached it exactly. [That is partly fixed](bug-a-mixed-flood-passes-the-stores-memory.md) since this table was made.
- **Half a million holds that are due in the same second** delayed another client's hold by 2.1 to 2.8 s. The manual names that exception.
- **No command alone did what the mix did.** The rows with one kind of record stayed within the budget, so a new kind of record belongs in the flood too.

## What it does not show

A history of seconds is not one of months: ids stay within the log's memory, and Pebble has few levels. One site has no links to fill. The idle figure includes compactions that the load has left behind, so the rows of 0.3 to 0.6 cores do not show whether those end. AUTH, QUIT, CLUSTER, IMPORT and the subscriptions have no row.

## Choices

**A cluster for each row,** since a process's peak memory cannot be told apart otherwise, and one row's backlog would be charged to the next. The neighbour drill shares one cluster of five sites, and times floods of many connections. This benchmark uses its client, and the notation of `bench/commands`.

**CI runs the rows through the executor alone,** with 20 items in a command, and counts the bytes that a load fetches and changes after 2 and after 20 rounds of history. Counters of real processes would include the leader's sampled checks, which go by the clock. So that test covers neither pages nor sweeps, which the store's tests count. Another keeps the rows complete against the table behind COMMAND.

Index: how it is tested | one benchmark of every command and expiry at its largest, after two sizes of history
