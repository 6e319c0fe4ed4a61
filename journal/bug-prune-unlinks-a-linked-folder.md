# Prune could remove a symbolic link to a full folder

Index: backups | `os.Remove` is not `rmdir`

**Who found it.** An independent model reviewing the code.

**How it showed.** With `snapshots/` linked to another disk, deleting the last manifest of one era made every other snapshot vanish from the listing, with no error.

**Cause.** A deletion removes the parents that have become empty. A comment said that `os.Remove` removes only an empty directory, but it first tries `unlink`, which removes a link.

**Fix.** `syscall.Rmdir`. It costs nothing.

**Test.** `TestDeletingAnObjectKeepsALinkedFolder`.
