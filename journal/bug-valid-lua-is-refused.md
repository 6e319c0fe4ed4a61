# Valid Lua got a compile error

**Who found it.** An independent model testing scripts.

**How it showed.** A script got ERR if it had a short comment that begins with `--[=`, or a variable or field named `goto`. Both are valid in Lua 5.1.

**Cause.** The library's scanner reserves `goto`, as Lua 5.2 does. It also takes `--[=` for a long comment before it has seen the second bracket.

**Fix.** The scanner cannot be configured. So `script/spelling.go` leaves out short comments before the parse, and gives `goto` another name, which it changes back in the tree.
The other name contains the source's hash. A name that merely does not occur in the source would not do, since a string could spell it with escapes.

**Cost.** A script that contains `goto` is hashed, and its tree is walked once more, when it is compiled.

**Test.** `TestNamesAndCommentsAreThoseOfLua51`.

Index: availability | a script with the name `goto`, or a comment that begins with `--[=`, does not compile
