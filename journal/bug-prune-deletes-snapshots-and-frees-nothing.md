# A prune of format 7 deleted snapshots and freed nothing

The rules for what a prune deletes have changed since: see [Prune infers nothing](prune-infers-nothing.md).

**Who found it.** An independent model testing backups, as a regression from [the fix for missing manifests](bug-prune-without-a-receipt.md).

**How it showed.** A failed backup had filled a repository. Prune deleted two snapshots, freed 0 bytes and succeeded, where release 1.2.0 freed 54 MiB. It promised that the data would go after a later snapshot, but with a failed backup after each, four prunes freed nothing.

**Cause.** Prune deleted the manifests before it found out that it had to keep their data.

**Fix.** It finds that out first, and then keeps the snapshots too. It exits 1 and names the remedy, one run with `--none-missing`, which frees the 54 MiB on real processes. A plain prune still frees nothing there, because [it cannot know](bug-prune-believes-modification-times.md) that no manifest is missing. Format 8 needs no flag.

| other way, neither of them built | why not |
|---|---|
| Free what only the deleted manifests refer to, and keep the unclaimed data | A missing snapshot that was slow builds on exactly those objects |
| Do that only if the oldest kept snapshot is a full one | In release 1.2.0, a backup [beside a full one](bug-scheduled-backup-undoes-a-full-one.md) goes on building on the older snapshot |

**Test.** `TestAPruneThatCanFreeNoDataOfFormat7DeletesNoSnapshot` fails without the fix.

**Cost.** Until that run, or until a snapshot of format 8 is older than `--keep`, the old log stays too.

Index: availability | in format 7, prune deleted manifests, kept their data and reported success
