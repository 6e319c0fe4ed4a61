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

**Open:** the order of `pairs` and of JSON's keys, the last digits of `^`, `exp` and `log`, the signs of zero and `nan`, and the words of errors. They come from the hash table, the C library and the processor of a given Redis.
Matching them needs a port of those, which has not been tried, and refusing them would refuse every `pairs`. `TestWhatLuaLeavesOpenIsAsInRedis` is expected to fail.
