# A disk that was low on space made a returning store fetch all its ids, or kept it out

Only the ids that [the saved sums](saved-sums.md) do not cover are still summed this way.

**Who found it.** An independent model, by reading [the fix that compares old ids](bug-site-votes-before-its-old-ids-are-compared.md), which caused it. Another reproduced it, and found the receiver's case.

**How it showed.** In the store's simulation, a partition had 66,000 ids. If the source was low on space, the returning store was sent 1.85 MB in place of a few KB. It keeps those ids beside its own, so it needs room for all its ids twice, and sites with equal disks lack room together.
If the returning store was low on space itself, but had room for the difference, it never served. We did not run this on real processes, where it takes 17 million ids.

**Cause.** A sum of over 65,536 ids sorts them in a scratch file, which a disk that is low on space refuses. The source then gave no sum, which counted as a difference. The receiver took its own refusal for a failed pull, and tried again for ever.

**Fix.** Without room, `digest.IDs` reads the ids several times, and sums a share of them in memory each time. The result is the same, so the answer "no room" is gone from the protocol.

| option | why it was not built |
|---|---|
| Take the ids for equal if either end has no room | A store that had lost an id would serve, and let a retry pay twice |
| Sum them without dropping repeats | It needs no sorting, but a store that was rebuilt has some ids twice, so its sum would differ |

**Cost.** Only a store that is low on space pays: 32 MiB of hashes for each partition under way, and one more reading for each 2 million ids in it. That is about 25 readings at the target's size, which we did not measure. The scrub still gives up without room, since no service waits for it.

**Tests.** Both cases of `TestADiskThatIsLowOnSpaceCostsAReturnNoOldIDs` fail without the fix. `TestIDsHaveTheSameSumWithoutAScratchFile` covers repeats and several shares.

Index: availability | a disk that was low on space made a returning store fetch all its ids, or kept it out
