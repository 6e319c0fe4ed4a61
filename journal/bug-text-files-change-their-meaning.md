# A file of users with CR line ends locked everybody out

**Who found it, and how it showed.** A model that tried faults from public reports on other systems. With CR alone at the ends of its lines, the file was one comment that ended with `# end`. Every process took it up as a whole list of nobody, so the admin could not log in either.

**Cause.** Each parser had its own idea of a line, and `# end` was checked as a suffix of the text.

**Fix.** `textfile.Read` gives every parser UTF-8 with `\n`, and refuses a file that is empty, huge or has zero bytes. The file of age keys had a decoder of its own, and now uses this one.
We considered refusing CR instead. But CRLF worked already, and a removal of a user that is refused for its line ends leaves that user in.

**The same kind, found by reading.**

| file | what happened | now |
|---|---|---|
| `users`, cut after a comment that ends with `# end` | It was taken as whole | `# end` must be a line of its own |
| `users`, written over a longer one without truncation | The old tail could keep a removed user | Nothing may follow `# end` |
| `users` with no user | Everybody was locked out. No command writes one, since the last admin cannot be removed | Refused |
| `authority.crt` with a damaged first certificate | `pem.Decode` skips a damaged block, so the process silently stopped trusting that authority | Refused |
| `machines` with CR, a blank line or no line | `deploy/push` skipped machines, called `root@`, or did nothing and exited 0 | `deploy/list-machines` cleans or refuses the whole list first |

**What cannot be told.** A cluster file, an `authority.crt` or a `machines` that is cut exactly between two entries is a right file with fewer entries. An end mark would make every existing file wrong.
`holdout cert status` names a process that lacks an authority, or that a shortened `machines` has left out.

**Tests.** `TestFilesMeanTheSameHoweverAnEditorSavesThem`, `TestAFileThatOnlyLooksWholeIsNoList`, `TestADamagedAuthorityIsNotPassedOver`, `TestPushAndRollReadTheMachinesHoweverTheyAreSaved`, and those of `textfile`.
