# A plain backup holds the hash secret

**Open.** No fix is possible for a cluster that exists, as long as the folder alone must restore it.

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it shows.** `manifest.json` in a plain folder has `hash_secret` in the clear. Whoever has it and a login can choose ids that collide, and slow every write. The secret can never change. The folder is readable by its owner alone, but a copy may not be.

**Cause.** A restore needs the secret, since it placed the records and is part of those of ids.

**Why it cannot be hidden.**

1. A restored cluster must tell a retry from another payment under the same id.
2. An id's record has a fingerprint of the command for that, which is SipHash under this secret (`fingerprintOf` in `engine/decision.go`). The command itself is not kept, so the fingerprints cannot be made again under another secret.
3. So a restore must get the very secret that also places the keys.
4. A plain folder is restored with no other input. Whatever a restore can work out from it, any reader can too.

So the secret can be kept from a reader only by something outside the folder. We built none of these:

| way | why not |
|---|---|
| Take the secret from the old cluster file, or from a second file | An operator who has lost every machine, and kept the folder as the manual said, has lost all data. That is far worse than slow writes |
| Encrypt it | That exists: `holdout backup FOLDER --recipient KEY`, which also hides the data |
| Refuse plain folders | They are [the only way back](bug-backup-before-the-upgrade-is-no-way-back.md) to release 1.1.0, and the only form of a disputed copy |
| Give new clusters two secrets, and save only the one for fingerprints | It helps no cluster that exists. It is also a new feature, since a restore would have to place every record anew |

**Test.** `TestAPlainBackupDoesNotShowTheHashSecret` is expected to fail.
