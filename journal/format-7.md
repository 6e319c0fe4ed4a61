# Opening format 7, and the fixes that were written against format 6

*Formats 5 to 7 [no longer run](two-running-formats.md). Their data is still read.*

## The problem

Format 6 was in use, but had no golden files, and the manual told developers that it could still change. It had also gained fields in five different ways: optional bytes at the end of a message, an overlong varint,
a flag in the top half of a random id, an old flag with a new meaning, and bytes after the witness's state. Two people who each added a last field to one message would collide.

We wrote format 6's golden files from commit 5d72934 before anything else changed, and named that commit release 1.1.0.

## One way to add a field

| option | verdict |
|---|---|
| Protocol buffers for every message | It changes every encoding, so each would need two readers and two writers during an upgrade. Decoded values could no longer share the frame's memory |
| Tagged fields at the end | Several messages already end in fields that are read only if bytes are left, so a trailer would be taken for those |
| A block of tagged fields behind a marker that no varint begins with | Chosen. It can stand in any older encoding, and takes no bytes while its fields are zero |

Only the last was built. An unknown tag is refused and not skipped: no field is written before every process can read it, and skipping one could drop a rule about money.
The block costs three bytes, and two for each field. Its general form allocates, which showed at once in [an account's record](bug-watch-ignores-account.md).

## The fixes of commit cd3299e

That commit holds about 10,000 lines that were written while format 6 was still open. Merging it whole would have changed a released format in place, and made every write about 25 ms slower at the peak.
We ran the reproductions of 20 open bugs against it, and it cured five. So we took its parts one by one. Each bug's own entry says what came from there.

| part | what became of it |
|---|---|
| Resent batches; replies that wait in a gateway; every term kept; huge writes taken back; a leader restored with its memory; links to a lone witness; the owner's stamp in files | taken |
| A store's list of checksums; reserves for a full log; stores in lockstep; the position of a store's last write | replaced by other designs |
| Every command with a deadline waits a round trip for the time | rejected for its cost, in favour of a margin |
| Defences against stolen keys | left out, since a thief with a key is outside the fault model |
| Evidence from processes that run 1.0.0 | left out, since upgrades pass through 1.1.0 |
| Followers try their links before a huge write; lateness on all of a site's links | left out: see [the first](bug-huge-write-on-a-thin-link.md#what-is-still-open) and [the second](bug-can-lose-too-high.md#an-entry-point-without-a-gateway) |
| A gateway on an empty directory asks for the time, which narrows [a known issue](bug-empty-gateway-refuses.md); more comparisons with Redis; a judge of `PEXPIRETIME` in `outsider` that follows clocks which are set | not yet taken, though no fault is known in them |

Index: running it, and changing it | one way to add a field, and what became of the fixes that were written against format 6
