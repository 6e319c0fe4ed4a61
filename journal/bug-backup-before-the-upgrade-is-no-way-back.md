# The backup before an upgrade was no way back

*Formats 5 to 7 [no longer run](two-running-formats.md). Their data is still read.*

**Who found it.** An independent model testing the operator's tools.

**How it showed.** The manual said to take a backup before an upgrade, and its first example of one makes a repository. The command called it complete, but release 1.1.0 cannot read a repository.

**Cause.** Repositories came with format 7, but did not wait for it to be active.

**Fix.** A one-off backup into a repository is refused before format 7, unless it is leaderless. The manual gives the command to run, which makes a plain folder. A cluster file with `[backup]` is not affected, since 1.1.0 cannot read that file either.

**Test.** `TestTheBackupFromBeforeAnUpgradeIsAWayBack` runs the manual's command, and restores the result with releases 1.1.0 and 1.2.0.

**Cost.** A cluster that is still in format 6 cannot take an encrypted one-off backup.

Index: backups | release 1.1.0 could not read the backup that was taken before its upgrade
