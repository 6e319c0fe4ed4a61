# One gateway's key answered another's clients

**How it showed.** In the case gateway-key-forges-acks, a thief used up the next numbers of another gateway's stream with constants. A client was told 70 for a TRANSFER that never ran.

**The cause.** A stream had no owner.

**The fix.** A stream's record names the gateway that registered it, and any other is told that the stream is unknown. The leader also queues each gateway's batches apart, or a forged one would have kept out the real one of the same number.
The owner is stored as a stop of chain zero, which 1.0.0 keeps and ignores, so it needs no new format. A stream that 1.0.0 registered goes to its first sender. If that is a thief, the real gateway starts another.

**The tests.** `TestAGatewayCannotAnswerOnAnothersStream` in `lognode/sequencer`, and `TestAStreamOfRelease1GoesToItsFirstSender` in `engine`. The case holds.

**What it cost.** Eleven bytes in the log for each batch. A leader that runs 1.0.0 does not check.

## The attempt to break it

An independent review read how an owner passes through a failover and through a leader of 1.0.0, and found no hole. In [a roll forward, back and forward under load](bug-admin-proof-outlives-cure.md#the-attempt-to-break-it), no gateway lost its stream.
The first test fails without the check.

**In format 7.** The attack on real processes decodes the answer to a read, whose times now have a block of tagged fields, so it failed before it had forged anything. Once it skipped that block, it found another gateway's stream in one round of eight, and its forged replies reached no client.

Index: security | streams had no owners
