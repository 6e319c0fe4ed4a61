# A MULTI ran despite a bad subcommand

**Who found it, and how it showed.** An independent model testing clients put a payment and `CLIENT NOSUCH`, or one of five other bad subcommands, into a MULTI. Redis answers EXECABORT, but here the payment was made. The NOPERM of `SCRIPT FLUSH` did not abort either.

**Cause.** Each command checked its own subcommands while it made its reply, and in a MULTI that reply is queued. Redis checks a subcommand's name, its arity and the user's rights before it queues it.

**Fix.** Subcommands are now in their command's row in `session/commands.go`, and one function checks them before anything is queued. That covers CLUSTER and SENTINEL too. A subcommand that Redis has and Holdout lacks aborts, as such a command does. It has no cost.

**Tests.** `TestASubcommandThatRedisWouldNotQueueDoomsTheMULTI` and `TestAReaderIsRefusedSCRIPTFLUSHBeforeItIsQueued`.

Index: availability | transactions that Redis discards made their payment
