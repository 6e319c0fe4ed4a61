# A megabyte of scripts kept a gigabyte

**How it showed.** 63 scripts full of empty functions made a gateway and the leader grow by 1 GiB each, for good. And a loop that called a function with `...` allocated 149 MiB on a budget of 4.

**Cause.** The library's compiler leaves 17 KiB of room in each function, and the cache counted only the source. The library also builds Lua 5.0's table `arg` at each call of a function that does not use its `...`.

**Fix.** Compiled functions are trimmed, and the cache counts each. A guard charges for `arg`, which stays, since Redis has it.

**Tests.** `TestAFullCacheOfProgramsStaysSmall`, and the attacks `arg` and `long arg` of `TestEveryAttackEndsAtTheBudgetWithLittleMemory`.

**Cost.** A call of such a function costs some 600 units more. Compiling such a script still makes about 20 MiB of garbage, which is ten times its charge.

## The attempt to break it

An independent review read the trimming and the guard for `arg`, and found nothing. It ran no new attack on the cache.

Index: commands and scripts | the compiler's spare room was cached, and the table `arg` was free
