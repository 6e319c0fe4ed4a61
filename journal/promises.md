# The list of promises, with a verdict on each

A model that had written none of the product took these from the brief and the manual, and not from the code. Goals for speed are left out. An exception is what the manual states, and excuses no breach of the brief (P1 to P12).
P1 to P249 keep their numbers from release 1.2.0, and a star marks one that has been restated since. The later ones are new.

Of 294 promises, 94 held, 82 held as far as they were checked, 11 are broken by known bugs that only delay, refuse or mislead status, 3 broke in a run, and 104 were not checked. [The entry on these runs](independent-verdict.md) says how they were made.

- **Held** names the newest commit on which it was checked, and the rows of [the check's list](../check/promises.md) that speak for it. It speaks only for those runs.
- **Held in part** means that the runs reached only some of what the promise says.
- **Not checked** means that no independent run reached it. The project's own tests may.

## The brief

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P1 | An acknowledged write survives any failure sequence that leaves one member of the last committed voting set alive. | Failures at least 15 s apart. | held on e0d62344 (B1) |
| P2 | Reads and writes are linearizable, and a client never sees a value older than one it already saw. | None in the brief (the manual adds READONLY). | held on e0d62344 (B2) |
| P3 | At most one leader accepts writes at any instant, and an old leader is fenced before a new one serves. | None. | held on c4f1b31e (B3) |
| P4 | If a majority of the current set vanishes at once and no witness can vouch, writes are refused, not guessed. | Reads may be refused too. | held on c4f1b31e (B4) |
| P5 | After the loss of one data center, writes resume within 10 s. | None. | held on e0d62344 (B5) |
| P6 | The store stays writable and never wrong as data centers die one after another, from five to two and then one. | None. | held on e0d62344 (B6) |
| P7 | Each shrink of the voting set is committed by a majority of the current set before members are dropped, and two groups never both believe they are in charge. | None. | held in part on c4f1b31e (B7) |
| P8 | Stateful witnesses at the entry points break ties and grant time-bounded leases when survivors are even in number or down to one. | None. | held on c4f1b31e (B8) |
| P9 | A shrink decided while the leader is 2 million entries ahead of a survivor loses no committed write. | None. | held on 44dded49 (B9) |
| P10 | A link that flaps every 3 s neither stalls writes by shrink-grow churn nor splits leadership. | None. | held on 44dded49 (B10) |
| P11 | With clocks drifting 500 ms across sites, an old leader's lease never outlives its successor's start. | None. | held on 44dded49 (B11) |
| P12 | All this holds for 40 million accounts and 3 TB in five data centers, at 150,000 writes and 600,000 reads a second. | None. | not checked |

## Durability and faults

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P13 | The five promises hold when processes crash, freeze, lose power or return on an old or empty disk; when traffic is lost, delayed or cut one or both ways; and when disks fill, hang, fail or return damaged data. | A restart, a full log and a link that falls under `min_link_rate` each count as a failure. The guarantees list the faults outside the model. | held in part on e0d62344 (B12, B13, B14) |
| P14 | An acknowledged write is lost only in three cases: the lone voter's disks are destroyed; the only store with a partition loses its disk; several hosts return on old disks at once with no site, store, witness or gateway in touch that saw a later write. | Disks must honour syncs. Also: twins on old disks with under two witnesses. | held in part on e0d62344 (B14) |
| P15 | A write is synced on 3, 3, 2, 2 or 1 sites before its reply, at 5, 4, 3, 2 or 1 voters; at the last site or twins the panel also has a marker. | None. | not checked |
| P16 | Within `lag_bound` (5 s) each voter has each entry, or is voted out, or new writes are held back. | None. | held in part on d7baeb65 (D5) |
| P17 | After the loss of one site writes resume within 10 s, for any `election_timeout` from 180 ms to 5 s. | The table of refusals. A link far under `min_link_rate` with a huge write or a backlog on it. Links over 500 ms, or that lose over a fifth of probes, are not relied on. | held in part on e0d62344 (B5) |
| P18* | Writes are refused only in the cases of the table of refusals, and each is cured by the remedy that it names. | Disputed partitions. | not checked |
| P19 | Every refusal gives its reason and remedy, in `holdout status` and in the client's error; waiting loses nothing; writes resume by themselves within seconds of the repair. | None. | **broken** by [a known bug](bug-only-witness-returns-to-one-site.md) |
| P20 | Leases never overlap at any fixed clock offset or with rates up to 10% fast or slow; with clocks that jump or stop, nothing that a deposed leader admits takes effect or is answered. | A stopped clock makes its host as good as dead. | held on 44dded49 (D1, D2) |
| P21 | No balance and no order of events depends on a clock; a leader frozen with its clock answers no stale read. | Expiry; local reads. | held on c4f1b31e (D2) |
| P22 | One old disk at a time (log, store, witness or gateway) loses nothing and gives no wrong answer. | May need vouching at one to three sites. | held on ddb6ed88 (D6) |
| P23 | With several old disks, a site whose log lacks a position that any site, store, witness or gateway in touch knows to be committed does not stand for election, and resigns if it leads. | Nobody in touch knows. | not checked |
| P24 | A process on an empty folder has no vote, is refilled from the others, and is never mistaken for a new cluster. | The operator formats it. | held on e0d62344 (D7) |
| P25 | A site that returns, even after thousands of elections, catches up and votes again with no operator, after 5 s of health (up to 30 s after relapses; 1 s for one of the last two after a pause of up to 2 s). | Drained or retired. At the peak it takes longer. | held in part on e0d62344 (D4) |
| P26 | A site that was voted out never takes over with old data, and a group of dropped sites never outvotes those that stayed. | Forced recovery. | held on c4f1b31e (D10) |
| P27 | A flapping link costs one handover or one drop, and then nothing. | None. | held on 44dded49 (D11) |
| P28* | While every link carries `min_link_rate`, load alone costs no vote and moves no lead; writes are slowed to what the links carry, and only the excess is refused. | A site whose stores cannot keep up with payments loses its vote. | held on 44dded49 (D13) |
| P29 | At two sites either can go on with two of three witnesses or with the only witness; with two witnesses the top-ranked needs one and the other both; with none only the top-ranked goes on. | None. | held in part on c4f1b31e (B8) |
| P30* | The last site restarts unattended while one of three witnesses is away. | With only two witnesses, or none, it waits or needs vouching. | not checked |
| P31 | If the last site's log is emptied or rolled back, writes are refused rather than served from old data. | None. | held on ddb6ed88 (D8) |
| P32 | When two histories meet, neither takes writes and status names both; a store of another history is left as it is. | None. | not checked |
| P33 | Damaged or unreadable data is found by checksums, never served, and replaced from another copy; a process deletes nothing when it finds damage. | Wrong data with a right checksum waits for the scrub. | held on e0d62344 (D81) |
| P34 | A store that no peer can supply mends a missing file, a damaged MANIFEST or a table of the last minute from its checkpoint and redo log, with no operator; a last copy returns by itself when a read error passes. | Not a bad block in an older file; with three or more voters only if the last flush was a checkpoint. | held in part on e0d62344 (D81) |
| P35 | Two damaged stores still supply their intact partitions and merge their copies of a partition. | They refuse if a record may be lost in both. | **broken** by [a known bug](bug-two-damaged-copies.md) |
| P36 | A store refuses another store's table, MANIFEST or file of ids; a log refuses another log's segment; a witness refuses another witness's state; a process refuses another's folder. | A file exchanged before the first start on this release; ids still in format 5. | not checked |
| P37 | A write torn by a power cut takes no earlier acknowledged entry with it, nor both copies of a witness's state; unsynced writes may be lost or reordered without harm. | Drives that damage other 4 KiB blocks. | held in part on e0d62344 (D80) |
| P38 | When no copy of a partition has room (3 GiB), writes get UNAVAILABLE and status names the store; reads and deletions go on, deletions free room, writes resume by themselves, and a store restarts on a full disk. | Thin provisioning or quotas can stop a store. | held in part on 44dded49 (D12) |
| P39 | A log whose disk is full waits, says so in status, and goes on by itself within a second of getting room; reads go on meanwhile. | TTL and PTTL of keys with a deadline. | held in part on 44dded49 (D12) |
| P40 | A voter can always rebuild its whole copy from its own disks; a log never drops entries that the last copy of a partition needs. | None. | not checked |
| P41* | A process stops only on a failed write or sync, an error of unknown cause, the loss of its folder or of a file that it needs, or leaving the layout; it refuses to start on another's folder, with unusable keys, with under 256 open files, or (a store) without hard links. | None. | held in part on e0d62344 (D49) |
| P42 | An unreadable `identity.json` is made again from `identity.copy`, a garbled one gets an error with the line to write, a damaged `layout.json` is ignored, and a removed `ids-tables.list` is rebuilt. | None. | not checked |
| P43 | A log's memory is only a cache: any `log_memory` (0 too), cold or full, costs time and never changes an answer. | Bad memory or a bug can pay twice; the checks limit that and do not prevent it. | held in part on e0d62344 (D80, a script) |
| P44 | A log's memory that disagrees with a store is found, discarded and alerted. | None. | not checked |
| P45 | A store process keeps within `store_memory` however much it stores, if that is 256 MiB or more. | A thousandth of its postings' size; some more during a snapshot. | not checked |
| P46 | A slow store delays only the commands that need its records, and later ones of their connections. | At the last site with one copy, a stall of over 750 ms stops all writes. | not checked |
| P47 | A gateway that reaches the leader but no quorum still takes writes and answers reads. | Reads take 250 ms longer. | not checked |

## Keys and commands

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P48 | Every command is linearizable across all keys, accounts and gateways. | After READONLY. SCAN, DBSIZE and INFO are no snapshots. | held on e0d62344 (D15) |
| P49 | Commands pipelined on one connection take effect once and in the order sent, and the nth command gets the nth reply or the connection is reset. | None. | held on e0d62344 (D16) |
| P50 | A gateway rides out a failover and applies each command once, even INCR or a script; clients see a pause and no error. | A command costing over 2 KiB gets UNAVAILABLE after two silent leaders; one that meets a bug is undone and gets ERR. | **broken** by [a known bug](bug-empty-gateway-refuses.md) |
| P51 | A command that got UNAVAILABLE had no effect, and that attempt never will. | None. | held on e0d62344 (D19) |
| P52 | A command that got UNKNOWN never takes effect after a later command of the same connection. | None. | held on e0d62344 (D20) |
| P53 | ERR, NOAUTH and NOPERM take no effect and spend no id; NOHOLD, SETTLED and IDCONFLICT take no effect. | For POST and ADJUST, NOHOLD and SETTLED spend the command's own id. | held in part on e0d62344 (D19, D54) |
| P54 | A gateway answers every command within `command_deadline` (10 s) of its arrival, and none waits over half of `id_retention`. | Time held back for its share or for unread replies; BLOCK; a command deep in a pipeline of over 16. | **broken** by [a known bug](bug-steady-watches-fail-payments.md) |
| P55 | A command that has not left the gateway when its connection's close arrives never runs, under TLS too. | A close within 50 ms of the last command; megabyte pipelines need a reset; macOS. | held in part on e0d62344 (D30) |
| P56 | A client that closes its side within 50 ms of its last command has all its commands carried out and answered. | Refused if the gateway cannot tell. | held on e0d62344 (D30) |
| P57 | Withdrawn. An orderly close no longer says that a command was not run, since a proxy can hide a reset. Only a reply does. | | |
| P58 | The listed string, number, key, expiry, transaction and script commands have the replies and errors of Redis 7.0, in RESP2 and RESP3. | SCAN, DBSIZE, HELLO, AUTH and COMMAND DOCS not in MULTI; INCRBYFLOAT below 10^40 and 64 characters. | held in part on c4f1b31e (D28) |
| P59 | Key commands cannot touch accounts, ids or `postings`. | WATCH. | held on c4f1b31e (D28) |
| P60 | Any keys and money commands may share a MULTI, which runs at one instant; CLIENT SETNAME, CLIENT TRACKING and SCRIPT FLUSH in it act only if EXEC runs them. | A refused command does not undo the others. | held in part on e0d62344 (D26) |
| P61 | EXEC after WATCH never runs despite a change of the key or of the account of that name, even one that was undone, across failovers too. | May rarely return nil with no conflict. | held in part on e0d62344 (D26) |
| P62 | SCAN returns every key that exists throughout, including one renewed just in time. | Not a snapshot. | held in part on e0d62344 (D27) |
| P63 | DBSIZE is exact up to 10,000 keys or 32 MiB, and within about 1% beyond that. | Long values; UNAVAILABLE among too many deleted keys; INFO is up to 10 s old and may estimate. | held in part on e0d62344 (D27) |
| P64 | A key is never read after its deadline, and does not end before it. | Local reads (1 s late); 0.2 s and a round trip early if the leader's clock just went wrong; most clocks wrong. | held on e0d62344 (D25) |
| P65 | TTL and PTTL count from the moment of the read, also after an outage. | Local reads. | not checked |
| P66 | Setting clocks moves no deadline and makes the cluster forget no id. | Half the places restart with most clocks wrong; a time-of-day deadline given under wrong clocks; ids go early if most clocks, the leader's too, run fast. | held in part on c4f1b31e (D3) |
| P67 | What passes a limit gets ERR and takes no effect: 1 KiB for a key, account or id; 1 MiB a value; 10,000 keys or legs and 64 MiB a command or MULTI; 4 MiB of log a write; 64 MiB a reply. What is within them works. | A write is refused if `min_link_rate` cannot carry it in half of `lag_bound`. | held in part on c4f1b31e (D29) |
| P68 | No command brings down leader after leader, or allocates much more than it was charged. | None. | not checked |
| P69 | A script runs at one instant; an uncaught error undoes all its writes and leaves its ids unspent. | Ids that were refused stay spent; a hold found expired stays so; returning a caught error keeps the writes. | held on e0d62344 (D32) |
| P70 | A script can use only names in KEYS, has no access to files or network, and leaves nothing for the next; a write in EVAL_RO is an error. | CAPTURE, RELEASE and ADJUST need not declare the hold's accounts. | held in part on c4f1b31e (D33) |
| P71 | A script gives Redis 7.0's result or ends with an ERR that pcall cannot catch; it never differs silently. | Error wording; unseeded math.random. | not checked |
| P72 | Amounts are never rounded into or out of a script: integers from 2^53 arrive as strings and are refused as number arguments. | Lua arithmetic rounds. | held in part on c4f1b31e (D33) |
| P73 | A script past its budget (16 KiB source, 1,048,576 units, 4 MiB, 128 calls, 8 pcalls) gets ERR and takes no effect; in a MULTI the whole EXEC does. | None. | held in part on c4f1b31e (D33) |
| P74 | The manual's example script is safe to send again. | Unguarded writes in other scripts may run twice on a client's retry. | not checked |
| P75 | A gateway's EVALSHA cache keeps at least the last 512 KiB of scripts through a failover. | Another or restarted gateway answers NOSCRIPT. | not checked |

## Money and the ledger

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P76 | TRANSFER and POST apply their legs in order, all or none; money is neither made nor lost. | None. | held on e0d62344 (D17, D54) |
| P77 | BALANCE reads all its accounts at one instant. | None. | held on e0d62344 (D15) |
| P78 | Amounts are positive 64-bit integers; available, held and their sum always fit 64 bits, or the command gets ERR with its id unspent. | None. | held in part on c4f1b31e (D17, D28) |
| P79 | An id is decided once: the same TRANSFER, HOLD, CAPTURE, RELEASE, POST, ADJUST or ALTER, through any gateway, gets the first outcome (a refusal too) and moves nothing. | After `id_retention` (35 days new; 24 h if the file omits it) it pays again. | held on e0d62344 (D18, D54) |
| P80 | The same id with another verb, arguments or options gets IDCONFLICT; option order, letter case and user do not count. | None. | held in part on e0d62344 (D18) |
| P81 | Only writable time ages an id, so an outage or a restore forgets none; open holds are remembered until they settle. | None. | not checked |
| P82 | An empty id gets ERR. | One accepted by an earlier release works until forgotten. | not checked |
| P83 | A gateway never runs an attempt that it held so long that its id may be forgotten, even if frozen with its clock. | Time in a proxy. | not checked |
| P84 | A longer `id_retention` covers all remembered ids as soon as the leader or any store or gateway has it; a shorter one acts only once all have it, so one old file forgets nothing. | None. | not checked |
| P85 | NOFUNDS and NOACCOUNT name the leg and the account, move nothing, and spend the id. | None. | held in part on e0d62344 (D54) |
| P86 | A hold sets its amount aside and is settled once; CAPTURE pays all or part and returns the rest; a capture above the hold gets ERR; RELEASE of an unknown id bars a late HOLD. | None. | held on e0d62344 (D23) |
| P87 | A hold never ends before its deadline, and a CAPTURE succeeds for 0.25 to 0.5 s after it. | Most clocks in touch run fast; half the places restart with most clocks wrong. | held in part on e0d62344 (D24) |
| P88 | A hold is released within 1 s of its deadline. | Paused expiry; after an outage; very many at once; over 400 bytes of names; disputed partition; a tenth longer while most places are out of touch. | held on e0d62344 (D24) |
| P89 | Money in an overdue hold is never a reason for NOFUNDS, a smaller ALL or NOTEMPTY, in a MULTI or script too; the command waits, and its id stays unspent if it times out. | None. | held in part on e0d62344 (D24) |
| P90 | OPEN gives 1 once and 0 afterwards; with STRICT it gives EXISTS if the opening balance, floor or asset differed. | The balance of a pre-upgrade account is not compared. | held in part on e0d62344 (D54) |
| P91 | Both ends of a leg or hold need the same asset (none is one too), or it gets WRONGASSET. | None. | held on e0d62344 (D54) |
| P92 | No debit leaves less than the floor (0 by default). | UNLIMITED; FORCE; what is drawn on a hold. | held on e0d62344 (D54) |
| P93 | `nodebit` bars new debits and holds; `frozen` and `closed` bar debits, captures and credits; RELEASE, expiry and a downward ADJUST always work; a BLOCKED CAPTURE leaves the hold open. | FORCE passes `nodebit` and `frozen`. | held on e0d62344 (D54) |
| P94 | An account closes only with 0 available and 0 held, and ALTER can reopen it. | None. | held in part on e0d62344 (D54) |
| P95 | FORCE passes floors, `nodebit` and `frozen`, and nothing else; it does not change ALL. | None. | held on e0d62344 (D54) |
| P96 | POST HOLD draws on the hold first and then on what is available, and releases the rest unless KEEP; ADJUST sets what is held, 0 releases it, and its EX counts from now. | None. | held on e0d62344 (D54) |
| P97 | All refunds together never pass what the original paid between a pair of accounts, and each leg must reverse one of its pairs. | Ids from before format 7 are no originals. A forgotten id needs AT. | held on e0d62344 (D54) |
| P98 | ALL moves what is available above zero, or above a higher floor, at that leg's turn; 0 still makes a posting. | Not with HOLD or REFUND. | held on e0d62344 (D54) |
| P99 | A receipt has the first posting's cursor and time, the balance and amount, and `replayed` 1 exactly if the id was already decided. | A gateway's own resending does not count. | held on e0d62344 (D54) |
| P100* | A refusal moves no money and spends only its own id. The first of NOACCOUNT, WRONGASSET, NOHOLD, SETTLED, NOORIGINAL, BLOCKED and EXCEEDS is given, in whichever leg; then legs are judged in turn for NOFUNDS, LIMIT and CEILING. | CAPTURE spends none. While expiry is paused no refusal is final. | held on e0d62344 (D54, D76) |
| P101* | LOOKUP gives each remembered id's true state and the documented pairs, with `captured` for a hold in any state, and nil for an unknown id. | Fewer pairs for pre-upgrade ids. | held in part on e0d62344 (D54) |
| P102 | Every change of an account or hold makes a posting atomically; refusals and repeats make none; a command's postings are consecutive; replaying them gives the balances. | Postings begin at the upgrade to format 7. | held on e0d62344 (D55, D56) |
| P103 | Posting numbers count from 1 without gaps, and their time never goes back. | Gaps and forks after a recovery or restore. | held on e0d62344 (D55) |

## Feed and statements

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P104 | A feed or statement reply is linearizable: it has all that was acknowledged before it was asked for, and nothing that a failover can take back. | STATEMENT after READONLY. | held on e0d62344 (D55, D57) |
| P105 | XREAD and XRANGE never skip a posting silently; a cursor whose successor is gone gets TRIMMED. | Between two calls with `$`. XREVRANGE and STATEMENT just end at the oldest kept. | held on e0d62344 (D55, D63) |
| P106 | A cursor is good at any gateway after any failover, so saving it with the work handles each posting once. | None. | held on e0d62344 (D55) |
| P107* | Postings are kept for `posting_retention`, and at least as long as ids. | No reader holds trimming back. | held on e0d62344 (D79) |
| P108 | A cursor that a forced recovery or restore gave up gets FORKED, even once its number is reused. | None. | held on ddb6ed88 (D58) |
| P109 | A reply has at most 10,000 postings, and fewer than COUNT only at the end, before a gap, or at 4 MiB. | None. | not checked |
| P110 | A reply stops before a gap, the next gets FORKED with its two times, and every account still agrees with its holds. | A statement stops only if the account may have had money held; XLEN counts the gap. | not checked |
| P111 | BLOCK counts towards no deadline and rides out a failover; it ends with nil on a half-close or gateway stop, and UNAVAILABLE after a deadline with no cluster. | None. | not checked |
| P112* | STATEMENT gives exactly the postings that carry that account's balances, newest first, 50 by default; an unknown account gets NOACCOUNT. | A limited user does not see the other account's balances. | held on e0d62344 (D57) |
| P113* | A statement shows the writes that its connection sent before it, and none of those behind it. | None. | not checked |
| P114 | No posting is ever made with a time before XINFO BOUNDS's `closed_until`. | None. | held in part on e0d62344 (D65) |
| P115 | ACCOUNTS lists every account that existed throughout, and its cursor is good at any gateway for ever. | Rarely twice; pages may be empty. | held on e0d62344 (a script) |
| P116 | Readers cost a gateway at most 64 MiB and one reply per connection, and 64 MiB fetched ahead; they yield to payments. | None. | not checked |
| P117 | Stream replies and errors are Redis 7.0's, and go-redis, redis-py and ioredis read the feed unchanged. | Only `postings`; a repeated option gets ERR; a made-up cursor gets FORKED; no FULL; not in MULTI or scripts. | not checked |

## Local reads

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P118 | A local read sees one position that no failover can take back, so the accounts of one BALANCE add up. | None. | held on c4f1b31e (D59) |
| P119 | A local read sees every write acknowledged to anybody over 1 s before it was sent. | Gateway and site both frozen with their clocks, or both over 10% slow, and the site behind. | held on c4f1b31e (D60) |
| P120 | A local read sees all that its connection has written or been shown, by any command, before or after READONLY. | Another or a new connection can see an older position. | held in part on c4f1b31e (D61) |
| P121 | If no site is recent enough the read is an ordinary one, and gets UNAVAILABLE at its deadline; local reads stop within 1 s of the gateway losing the leader or a quorum. | None. | not checked |
| P122* | Only BALANCE, ACCOUNT, STATEMENT, FIND, HOLDS, GET, MGET, EXISTS, STRLEN, TYPE, TTL and PTTL may be local; all else, all reads from WATCH to EXEC, and all after READWRITE are linearizable; no payment depends on a local read. | RESET leaves the mode as it is. | held in part on c4f1b31e (D62) |
| P123 | A statement can be paged through a pool of READONLY connections without skipping a posting. | None. | not checked |
| P124 | A local read shows a key at most 1 s after its deadline. | None. | not checked |
| P125 | Local reads go on for 0.8 to 0.9 s without a leader, and move to the next site about 0.15 s after the nearest dies, or 0.4 s after it lags. | None. | not checked |
| P126* | A forced recovery closes every connection. | None. | not checked |

## Overload and clients

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P127 | Excess load gets UNAVAILABLE with no effect, reads before writes, hosts in turn, and a connection's order is always kept. | None. | **broken** by [a bug](bug-cold-flood-is-never-shed.md) that has since been fixed |
| P128 | Refusal for overload comes only after 1 s of unbroken queueing, and a wait of 125 or 500 ms. | Full memory or a full link refuse at once; a pipeline that repeats payments is refused without overload. | **broken** by [a known bug](bug-slower-batch-is-still-refused.md) |
| P129* | A bulk load is slowed to the pace of the slowest voter, gets at least 128 KiB/s, is never refused for overload, and rides out an outage of half the deadline. | A fixed-rate load on eight or more connections. | not checked |
| P130 | An outage is not overload: without a leader, commands wait until their deadline. | None. | **broken** by [a known bug](bug-empty-gateway-refuses.md) |
| P131 | Overload and retry storms end within seconds of their cause (aim: 10 s). | Only TRANSFER, HOLD, CAPTURE and RELEASE are recognised as retries. | not checked |
| P132 | A retry of a single TRANSFER, HOLD, CAPTURE or RELEASE at the same gateway gets its original's answer. | None. | not checked |
| P133* | Each IP address gets an equal share of bytes, and a host that asks for less than its share is not refused for another's flood. | A flood can add 100 ms to the others' writes. | **broken** by [a known bug](bug-neighbour-latency.md) |
| P134* | A slow store slows only bulk loads: never payments, the other writes of a connection that pays, or a lone write of up to 512 bytes. | Those pipelined behind a slowed write. | not checked |
| P135 | A gateway stays within 4 GiB with 20,000 connections, and one address gets at most three quarters of them. | 60 KiB for each further connection; open-file limits. | not checked |
| P136 | go-redis, rueidis, valkey-go, ioredis, node-redis, redis-py, phpredis, redis-cli, redis-benchmark and redis_exporter work at default settings. | Client-side caches are refused; rueidislock needs two settings; a library's own retry can apply INCR twice; JavaScript rounds above 2^53. | not checked |
| P137 | A granted lock is not lost in a failover. | It expires by the clock. | not checked |
| P138* | Every client-side cache is refused, so none is ever stale. | None. | held in part on e0d62344 (a script) |
| P139 | Every gateway takes every command, and losing one costs only a reconnect. | A command under way may or may not have run. | held on e0d62344 (D21) |
| P140 | As a Sentinel, every gateway names the same live, writable gateway to one host; a change of leader moves nobody. | None. | held in part on ddb6ed88 (D35) |
| P141* | A subscriber is told within about 2 s when its gateway falls silent or is cut off, and 5 s after it dies. | The gateway at which it subscribed must run. | not checked |
| P142 | A cut-off gateway answers what it has read and closes its connections after 3 to 6 s, if a sibling takes writes. | It must reach the sibling's admin address. | not checked |
| P143 | The Go and Node examples make each payment exactly once, report ERR as `invalid`, and answer `unresolved` an hour before `id_retention`. | None. | not checked |
| P144 | Any request to the example wallet can be sent again, it needs only the role `payments`, and it notifies each posting exactly once across crashes. | None. | not checked |
| P145 | The commands of the README, the wallet page and the deployment guide give the answers shown; a demo's processes end with it, however it ends. | SIGKILL on macOS. | not checked |

## Regions

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P146 | The loss of a whole region counts as one failure while another votes; three regions and a witness in a fourth can lose any two, 15 s apart. | Two of three at once stop writes. Without the further witness one fewer. | held on c4f1b31e (G1) |
| P147 | With twins, the last region survives the loss of any one machine, even with its disk, with no write lost, no operator, and a pause under 2 s. | Clients need a second gateway; most of the panel lost at once. | not checked |
| P148 | While two or more regions vote each has one voter; a dead or drained twin's standby votes a few seconds later; no write waits for a standby. | Just after two voters are labelled twins. | not checked |
| P149 | If both last twins lose power, whichever returns resumes alone. | Needs two witnesses; if their witness lost power too, the lower twin needs vouching. | held on c4f1b31e (G3) |
| P150 | If both twins return on old disks, the witnesses refuse them. | With under two witnesses the last fraction of a second is lost unnoticed. | held on c4f1b31e (G4) |
| P151 | When a second region returns it gets a twin's vote, and the twins' region may then die with no loss. | Dying within those two round trips stops writes until a twin returns. | held on c4f1b31e (G5) |
| P152 | `holdout init` says truly which losses a layout survives, and warns of fewer than three witnesses. | None. | not checked |
| P153 | `can_lose` counts whole regions, `can_lose_sites` is never below it, and `safe-to-stop REGION` says whether a region can stop at once. | Both can be too low; too high if shared places are not labelled. | held in part on c4f1b31e (G6) |
| P154 | A region has at most two sites and never a place's name; processes refuse each other if their first layouts differ, and refuse a file with edited regions or places. | None. | not checked |

## Backups and restore

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P155 | The log is archived every 2 s, and any moment since the oldest snapshot can be restored. | Nothing before the first snapshot; nothing between a gap or forced recovery and the next snapshot. | held in part on ddb6ed88 (R2, R3) |
| P156 | If the archiving site fails another takes over in about 8 s, down to the last; no payment waits for a backup; an outage of the store leaves no gap while `log_size` lasts. | At the last site a snapshot slows payments. | held in part on ddb6ed88 (R3) |
| P157 | Status, the alert and `backup list` show the true newest restorable moment and every gap. | None. | not checked |
| P158 | A snapshot or plain backup has all keys, accounts, open holds, ids and postings at one position, with every write acknowledged before it began, each wholly or not at all. | No users, certificates or layout; `--leaderless`; a wrong copy that the scrub has not found. | held on e0d62344 (D38) |
| P159 | A snapshot goes on after a store's restart, a site's loss or a killed command, and sends only what is new. | `--full` and plain folders begin anew. | not checked |
| P160 | A restore to a time, cursor, snapshot or position gives exactly the commits up to it, on any sites and stores, never part of a commit, and always prints the last cursor kept. | A time within a pause of over 2 s is refused. Use a cursor if clocks were wrong. A snapshot of format 7 needs `--unproven`. | held in part on ddb6ed88 (R1) |
| P161 | A moment in a gap or outside the archive is refused; without `--until`, an archive that goes on after a gap is refused with the last good moment. | None. | not checked |
| P162 | Moments before a forced recovery stay restorable as they were. | None. | not checked |
| P163 | `verify` names each object that is missing, cut short, altered, from another cluster or for another key. | `--quick` checks only presence and sizes; a gap does not fail it. | held in part on ddb6ed88 (R5) |
| P164 | A bad object or wrong key fails a restore with the object's name, and leaves no data behind. | None. | held in part on ddb6ed88 (R5) |
| P165* | `prune` keeps every moment within `--keep` of writable time before the newest snapshot, and deletes nothing until it has read back the snapshot that replaces it, even if interrupted or beside a backup; `--dry-run` deletes nothing. | Do not prune a moment being restored; no lifecycle rules. | held in part on ddb6ed88 (R4) |
| P166 | A store restored to another moment is refused, an empty one copies from the others, and a file with a shorter `id_retention` is refused. | A pre-format-7 backup does not record the retention. | not checked |
| P167 | After a restore an old id gets its first outcome, open holds can be captured, the log's time goes on, and no hold expires before `resume-expiry`. | Later writes and ids are gone; keys expire at once; nothing fences the old cluster. | held on e0d62344 (D39) |
| P168 | A repository belongs to one cluster: it refuses a restored cluster, and status and `backup` report a re-formatted one. | The latter only while the old log there is the longer. | not checked |
| P169 | Clients' data in a repository is encrypted for every recipient; any one key reads it; backup, list and prune need none; a repository is encrypted or not for good. | Names and manifests; `unencrypted = true`; `--plain` folders, which also hold `hash_secret`. | held in part on ddb6ed88 (R6) |
| P170 | A server writes only to the location in its own cluster file; credentials are refused in a URL and never appear in logs, status or errors. | None. | not checked |
| P171 | A plain folder is whole, has SHA-256 sums and a manifest written last; folders of every release restore; a URL is never taken for a local folder. | None. | held in part on e0d62344 (D38) |
| P172 | A backup that no leader vouched for has `may_lack_writes`, which backup, verify and restore all report; a copy that a recovery gave up needs `--from`; no log is replayed on it. | Only if a store that answers knows of the recovery. | not checked |
| P173 | The steps for undoing a bad batch give a cluster without the bad ids and a list of all later good postings. | Plain keys make no postings. | not checked |

## Recovery and maintenance

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P174 | A drain or a handover gives no client an error; a drained site stays out through restarts until `undrain`; the last voter cannot be drained. | Draining or retiring one of the last two counts as a failure. | held on e0d62344 (D37) |
| P175 | After `handover` the lead stays until the next election or `--auto`. | The site loses links or stores, or is drained or stopped. | not checked |
| P176 | On SIGTERM a gateway answers all that it has read and closes in order, a log makes way within 1.5 s, and a store saves; a second signal is as safe as a crash. | A client that takes no replies for 3 s is reset. | held in part on e0d62344 (D36) |
| P177 | `safe-to-stop` exits 0 only if all others have recovered and the cluster can go on without that process; a rolling restart by it gives no error. | It reserves nothing; at two sites writes pause up to 1.2 s. | held in part on e0d62344 (D37) |
| P178* | While expiry is paused no hold expires, across restarts and failovers, any open hold can be captured, and no command is newly refused for good: it gets UNAVAILABLE with its id unspent, as does every leg with ALL. | Keys and ids age as usual. | held in part on e0d62344 (D39) |
| P179 | `resume-expiry` releases all overdue holds at once, moves no deadline, and changes nothing if expiry is not paused. | None. | not checked |
| P180 | The scrub compares every copy of every partition at one position, a minute after an election or rebuild and then every 6 h. | Not caches or the index of ids; old ids and postings are compared by saved sums, and read again once a week; it cannot undo a wrong value already used. | not checked |
| P181 | A copy is replaced only if, twice in a row, over half of the independent copies, at two sites or more, agree against it. | `--trust`. | not checked |
| P182 | A disputed partition is refused for commands, copies and backups, across elections and restarts, while all else is served; `scrub` exits 1. | `--disputed` backups. | not checked |
| P183 | Once a majority or `--trust` has decided, nothing is read, copied or backed up from a losing copy, even at a site that returns later. | None. | not checked |
| P184 | Vouching for disks that are truly the newest loses nothing and resumes writes; it covers one start, is never saved, and is refused if the process restarts meanwhile. | False vouching can lose writes and give two leaders. | held in part on c4f1b31e (D41) |
| P185 | A forced recovery never happens by itself and has no `--yes`; it refuses if a leader is known, the chosen clock has stopped, a partition is lacking, or a running process does not say what it has. | None. | held in part on c4f1b31e (D42) |
| P186 | `recover` picks the furthest survivor, and keeps every write acknowledged before the time that it shows; a surviving transfer moves nothing twice; `--dry-run` changes nothing. | The count of lost writes is a lower bound; layout changes can be lost. | held in part on c4f1b31e (D42) |
| P187 | Old voters that `recover` calls fenced can acknowledge nothing, even if one fencing host goes back to an old disk; otherwise it refuses until `--destroyed` names them. | Recovering the last site itself asks no names; an unknown entry point is not fenced; the demo. | held in part on c4f1b31e (D43) |
| P188 | After a recovery an old voter returns without vote or data; what it held goes to `lost-*` or `wal-lost-*`, which only the operator deletes, and can be gone back to. | None. | held in part on c4f1b31e (D43) |
| P189 | After an interrupted recovery the old voters take no write through fenced gateways; it can be finished, or abandoned only if no log has the order. | Emptying a gateway's folder. | not checked |
| P190 | Of two recoveries that never heard of each other the later prevails, and all that the earlier wrote is set aside. | By the ordering machine's clock. | not checked |
| P191 | If the last log is lost, `recover` goes on from the stores, losing only the last instant (running stores) or 2 to 3 s (crashed ones), and no write is ever half applied. | None. | **broken** by [a known bug](bug-no-common-position.md) |
| P192 | `recover` joins stores of different terms only on proof of one history, finds stores missing from the operator's file, and works with tens of millions of holds. | None. | not checked |
| P193 | A rebuilding store keeps its old database as `previous`, from which the documented steps recover; a drained store's data can stand in for a lost partition. | No room; a store had finished; the log lacks later entries. | not checked |
| P194 | Stores, sites, gateways and entry points come and go while the cluster serves; a change is made once and finishes through any crash, failover or Ctrl-C. | Needs a writable cluster; 63 places in all; 256 stores. | held on 3a2bdcbb (D44) |
| P195 | A store deletes a partition only after another has it on disk; an outdated layout never costs an answer. | None. | held in part on 3a2bdcbb (D44) |
| P196 | A retired place never rejoins and its name is never reused; readdressing the last voter's log is refused; an entry point keeps a gateway. | A peer that was away may still believe a retired log. | not checked |
| P197 | With `copies = 2` a site that loses a store stays whole, and keeps its vote and lead. | Not its log. | not checked |
| P198 | A store that is down for `rebuild_after` (10 min) is rebuilt on its neighbours, and nothing is deleted early. | Needs room and a source; not a site that is down or drained. | held in part on c4f1b31e (D45) |
| P199 | A store that outlived the log is sent only the difference, and serves or votes only once it equals its peers; moves and rebuilds resume after a crash. | All is copied if damaged, unproven, or after a recovery. | held in part on ddb6ed88 (D70, a script) |
| P200 | `holdout init` overwrites nothing; a setting out of range is refused by name; a command with no `--cluster` or `--dir` says that it acts on the demo. | Format 5 clamps two settings. | not checked |

## Upgrades

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P201* | A rolling upgrade from 1.3.0 gives clients no error and loses nothing. | With one site left a restart is an outage. Older formats need a stop of every process. | held on e0d62344 (D46) |
| P202* | Until `finish-upgrade` the cluster sends only what 1.3.0 reads, and any process can go back: a store on an empty folder. | Not amid a forced recovery. 1.3.0 refuses the new settings. | held in part on e0d62344 (D46) |
| P203 | `finish-upgrade` refuses unless every process answers and speaks the new format. | `--ignore`. | not checked |
| P204* | Until then the features of format 9 get ERR. | None. | held in part on e0d62344 (D82) |
| P205 | An old binary calls a newer format unsupported, never damage; it changes nothing in the folder, cannot connect, and neither verifies nor restores a newer backup. | None. | held in part on e0d62344 (a script) |
| P206 | Data directories and backups of every release still open. | None. | not checked |
| P207 | The active format survives failovers, restarts, empty disks and forced recovery; a restore or `init` gets the newest. | None. | not checked |
| P208* | An id that was settled before an upgrade is still decided once, and an older hold can be drawn on, adjusted, captured and refunded. | Payments from before format 7 have no postings. A hold from before format 9 has no `paid`, and takes no DRAWS. | held in part on e0d62344 (D82) |
| P209* | `deploy/roll` restarts only as `safe-to-stop` allows, awaits a scrub after each site, stops before the last site and at the first failure, and can be run again. | None. | not checked |

## Exports and audits

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P210 | An export of postings has exactly those from `--from` to just before `--until`. | None. | held on e0d62344 (D66) |
| P211 | An export of balances has every account that existed at that instant, with its balances then. | All postings since must be kept; falls behind at the peak. | held on e0d62344 (D67) |
| P212 | A period is refused if it has not ended, is partly trimmed or has a gap; once ended it gains no posting, however clocks are set. | Postings begin at the upgrade to format 7. | held in part on e0d62344 (D65) |
| P213 | An export's file appears only when complete, is readable only by its owner, and never replaces a file. | None. | not checked |
| P214 | Export, reconcile and audit need only `read-only`, ride out a failover, resume with at most 10 s of work lost, and use about 500 MB at any size. | They give up after a minute without service. | held in part on e0d62344 (D66) |
| P215 | Clients' text stays exact (`base64:` where needed) and is never a spreadsheet formula in CSV. | A spreadsheet may round an id of digits. | not checked |
| P216 | `reconcile` prints each missing, extra, different or repeated id, and fails if there is any. | Several assets need `--asset` or `--account`. | held on e0d62344 (D68) |
| P217* | `reconcile` rounds and guesses nothing, and passes only what it has understood; a row or a column that it cannot read stops it with the line and the cause. | Prose; a false `--whole-rows`. | not checked |
| P218 | `audit` passes on a sound, serving ledger, and fails if a posting, an account's balance or an asset's sum is wrong. | One copy only; starts at the oldest kept posting or behind a gap, and says so. | held in part on e0d62344 (D69) |
| P219* | `holdout bench`, and `holdout-lab drill` and `trial judge`, fail on any wrong answer, lost write, or broken or undecided promise; a trial is not judged without every share. | A `serve` stretch of 10 s or less cannot fail. | not checked |

## Security

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P220 | With keys every port speaks only TLS 1.3 and authenticates whoever connects. | `/healthz` and `/readyz`. | not checked |
| P221 | Without keys a process listens only on loopback, and refuses to start otherwise. | `--insecure`. | not checked |
| P222 | Clients get NOAUTH before login, WRONGPASS for a wrong secret, and NOPERM beyond their role, which aborts a MULTI. | None. | not checked |
| P223 | `monitor` reads no data, `read-only` writes nothing, and only `admin` runs operations, backups and profiles. | None. | not checked |
| P224* | `payments` cannot OPEN with a balance, UNLIMITED or a negative floor, pay or hold out of an UNLIMITED account, or use ALTER, FORCE or RESEND, in scripts too. | Refunds and draws on a hold; what `--allow` grants. | held on e0d62344 (D73) |
| P225 | Status, metrics and the dashboard's front page show no key, account, id or value; the ledger search needs a role that may read; nothing is logged for a command. | A held-back client's own name; the `wrong memory` log line names a key. | not checked |
| P226* | Secrets have 130 random bits and are stored hashed; once the leader has the new file of users, no gateway runs a command of a removed user. | An admin address that has not heard of the file. Before format 9, a gateway too. | not checked |
| P227 | Operators' commands never send the secret or take it from the command line; their signature is valid for one connection. | Browsers, Prometheus and clients do send it. | not checked |
| P228 | The admin address refuses cross-origin requests, and without TLS any host name but its own or `localhost`; the dashboard only looks; `serve` refuses the clock flag outside a demo. | The demo's own buttons. | not checked |
| P229 | The cluster file, data directories and backups are readable by their owner alone, whatever the umask; a key file that others may read is refused. | Mode 0640 is kept. Disks and plain backups are not encrypted. | not checked |
| P230 | A missing, partial or invalid key or users file leaves the previous one in force, and status says so. | None. | not checked |
| P231 | A certificate names one process of one cluster; another cluster's can do nothing, and one that left the layout is refused; a different `hash_secret` is refused. | A peer that was away may still believe a retired log. | not checked |
| P232 | A gateway's key cannot vote, feed or copy a store, send a layout, run an operation, answer another gateway's clients, or make an entry too large to send. | It can give any client command, and keep restarted hosts out. | not checked |
| P233 | A witness's key cannot read or write data, lead, stand, run an operation, or stop sites that have a quorum without it. | In a tie it can let both sides go on, which loses writes; it can force elections and keep restarted hosts out. | not checked |
| P234 | A store's key cannot vote, feed another store, send a layout or run an operation; none of these three keys can order a forced recovery. | It can copy all data and lie about it. A log's key can do anything. | not checked |
| P235 | Only a log's key can make a process use unbounded memory: 16 connections a peer, frames of 16 KiB or 80 MiB, 32 connections and 250 requests a second a login. | A key can keep cores busy. | not checked |
| P236 | Connections that have not logged in cannot exhaust memory or disturb those who have: 512 a port, each with 256 commands of 8 KiB and five wrong secrets. | They can delay new connections. | not checked |
| P237 | Certificates are replaced without a restart, a lost message or a dropped client, with a warning 30 days ahead; an expired one is cured by the same commands. | While expired, no new connection or restart. | held in part on c4f1b31e (D53) |
| P238 | After `authority drop` the old keys are void and their connections end within 5 s; `switch` and `drop` refuse until every process has the previous step. | `--force`; clients are not checked. | held in part on c4f1b31e (D53) |
| P239 | `deploy/push` gives each machine only its own processes' keys; `cert status` exits 0 only if all have the latest files. | None. | not checked |

## Status

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P240 | `holdout status` needs no leader, answers within 2 s, and exits 0 even when nothing is writable. | None. | held on e0d62344 (D47) |
| P241 | HEALTHY means every site votes or stands by and every store, gateway, witness and link works; DEGRADED lists each lack with its runbook; NOT WRITABLE gives the reason and remedy. | None. | held in part on e0d62344 (D47) |
| P242 | Status says "writable" only after a fresh quorum round, and a gateway whose small writes have all failed for 1 s counts as taking none. | None. | held in part on e0d62344 (D47) |
| P243 | "Can lose N" means that any N sites can be lost, one at a time and 15 s apart, with writes going on. | Half a second after a loss; may be too low. | **broken** by [a known bug](bug-can-lose-too-high.md) |
| P244 | Status names beforehand any site that is indispensable, and any restart that will need vouching; if it names no `vouch`, vouching cannot help. | None. | not checked |
| P245 | `term` and `layout` rise past every value that a survivor knows after a recovery, and stay below 2^53. | None. | **broken** by [a known bug](bug-status-term-falls.md) |
| P246 | The history has the last 256 elections and changes of membership, with reasons, in the log's order, across restarts. | None. | not checked |
| P247 | `/healthz` never fails because of another process; `/readyz` is 200 only while the process does its job as the table defines. | None. | held in part on ddb6ed88 (D48) |
| P248 | Each listed metric is exported and each alert fires on its condition: no write for 15 s, backup over a minute behind, paused expiry, differing retention, disputed or wrong copy, no scrub for a week, expiring or rejected keys. | A thin link has no alert. | not checked |
| P249 | Status shows each copy's progress and time left, or why nothing is coming, and names a client that is held back. | None. | not checked |

## RESEND

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P250 | No balance, floor, limit or state stops a write under RESEND, so lost writes give the same balances in any order. | A payment that had never succeeded overdraws its payer. | held on e0d62344 (D78, D39) |
| P251 | A RESEND takes effect whole or not at all, and spends no id on a refusal. A missing account, hold or original, a CAPTURE above its hold and a refund above its bound stop it. | A HOLD, ADJUST or RELEASE of a hold that has ended may get SETTLED alone. | held in part on e0d62344 (D78, D39) |
| P252 | Under RESEND ids work as usual, and every amount must be named. | None. | held in part on e0d62344 (D39) |

## Cards

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P253 | UPTO holds the most that the payer's floor and limits and the payee's ceiling allow, and BY adds to what a hold still holds. | UPTO waits for overdue holds before it grants less. | held on e0d62344 (D75) |
| P254 | LATE changes nothing while a hold is open, and afterwards pays as an ordinary debit that names the hold. | An id that was released before any HOLD; a forgotten hold. | held on e0d62344 (D75) |
| P255 | All refunds of a hold, with DRAWS or by a payment's id, never pass what it paid. LOOKUP's `captured`, `paid` and `refundable` are exact. | Holds from before format 9. | held on e0d62344 (D75) |
| P256 | HOLDS lists exactly a payer's open holds, in the order of their ids, at one moment. | UNAVAILABLE during a dispute. | held on e0d62344 (D75) |
| P257 | A later leg of 0 makes a posting, and passes `nodebit`, floors, limits and ceilings. | None. | held on e0d62344 (D75) |

## Limits

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P258 | No leg, HOLD or ADJUST passes the payer's DAILY or MONTHLY limit or the payee's CEILING, through any failover. A CAPTURE that would pass a ceiling leaves its hold open. | FORCE, RESEND and refunds. A ceiling is not reserved by a hold. | held on e0d62344 (D76) |
| P259 | The sums count every debit once, and a release or expiry comes off those in which its hold was counted. | Removing both limits drops the sums. | held on e0d62344 (D76) |
| P260 | A day begins at midnight in the account's ZONE, and the day before the sums' day counts as that day. | Wrong clocks or a change of ZONE can grant an extra allowance. | held in part on e0d62344 (D76) |
| P261 | 40 million accounts with limits fit the default `log_memory`. | Amounts below 100 million. | not checked |

## Finding

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P262 | A reference is inherited by whatever changes a hold, names one or refunds an original, and FIND lists exactly the kept postings that have it. | A command with its own, or a refused one. | held on e0d62344 (D77) |
| P263 | STATEMENT and FIND with AFTER skip nothing silently, in either order: they get TRIMMED or FORKED. | None. | held in part on e0d62344 (D77, D63) |
| P264 | ACCOUNT with AT gives the balances after all postings up to that moment, or TRIMMED, FORKED or ERR; an answer never changes. | A forced recovery or a restore. | held on ddb6ed88 (D57, D58) |
| P265 | Each posting of a command that made several says which part of how many it is. | From format 9. | held on e0d62344 (D77) |
| P266 | `export totals` gives each group's opening balance, openings, credits, debits and closing balance exactly. | None. | held in part on e0d62344 (D77, D66) |

## History and seals

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P267 | REFUND with AT works while the posting is kept, and shares one bound with all other refunds of that payment, even if its id is forgotten or used again. | Postings from before format 9. | held on e0d62344 (D79) |
| P268 | Between the two retentions an id is forgotten: LOOKUP gives nil, and a retry is a new command. | None. | held on e0d62344 (D79) |
| P269 | `prune --keep-postings` keeps every snapshot's postings that long, and `list` shows each hole. `export postings --repository` writes the cluster's rows, or refuses a period with a hole. | Clocks that were set back within a hole. | held in part on e0d62344 (a script) |
| P270 | A seal is the chain of SHA-256 hashes over XRANGE's bytes. `--check` fails for another seal, and if a posting is missing. | The auditor keeps the seals. | held on e0d62344 (D83, a script) |

## The new store

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P271 | After a power cut, a store's files of accounts, opening balances, ids, postings and statements have every acknowledged write. | Disks must honour syncs. | held on e0d62344 (D80) |
| P272 | A bad block in any of those files gives no wrong answer. A peer's copy replaces it; the last copy may refuse, deletes nothing, and serves again once the file is put right. | As for P33. | held on e0d62344 (D81) |
| P273 | A store of 1.3.0 converts its accounts while it serves, and a crash or a full disk meanwhile loses nothing. | It needs room for a copy of the accounts, and waits for that. | held on e0d62344 (D82) |
| P274 | Release 1.3.0 refuses a converted folder, and changes nothing in it. | None. | held on e0d62344 (a script) |
| P275 | Saved sums never hide a difference for longer than a week, and copies that differ are read whole before anything is decided. | None. | not checked |
| P276 | A log, a witness or a store stops if its folder or a file that it needs is deleted, moved or replaced, and a voter acknowledges nothing without its file. | A file that is overwritten in place counts as damage. | held in part on e0d62344 (a script) |
| P277 | `holdout format` refuses if the other processes show that the cluster is not new. | None. | held on e0d62344 (a script) |

## Flow control and slow parts

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P278 | A link under `min_link_rate` never makes an answer wrong, and writes resume once its backlog has crossed. | It can cost its site the vote, and a further failure can pause writes for over a minute. | held on 44dded49 (slow-parts-ext4) |
| P279 | Status calls a link too thin if it carries under four fifths of `min_link_rate`. | Only once traffic has met its limit. | not checked |
| P280 | A log whose disk is much slower than the others' loses the lead within 2 s, and with syncs of over 250 ms its vote. | Disks that are all slow together. | held in part on 44dded49 (slow-parts-ext4) |
| P281 | The lead leaves a site whose log or store is kept from running for half of the time, and status names that process. | From format 9. | **broken** in `slow-leader` on 44dded49, on overloaded cores; held in part on e0d62344 |
| P282 | The lead leaves a site whose links have all become too thin for the load. | Later if cores are short. | **broken** in `slow-leader` on e0d62344; held in part on c4f1b31e |
| P283 | Copies between stores give way while writes are late. | From format 9. | not checked |

## Rights

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P284 | `--debit` confines a user to matching accounts for OPEN, ALTER, payments and holds, also in refunds, repeats, scripts and RESEND. What it forbids gets NOPERM, and leaves the id unspent. | Keys are not affected. | held on e0d62344 (D84) |
| P285 | `--read` shows a user no other account's balances, and refuses it the feed, FIND and ACCOUNTS. | Keys are not affected. | held in part on e0d62344 (D84) |
| P286 | `--allow restrict` lets `payments` only tighten an account; `--allow force` and `--allow resend` grant just that. | A repeat is not judged again. | held on e0d62344 (D84) |
| P287 | A user with rights cannot log in until format 9 is active. | None. | held on e0d62344 (a script) |
| P288 | ALTER's memo stands in its posting and in LOOKUP. | None. | held in part on e0d62344 (D54) |

## The trail

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P289 | Each operation, backup, export, audit, reconciliation, search, new file of users, refused login and NOPERM is in the trail exactly once, also after a crash or an outage. | 100 refusals a minute at each process, and the rest are counted. Until it is forwarded an entry has one copy. | held in part on e0d62344 (D85, a script) |
| P290 | The trail shows no secret and no unknown user's name, and only an admin or a repository's reader can export it. | None. | **broken** on e0d62344, as [another test](trying-accountability.md) found; fixed in 676c25b1, which was not checked here |
| P291 | No action waits for the log or fails for the trail, and a forwarded entry is kept and backed up like a posting. | None. | held in part on e0d62344 (a script) |

## Imports

| | promise | stated exceptions | verdict |
|---|---|---|---|
| P292 | `export ledger` writes every account and open hold at one position of the log. | None. | held on e0d62344 (D86) |
| P293 | `holdout import` can be run again after any failure. The new cluster exports the same rows, keeps the limits' sums, and passes `audit`. | Deadlines within a second. Postings, settled ids and keys do not move. | held on e0d62344 (D86) |
| P294 | `import` writes nothing if a row is malformed or repeated, or holds and accounts disagree. | None. | held on e0d62344 (a script) |
| P295 | An importing cluster takes no other write of accounts. RESEND AT dates its postings, and is refused before the newest posting, in the future, and for good after `resume-expiry`. | None. | held on e0d62344 (D86, a script) |

Index: what the tests and readers found | every promise of the brief and the manual, each held, broken or not checked, with its commit
