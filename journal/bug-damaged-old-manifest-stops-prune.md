# In format 7, a damaged old manifest failed every prune with no word of a remedy

The rules for what a prune deletes have changed since: see [Prune infers nothing](prune-infers-nothing.md).

**Who found it.** An independent model testing [a fix to prune](bug-prune-believes-modification-times.md), which caused it.

**How it showed.** A manifest that was older than `--keep` was cut short. Every prune then failed. Nothing was lost.

**Cause.** `findUnclaimed` also reads the manifests that are to go.

**Fix.** The refusal stays, as a cost of that fix, because the data of an unreadable manifest cannot be told from a missing snapshot's. The error now says so, and names `--none-missing`.

**Test.** `TestAPruneSaysHowToGetPastADamagedOldManifestOfFormat7`.

Index: availability | in format 7, a damaged old manifest failed every prune with no word of a remedy
