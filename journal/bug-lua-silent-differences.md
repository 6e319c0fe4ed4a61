# Scripts silently computed something else than Redis

**How it showed.** 13 of about 180 scripts gave another result than Redis 7.0.15, without an error. In the case argv-cut-short, `#ARGV` was 16,383 for 20,000 arguments.

**Cause.** Our built-in functions were written from the manual, and took Go's behaviour where Lua takes C's. The library's arrays ended at 2^14, which ARGV can pass.

**Fix.** Each now does what Redis does, or ends the script. `pcall` cannot catch such an end, since the script would then go on to compute something else. Arrays end at 2^16.
Reading the functions against Lua's found more: the order of ties in `table.sort`, seeded `math.random`, a NUL in a pattern, number or format, `tonumber` with a base, the level of `error`,
integers beyond C's range, `next` with an unknown key, an escape above 255, two of cjson's escapes, and library functions that we lack passing for nil.

Only the leader runs a script, and only its effects are logged, so no copies can disagree. During an upgrade a script gives the old or the new result, by the leader's release.

**Tests.** `TestAgainstRedis` (`scripts` and `corners`), `TestRandomLuaAgainstRedis/formats`, `TestAScriptSeesAllItsArguments`, `TestWhatIsLeftOutEndsTheScript`.

**Cost.** A script that probes for a function that we lack, as in `if redis.set_repl then`, now fails.

## The attempt to break it

An independent review held the listed differences against the rule that a script computes what Redis would, or gets an error. These broke it, and now end the script:
an undeclared name, a command that we lack, our limits on sizes and on INCRBYFLOAT, a full stack, a library used as a table, and JSON that only cjson takes, all of which `pcall` could catch; and making text of an integer of 15 digits or more.
Redis's own text for that would round an amount, and a script that relied on our digits must now use `string.format`. `cjson.encode` escapes `/`, and `inf` follows C's flags.
`TestNoScriptCatchesAnErrorThatRedisWouldNotRaise` and the comparison with Redis show them.

A second review passed amounts from 10^14 to 2^53 to and from the money commands (`TestAmountsUpTo2To53PassThroughScripts`), and caught 16 kinds of refusal (`TestAScriptCatchesTheRefusalsOfCommandsThatWeHave`). None was wrongly ended. It then took up the differences that were left:

- **Powers.** Go's `pow` was off by many places, as in `1.1 ^ 50`. `^`, `exp` and `log` now work in double-double and round once, and `log10` has glibc's formula. In `TestPowersAgainstRedis`, 18 of 40,000 results differ, each by its last bit.
  Redis itself does not fix that bit: started with `GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4`, the same server gave other results for `^`, `exp` and `log`. Each now costs 192 units of work.
- **Signs.** The library's arithmetic made 0 of -0, so guards now do it all. The text of a computed `nan` ends the script. `TestArithmeticIsRedissToTheLastDigitAndSign` shows both.
- **The order of keys** is unspecified in Lua, and Redis gives equal tables different orders: `TestRedisItselfTreatsEqualTablesDifferently`. For one script with string keys its order is repeatable, and ours was another. The guide then only said that no script may rely on that, or on the words of errors.

A third review ran 34 scripts of arithmetic, with calls and `...` as operands, strings, loops and -0 as a key. It checked every power of an integer below 3,000 that is under 2^53 against exact arithmetic, and 300,000 random powers roughly against Go's. It found nothing wrong. It did not ask Redis.

## What the manual leaves open

A fourth review took that warning for no fix: a script that pays the first account of `pairs` paid another than in Redis, and a hash of its JSON was another.

- **Tables** now keep, beside their values, where Lua 5.1 would have each key ([table.go](../internal/script/table.go)). `pairs`, `next`, `#`, `unpack` and cjson follow that. It rests on nothing but the script and its data.
  Redis's own order varies for keys that are addresses, and when its collector has passed a deleted key. There we go by numbered addresses, and by no collection.
- **Operands.** Lua reads a local variable after the call beside it, as in `t[n] = f()`, and we read it before.
- **Errors' words.** A caught error that we word otherwise is a stand-in, and looking at its words ends the script ([errors.go](../internal/script/errors.go)). Porting the words would need Lua's own registers, from which it takes the names of variables.
- **Some 200 corners by hand** found more: the errors of `redis.pcall` for no or too few arguments, and their second field; an error in a handler; levels of `error`; a constant `-0` beside a `0`; a stray semicolon, and an ambiguous call, which Redis refuses;
  a library as the table of `gsub`; `sha1hex(nil)`; JSON with an index of 2^31; and glibc's `1.e+06` for `%#g` of 999999.5. Each is now as in Redis, or ends the script.

**Tests.** `TestWhatLuaLeavesOpenIsAsInRedis`, `TestNoScriptReadsAnErrorThatRedisWouldWordOtherwise`, the corners, and the grammars `order` and `operands` of `TestRandomLuaAgainstRedis`. All fail without the fix. 8,000 programs of each grammar agreed with Redis.

**Cost.** JSON that a script stores has its keys in another order than before, and during an upgrade in either. A script that returns or joins the text of a caught interpreter's error now fails. Constructors, new keys and `table.insert` cost somewhat more of the budget.

**Two differences are meant,** and are [rules](../docs/scripts.md#the-rules): a script that fails is undone, and an integer of 2^53 or more reaches it as a string, where Redis would round it. [The last bit of a power](bug-last-bit-of-a-power.md) was fixed later.

Seventeen of the earlier fixes were also taken out, one at a time. The tests missed a NUL in the pattern of `gmatch`, which now has a case, and the length of the library's arrays, on which `#ARGV` no longer rests.

280 larger tables were then compared with Redis's, with constructors of up to 400 fields and up to 600 random changes. All agreed.

A fifth review read the layout against Lua's, and ran 77 scripts by hand beside Redis: `arg`, keys at the edges of the array, changes during `pairs`, late operands, and a caught error passed to built-in functions. Each agreed, or ended with an error.
It found no order that rests on Go's maps, no work that is not charged, and no way to a library's table. Only effects are logged, so old and new leaders cannot make copies differ. But a script that compares the text of JSON with one that 1.0.0 stored may find them unequal, which the changelog now says.

Index: commands and scripts | with argv-cut-short: long numbers, C's formats and strings, ties in a sort, and a short ARGV
