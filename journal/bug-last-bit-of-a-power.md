# A script's power can be the neighbour of Redis's

**Open.** `1.155 ^ 4` is 1.7796227006250001 here, which is the nearest number to the true result, and 1.7796227006250003 in Redis 7.0.15. In `TestPowersAgainstRedis`, 18 of 40,000 results of `^`, `exp`, `log` and `log10` differ, each by its last bit.

**Cause.** Redis takes them from its C library, which is right to a little over half a place. So a result that lies almost halfway between two numbers can go to either.

**What was tried.** Go's own functions were off by many places, and were [replaced](bug-lua-silent-differences.md) by ones that round once. No function can equal every Redis:
of 11,741 powers of 1.001 to 1.199, glibc missed the nearest number in 10 with the processor's FMA instructions and in 9 without, and only 6 were the same powers.

**What was not.** A port of glibc's tables would match one kind of machine. Ending the script whenever a result is close enough to halfway for glibc to miss would fail an estimated few in a hundred of all inexact powers, such as those of compound interest.

**Test.** `TestAPowerThatLiesAlmostHalfwayBetweenTwoNumbers` is expected to fail.
