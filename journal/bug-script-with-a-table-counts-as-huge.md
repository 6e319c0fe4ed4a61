# A script that read a table counted as a huge write

**Who found it.** An independent model testing the core.

**How it showed.** Once a second, a script paid a fee from a value of 150 KB, while another host made two payments a second. On an idle demo 14 of 25 failed. The same commands in a MULTI took 0.1 s.

**Cause.** `deferScripts` asks for twice the longest value for each of the script's names and four more, which is 2.4 MB. `cooldownAfter` took that for bytes in the log, and let the host send one every 3.3 s.

**Fix.** Only the leader knows what a script logs. From format 8 it undoes and defers a script that turns out huge, unless that has the highest limit on values. The gateway gives that limit only after the leader has asked for it, and spaces out only such scripts.
None of the 25 fails now, and the longest takes 0.12 s. Exempting all scripts was rejected, since one could then put 4 MiB into the log at will.

**Cost.** A script that does log over 1.06 MiB may run once more. One that declares a value of exactly 1 MiB, or itself spends megabytes, needs the highest limit and is still spaced out.

**Test.** `TestAScriptThatReadsATableIsNoHugeWrite`, which also checks that a script that logs 1.5 MB is spaced out.

Index: availability | a script that reads a table counts as a huge write
