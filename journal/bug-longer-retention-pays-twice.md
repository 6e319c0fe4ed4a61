# A retry paid twice after `id_retention` was raised

**How it showed.** With a retention of 20 s we acknowledged a transfer, set `id_retention = "72h"` and restarted every process. LOOKUP still found the id.
Half a minute later the same transfer paid again. An operator raises the setting exactly when clients cannot retry in time, so it failed when it was needed.
By reading, a restore had the opposite fault: `holdout init --restore` wrote the default of 24 h, whatever the old cluster had.

**Cause.** An id's record held the end of its retention, computed from the cluster file of whichever log led when the id settled. The retention itself was in no log and no backup.

## When is an id forgotten?

| option | verdict |
|---|---|
| Rewrite the records at a raise | Settled ids are most of the data, and their archive is append-only |
| Keep the time of settling, and subtract the retention from the uptime | After a raise, forgotten ids would come back at the stores that had not dropped them yet. Answers and the scrub's digests would then differ between sites |
| Keep the time of settling, and put a *horizon* into each entry that never goes back | Chosen. After a raise the horizon stands still until it is a whole retention behind |

The record's encoding is unchanged: its number is now compared with the horizon instead of the uptime. Commands, the archive's lookups and its dropping of files, the scrub and backups all use `Times.Horizon`.
An entry carries the horizon as a distance from the uptime, which is zero before format 7. So the old rule is a special case of the new one, and the archive did not change.

**Ids from format 6** do not tell when they settled. We take the old end for that time, so they are kept for their old retention and then the new one.
Our first design avoided that by adding the retention at the upgrade to every later record. But an operator who raises the setting while rolling out the binary, before `finish-upgrade`,
would have met the very same bug. The price of the safe rule is disk: with an unchanged setting, ids take up to twice their room, and are back to normal two retentions after the upgrade.
Until format 7 is active a raise still covers only later ids, because 1.1.0 must be able to take over.

## Whose cluster file counts?

A lower retention now forgets old ids at once. So the leader's file alone, which had decided, would have let one outdated machine erase a month of ids by winning an election.

| option | verdict |
|---|---|
| A command changes it, and files are ignored | The documented way to change it would silently do nothing |
| It only ever rises | A typing error would fill the disks for good |
| Stores and gateways tell the leader their setting. The longest counts, and it falls only when all have been heard in this term | Chosen. Both already send the leader a message several times a second |

This also makes the gateways' rules safe. A gateway bounds the age of a command by its own setting, which is now never longer than the cluster's.
A stream's life still follows the leader's own file, and is now cut short at its next batch if it was granted under a longer setting.
A store or gateway that is down holds up a lowering, until it returns or leaves the layout. Status says that the files differ.

We also considered keeping ids that settled before a lowering for their old retention. That needs two numbers in each record, and would make a mistyped "100 years" permanent.

**Backups** carry the retention and the horizon with the other times of their position. `init --restore` writes that retention into the new file, and `restore` refuses a file with a shorter one.
A backup of format 6 has none, and `restore` says so.

**Cost.** 21 bytes in each entry, and in each answer and report of a store, at a retention of 24 h. Nothing is added to an id.

**Tests.** `TestALongerRetentionCoversIDsThatHaveSettledAlready`, `TestAnIDIsKeptForTheRetentionInForceAndNeverComesBack`, `TestStoresKeepIDsByTheHorizonAndNotByTheUptime`, and on real processes `TestTheRetentionRisesOnOneFileFallsOnAllAndOutlivesARestore`.

Index: replies | a raise of `id_retention` did not cover the ids that had settled, and a restore reset it
