# A script that reads a table counts as a huge write

**Open.** No fix has been tried.

**Who found it.** An independent model testing the core.

**How it shows.** Once a second, a script paid a fee from a value of 150 KB, while another host made two payments a second. On an idle demo 14 of 25 failed. The same commands in a MULTI took 0.1 s.

**Cause.** `deferScripts` asks for twice the longest value for each of the script's names and four more, which is 2.4 MB. `cooldownAfter` takes that for bytes in the log, and lets the host send one every 3.3 s.

**What a fix would take.** The pause could go by what the command did put into the log.

**Test.** `TestAScriptThatReadsATableIsNoHugeWrite` is expected to fail. It shows the pause, and not the refusals.
