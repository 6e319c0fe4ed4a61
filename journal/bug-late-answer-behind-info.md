# Commands behind an INFO were answered after their deadline

This bug broke D22, the promise that every command is answered within 10 s.

**How it showed.** In [the check's](promise-check.md) story `thin-entry`, with the seed 520843970, a client sent twelve commands together to a gateway whose links carried 0.2 Mbit/s.
The seventh was its second INFO, and was answered after 9.9 s. The five behind it were answered after 11.3 s: three with UNAVAILABLE, and two INFOs as usual. No answer was wrong, and the recorder did not stall.

**The likely cause.** This comes from the record and the code, and has not been reproduced on real processes. INFO can wait until its deadline for a sample of the keys.
Two INFOs cost 4 KiB, which is a connection's first slice of free work, so the reader then stops in `payUp` until the gateway's budget has room. That wait has no limit, and is left out of the deadline.
The rule is meant to slow a bulk load, but it also holds a short pipeline whose time has already run out.

**The fix.** Once the present commands have used half of their time, `payUp` leaves a debt of up to 128 KiB to the next ones. A flood still pays, at most that much later.
Having INFO give up its sample sooner would have left the same wait behind every other slow command.

**The test.** `TestPayingForAnINFOHoldsNoCommandPastItsDeadline` uses a stand-in for the budget. The check's story has not been played again.

Index: replies | an overloaded gateway answered the commands behind an INFO after their deadline
