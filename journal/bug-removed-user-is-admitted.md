# A process that missed the file admitted a removed user

**Fixed for a process that hears from a log with the new file, from format 8. The rest is open.**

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

**What is open.** The user keeps all its rights at a process that missed the file and has heard from no log that has it. If no log has the new file, or the format is below 8, nothing tells that process, and the user can write there for any length of time.
A gateway that reaches no log cannot write, but nothing makes its commands wait for the first exchange once it does. A process that restarts on its old file admits the user until its first exchange with a log, which it begins at once. A file that is edited by hand keeps its serial, and so counts only where it is copied.

**Cost.** Each change of users takes two short connections from each log to each peer. Logins and commands cost the same.

**Tests.** `TestAProcessThatMissedTheFileRefusesARemovedUser` and `TestOnlyTheNewerFileOfALogShutsAUserOut`. The first used to ask one process alone, which cannot know of the removal. It now has a log beside it.
That change dropped the expected failure although its case was not fixed, as an independent model noticed. It is back unchanged, as `TestAProcessThatHearsFromNoLogRefusesARemovedUser`.
