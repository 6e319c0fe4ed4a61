# Data and `hash_secret` were readable by every local user, and status showed a client's key

**Fixed.**

**How it showed.** A review looked at the modes of what Holdout writes. The systemd unit sets a umask and the mode of the data directory, which hid the fault in the documented deployment.
Anywhere else, any local user could read a store's balances. The cluster file, which has `hash_secret`, was readable by all even under systemd.
Status also quoted a key or account of a client that was being held back, and a `monitor` user, who may read no data, can see status.

**Fix.**

| what | now |
|---|---|
| a process's files | `serve`, `format` and `restore` run with a umask of 077 |
| a data directory that exists already | is closed at the start, once it is known to be this process's, so a mistyped path changes nothing. If root owns it, as with many volumes, each thing in it is closed instead |
| the cluster file | `init` and the demo write it with mode 0600, and `holdout layout` closes a file that its output is redirected to. A process and `deploy/push` close an older one |
| backups | their files were private already. A new directory is too |
| the demo | its processes' directories and their logs are closed, and so is its own directory if it creates that |
| status | names the user, the address and the name that the client gave itself, but no key |

A mode that lets in the group and nobody else is kept. No release wrote that, so an operator chose it.

**Rejected.**

- One umask for the whole program would also have closed `authority.crt`, which clients and Prometheus must read, and the pages of drills.
- To refuse an open cluster file, as a process refuses an open TLS key, would have stopped every upgrade at its first restart.
- To close the demo's directory when it exists already could close somebody's home directory, or `/tmp`.
- To show the key to admins alone would take a status for each role, at every process that passes one on. The user, address and name are enough to find the client.

**Other leaks.** We read what goes into status, the metrics and the dashboard, and searched for errors that quote a key. Nothing else carries a key, an account or an id.
A backup that meets a malformed record names its key, but only to the admin who takes it.

**Tests.** `TestDataAndTheHashSecretArePrivate` checks the modes on real processes, also after it has opened them all up. The gateway's test of a client that is held back looks for the key in the whole status.

Index: security | any local user could read a store's files and `hash_secret`, and status showed a client's key
