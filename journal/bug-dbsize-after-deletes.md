# DBSIZE was wrong after deletions

**How it showed.** After 50,000 keys had been cut down to 7, DBSIZE gave 10, 0 and 9.

**Cause.** Tombstones counted towards the sample of 10,000, and the number was estimated from the few living keys in it. A bound of 32 pages did the same.

**Fix.** Only living keys and their values end a sample. DBSIZE has no bound on its pages but its deadline. INFO keeps that bound, since clients ask for it as they connect.

**Tests.** `TestDBSIZEIsExactAmongDeletedKeys`.

**Cost.** DBSIZE takes longer among many tombstones, and gets UNAVAILABLE where it used to guess.

## The attempt to break it

An independent review read the sample's bounds, and pipelined DBSIZE on 1,000 connections, which kept the gateway under 210 MiB. It ran no new case of deletions.

Index: commands and scripts | tombstones filled the sample
