# A script's power could be the neighbour of Redis's

**How it showed.** `1.155 ^ 4` was 1.7796227006250001 here, which is the nearest number to the true result, and 1.7796227006250003 in Redis 7.0.15. In `TestPowersAgainstRedis`, 18 of 40,000 results of `^`, `exp`, `log` and `log10` differed, each by its last bit.

**Cause.** Redis takes them from its C library, which is right to a little over half a place. So a result that lies almost halfway between two numbers can go to either.
No function can equal every Redis: of 11,741 powers of 1.001 to 1.199, glibc missed the nearest number in 10 with the processor's FMA instructions and in 9 without, and only 6 were the same powers.

**Fix.** [powers.go](../internal/script/powers.go) follows glibc's functions, rounding for rounding, in both forms. A script gets the result if the two agree. Otherwise it ends with `ERR`, which `pcall` cannot catch.
The functions are Arm's, under the MIT licence, and the tables were read from glibc 2.36. Each form was compared with that library on 21 million arguments, among them zeros, infinities, subnormals and random bits, and none differed.
A Redis with another C library, or on another kind of processor, was not tried, and may differ from one on x86-64.

**Tests.** `TestAPowerThatLiesAlmostHalfwayBetweenTwoNumbers`. `TestPowersAgainstRedis` now allows no difference, from a Redis with FMA or from one without.

**Cost.** Of a million random powers of 1 to 1.2, some 700 end their script, and of as many logarithms up to 300. Every power of an integer below 3,000 that is under 2^53 is exact, and ends none.

**Attempts that failed.** Go's own functions were off by many places. [Ones that round once](bug-lua-silent-differences.md) gave the nearest number, which is not always Redis's.
To end the script whenever a result is within glibc's error of halfway would fail about two in a hundred, and was not built.

## The attempt to break it

An independent review found no wrong result.

- Of 4,185 powers and logarithms of special values (zeros, infinities, `nan`, subnormals, the edges of overflow, 2^53 and 2^63), 4,173 were Redis's. The other 12 were inexact, and ended in `ERR`.
- None of 2.2 million exact powers was refused, among them all those of 2, and those of 10 up to 10^22. `TestAnExactPowerIsNeverRefused` keeps a part of them. Of all powers of ten, only `10 ^ 126` is refused.
- Compiled for arm64, the functions have a fused instruction only where they call `math.FMA`. They were not run there. With `GOAMD64=v3`, where Go fuses too, eight million results had the same checksum as without.

`TestPowersAgainstRedis` demanded the last bit of any machine's Redis, though we follow only glibc 2.36 on x86-64. Elsewhere it now allows a neighbour for one result in 200, as it did before the fix.

Index: commands and scripts | a script's powers and logarithms could be the neighbour of Redis's
