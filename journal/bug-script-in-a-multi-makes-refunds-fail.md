# A script in a MULTI made the refunds behind it fail

Index: commands and scripts | "has had a script" and "is in a script" were one flag

**Who found it.** An independent model testing the ledger. Release 1.3.0 has it too.

**How it showed.** Twenty refunds of a payroll behind `EVAL 'return 1' 0` in one MULTI got "ERR the script is over its budget". With the script last, they succeeded.

**Cause.** The meter had one flag, which a script set and nothing cleared. So later refunds were charged to the scripts' 4 MiB, and not to their own 64 MiB. A later BALANCE also waited for overdue holds, as only a script's must.

**Fix.** A second flag is set only while a script runs. The first still decides how a command that ran short is deferred.

**Test.** `TestAScriptChangesNothingForTheCommandsBehindIt`. **Cost.** None.
