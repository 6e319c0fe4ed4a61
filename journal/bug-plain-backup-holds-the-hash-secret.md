# A plain backup holds the hash secret

**The secret stays in a plain folder, but [no backup is plain by default](#no-backup-is-readable-by-default) any more.** A folder that alone restores a cluster must give away the key of its ids' fingerprints, and today that key is `hash_secret`.

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it shows.** `manifest.json` in a plain folder has `hash_secret` in the clear. Whoever has it and a login can choose ids that collide, and slow every write. The secret can never change. The folder is readable by its owner alone, but a copy may not be.

**Cause.** The secret has two jobs. It places the records, and it is the key of the fingerprint by which an id's record tells a retry from another command (`fingerprintOf` in `engine/decision.go`).

## The attempt

In commit `ec7b9a8a` a folder of format 8 has no secret. A restore draws a new one, reads every partition, and places each record anew. Older folders restore as before. We tried it on a demo of real processes, with one transfer and one hold:

| after the restore | answer |
|---|---|
| `BALANCE`, `LOOKUP`, `XLEN postings` and `CAPTURE` | right |
| the same `TRANSFER` or `HOLD` again | **IDCONFLICT**, in place of the first outcome |
| that id with another amount | IDCONFLICT |

A client that takes this for a refusal pays again under a new id, so we took the change out. We had guessed that placing the records anew would be the hard part, but it took ten lines.

## Why the fingerprints' key cannot be hidden

1. A restored cluster must give a retry its first outcome, and refuse any other command with that id.
2. The record keeps only the fingerprint. Postings cannot stand in for the command, since a refusal has none. So fingerprints cannot be made again under another key.
3. A plain folder is restored with no other input. Whatever a restore can work out from it, any reader can too.

## The other ways

| way | why not |
|---|---|
| Take the secret from the old cluster file or a second file, or seal it with the authority's key | An operator who has kept only the folder, as the manual allows, would lose all data. That is far worse than slow writes |
| Ignore the fingerprints of restored ids | Another payment under an old id would be told that it was made |
| Encrypt it | That exists: `holdout backup FOLDER --recipient KEY`, which also hides the data |
| Refuse plain folders | They are [the only way back](bug-backup-before-the-upgrade-is-no-way-back.md) to release 1.1.0, and the only form of a disputed copy |
| Give fingerprints a key of their own, save only that, and place the records anew as in the attempt | **This could work, and we have not built it.** It is a new feature: a second secret in the cluster file, and a second kind of id record. An existing cluster would gain only once its last old id and hold had gone |

## No backup is readable by default

The proof above stands, so the leak could only be ended where it began: `holdout backup FOLDER` wrote plain files because a flag was *missing*. It now refuses unless it gets `--recipient`, `--unencrypted` or `--plain`, and the error names all three. `--disputed` needs `--plain` too, since evidence is never mixed into a repository.

We did not make up a key and print it, because an operator who has kept only the folder would lose all data. Nor did we let `--unencrypted` mean a plain folder, since schedules already use it for repositories. The cost is one flag in each schedule that takes plain folders.

**Tests.** `TestNoBackupIsReadableUnlessTheOperatorSaysSo` searches every file for the secret and for a client's value. `TestAPlainBackupDoesNotShowTheHashSecret` is expected to fail, as a limit of the fault model.

Index: backups | a plain backup holds the hash secret, so it now takes `--plain`
