# `holdout recover` passed over a store's previous database

**Who found it.** A review of what release 1.2.0 had left alone.

**How it showed.** The last voter is lost while another site is being rebuilt from it. That site's stores still have their old databases, but the command found no whole copy, and advised a backup. The manual had the operator stop each store and rename two folders.

**Cause.** A store answered the survey only for the database in use.

**Fix.** A store whose rebuild finds no source already opens its previous database and reads it through, to offer it to peers. It now answers the survey from that database too, with its checkpoints, unless a partition is damaged, or may be a wrong copy that would be served.
At first any ruling of the scrub barred the whole database. An independent model showed that one disputed partition then cost the other 255, although the dispute outlasts the recovery and keeps that one refused.
When it is aligned, it builds a staging database from hard links. That takes the place of the unfinished copy only when the era begins, so a recovery that is abandoned leaves the rebuild as it was. To rename the folders at once, as the manual did, would have lost the rebuild's progress.

**Cost.** The operator waits until the store has read the database through. Meanwhile the store tells its position, and the command does not choose an older site by itself.

**What stays.** A store that has finished its rebuild has no previous database, so its site has no position in common. A leaderless backup does not read previous databases.

**Tests.** `TestARecoveryGoesOnFromPreviousDatabases` and `TestAPreviousDatabaseThatIsStillBeingReadIsNotPassedOver`.

Index: the operator's commands | `recover` passed over the old databases of stores that were being rebuilt
