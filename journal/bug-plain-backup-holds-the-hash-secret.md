# A plain backup holds the hash secret

**Open.** No fix has been tried.

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it shows.** `manifest.json` in a plain folder has `hash_secret` in the clear. Whoever has it and a login can choose ids that collide, and slow every write. The secret can never change. The folder is readable by its owner alone, but a copy may not be.

**Cause.** A restore needs the secret, since it placed the records and is part of those of ids.

**What a fix would take.** Leaving it out would make the backup useless to an operator who has lost the cluster file.

**Test.** `TestAPlainBackupDoesNotShowTheHashSecret` is expected to fail.
