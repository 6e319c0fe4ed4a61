# An export replaced a file that was saved while it ran

**Who found it.** An independent model testing the books.

**How it showed.** Another program saved `day.csv` while the export of that name ran. The export overwrote it, and exited with 0.

**The cause.** The name was checked only at the start, and the last step was a rename.

**The fix.** The last step is a hard link, which fails if the name exists. The work is kept, so the same command finishes once the other file has been moved.
A second check before the rename would only have narrowed the race. After a crash just behind the link, the work directory has a second name of the finished file, so a later run unlinks that name and does not truncate it.

**The test** is `TestAFileThatAppearsDuringAnExportIsKept`.

**The cost.** On a file system without hard links the last step fails, and its error says where the complete file is.

Index: availability | a file that was saved during an export was overwritten
