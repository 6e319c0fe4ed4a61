# Scripts silently computed something else than Redis

**How it showed.** 13 of about 180 scripts gave another result than Redis 7.0.15, without an error. In the case argv-cut-short, `#ARGV` was 16,383 for 20,000 arguments.

**Cause.** Our built-in functions were written from the manual, and took Go's behaviour where Lua takes C's. The library's arrays ended at 2^14, which ARGV can pass.

**Fix.** Each now does what Redis does, or ends the script. `pcall` cannot catch such an end, since the script would then go on to compute something else. Arrays end at 2^16.
Reading the functions against Lua's found more: the order of ties in `table.sort`, seeded `math.random`, a NUL in a pattern, number or format, `tonumber` with a base, the level of `error`,
integers beyond C's range, `next` with an unknown key, an escape above 255, two of cjson's escapes, and library functions that we lack passing for nil.

Only the leader runs a script, and only its effects are logged, so no copies can disagree. During an upgrade a script gives the old or the new result, by the leader's release.

**Tests.** `TestAgainstRedis` (`scripts` and `corners`), `TestRandomLuaAgainstRedis/formats`, `TestAScriptSeesAllItsArguments`, `TestWhatIsLeftOutEndsTheScript`.

**Cost.** A script that probes for a function that we lack, as in `if redis.set_repl then`, now fails. [The listed differences](../docs/scripts.md#the-language) remain.
So does one that is glibc's fault: for `%#g` it prints 999999.5 as `1.e+06`, where C and we have `1.00000e+06`.

## The attempt to break it

An independent review held the listed differences against the rule that a script computes what Redis would, or gets an error. These broke it, and now end the script:
an undeclared name, a command that we lack, our limits on sizes and on INCRBYFLOAT, a full stack, a library used as a table, and JSON that only cjson takes, all of which `pcall` could catch; and making text of an integer of 15 digits or more.
Redis's own text for that would round an amount, and a script that relied on our digits must now use `string.format`. `cjson.encode` escapes `/`, and `inf` follows C's flags.
`TestNoScriptCatchesAnErrorThatRedisWouldNotRaise` and the comparison with Redis show them.

A second review passed amounts from 10^14 to 2^53 to and from the money commands (`TestAmountsUpTo2To53PassThroughScripts`), and caught 16 kinds of refusal (`TestAScriptCatchesTheRefusalsOfCommandsThatWeHave`). None was wrongly ended. It then took up the differences that were left:

- **Powers.** Go's `pow` was off by many places, as in `1.1 ^ 50`. `^`, `exp` and `log` now work in double-double and round once, and `log10` has glibc's formula. In `TestPowersAgainstRedis`, 18 of 40,000 results differ, each by its last bit.
  Redis itself does not fix that bit: started with `GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4`, the same server gave other results for `^`, `exp` and `log`. Each now costs 192 units of work.
- **Signs.** The library's arithmetic made 0 of -0, so guards now do it all. The text of a computed `nan` ends the script. `TestArithmeticIsRedissToTheLastDigitAndSign` shows both.
- **The order of keys** is unspecified in Lua, and Redis gives equal tables different orders: `TestRedisItselfTreatsEqualTablesDifferently`. For one script with string keys its order is repeatable, and ours is another. We did not port its hash table, nor the words of its errors.
  [The guide](../docs/scripts.md#the-language) says that no script may rely on either.

A third review ran 34 scripts of arithmetic, with calls and `...` as operands, strings, loops and -0 as a key. It checked every power of an integer below 3,000 that is under 2^53 against exact arithmetic, and 300,000 random powers roughly against Go's. It found nothing wrong. It did not ask Redis.
