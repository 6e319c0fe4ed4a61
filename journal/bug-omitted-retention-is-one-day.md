# A new cluster whose file omitted `id_retention` forgot ids after a day

**Who found it.** An independent model testing the ledger.

**How it showed.** A cluster was created from the example in the manual, which does not name `id_retention`. It kept ids and postings for 24 hours, where two pages promise 35 days. A retry on the second day would have paid again.

**Cause.** The default had been raised only in the file that `holdout init` writes. A file without the setting kept the old default, so that an upgrade would not need 35 times the disk. The file does not say whether its cluster is new.

| option | verdict |
|---|---|
| 35 days for every file without the setting | An upgraded cluster could fill its disks. |
| `holdout format` refuses such a file | Safe, but it breaks every script that follows the manual's example. |
| `holdout format` notes the default in the log's folder | A log on a replacement disk lacks the note, and would shorten the retention when it leads. |
| Let the log decide | Chosen. It already carries the retention in force, and only a new cluster's log has no entry with a time. |

**Fix.** If its file omits the setting, the first leader of a new cluster asks for 35 days, and every other leader for what is in force, but at least a day. `holdout layout` leaves the setting out too. It used to write `24h` there, which would now have shortened the retention.

**Cost.** Deleting the line no longer lowers the retention to a day. No format changes.

**Tests.** `TestANewClusterWhoseFileOmitsTheRetentionKeepsIDsFor35Days` and `TestAFileWithoutARetentionLeavesARunningClusterItsOwn`.

Index: replies | a new cluster whose file omitted `id_retention` forgot ids after a day
