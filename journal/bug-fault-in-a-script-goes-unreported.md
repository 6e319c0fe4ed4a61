# The engine's panic inside a script reached only the client

Index: commands and scripts | a broken invariant below redis.call is logged, as it is for any command

**Who found it.** An independent model reading the code.

**How it showed.** With an account whose record lacked the money of its hold, a CAPTURE put "a command met a bug" into the leader's log. The same CAPTURE in a script logged nothing, and its client got the assertion's text. No money moved in either case.

**Cause.** gopher-lua's `PCall` recovers every panic, and the sandbox made it the script's error.

**Fix.** `ScriptRun.Call` recovers first, reports the fault and stops the script. The panic is raised again outside Lua, so the whole command is undone and gets the usual error.
The first attempt reported only then, with the stack in the message. The log cuts a message at its first quoted name, which would have lost that stack.

**Test.** `TestAFaultOfTheEngineInAScriptIsReportedWithItsStack`, which also tries both kinds of `pcall`. **Cost.** One `defer` for each `redis.call`.
