# Files that an editor had saved again were refused

**How it showed.** We saved each file that operators handle in the many ways that editors, shells and spreadsheets do, and ran the real commands on each variant. **None was silently misread.**

| file | variants | what was wrong |
|---|---|---|
| `users` | 22 | It was called incomplete if it had CRLF, trailing spaces or blank lines, or lacked its last newline. A shell's `$(...)` removes that newline. |
| the cluster file | 26 | Nothing. Seven were rightly refused, because they were not TOML or lacked a field. |
| a user's secret, `authority.crt`, a process's key | 10, 11, 11 | Nothing. |
| a backup key, given to `holdout backup verify --identity` | 10 | Nothing. Nine opened the repository, and the empty file was refused as having no key. Our first run had passed a wrong flag, and so had shown nothing. |
| the CSV file of `holdout reconcile` | 70 | Nothing. Each refusal names its cause. |

Those variants had no byte order mark, which some tools on Windows add. By reading, only the readers of CSV files and backup keys allowed for one. A backup key with a mark, in UTF-8 or UTF-16, has since been tried and works. A secret with a mark would have been reported as a wrong secret.

**Fix.** The cluster file and all files of keys are read by one function, which decodes a byte order mark. The parser of `users` ignores white space around lines. The test is `TestFilesMeanTheSameHoweverAnEditorSavesThem`.

**What we left.** `holdout reconcile` reports an id whose accents were decomposed as missing, since ids are byte strings and two such ids can both exist. It also refuses amounts in scientific notation, which may have been rounded, and lines that end in a carriage return alone.

Index: availability | a file of users with CRLF, or without its last newline, was called incomplete
