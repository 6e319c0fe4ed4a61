# A process that missed the file admitted a removed user

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it showed.** A process whose copy of the new file broke off went on admitting the removed user. So did one that got no copy.

**Cause.** Each process went by its own file alone.

**Fix.** The file has a serial number, in a comment that earlier releases skip. From format 8, a log shows its file whenever it compares layouts, and calls every peer when the file changes.
A process admits only the users who stand alike in its own file and in the newest that a log has shown.

| option | why it lost |
|---|---|
| Refuse everybody after a bad copy | A typo would become an outage, and it does nothing where no copy came |
| Adopt the log's whole list | A log's key could then make an admin |
| Believe any peer | A gateway's key could shut every user out |
| Keep the highest serial ever heard | An operator could not put an older file back without restarting everything |

**What stays.** If no log has the new file, nothing can tell the others. A process that restarts on its old file admits the user until its first exchange with a log, which it begins at once. A file that is edited by hand keeps its serial, and so counts only where it is copied.

**Cost.** Each change of users takes two short connections from each log to each peer. Logins and commands cost the same.

**Tests.** `TestAProcessThatMissedTheFileRefusesARemovedUser` and `TestOnlyTheNewerFileOfALogShutsAUserOut`. The first used to ask one process alone, which cannot know of the removal. It now has a log beside it.
