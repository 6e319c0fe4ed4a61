# Splitting `voting` and `cmd/holdout`

A package should have one job, and not much over 30 files without its tests.

| package | before | after | what moved |
|---|---|---|---|
| `cmd/holdout` | 39 | 2 | The commands went to seven packages under `cli`. They share only flags, prompts and the description of a restore. |
| `voting` | 48 | 34 | The messages, membership and disk state went to `protocol`, eras to `recovery`, and lag and backoff figures to `hoststat`. Four small files joined others with the same job. |
| `lognode` | 42 | 39 | The read-ahead and the pacing of garbage collection, which need nothing of the server. |

What is left of `voting` is the methods of `Node` and `Witness`. Elections, leases and changes of membership all use the same state, so a further split would have to export it.
The same holds for most of `lognode`, whose parts are methods of one `Server`. They need narrow interfaces first, which is a change and not a move.
`engine` (40 files), `store/db` (35) and `gateway` (33) were not split.

The aliases in `voting`, `lognode`, `lognode/scrub` and `witness` are gone. `engine/commands.go` stays for now, since the engine was being changed at the same time.

A search for repeated runs of six lines, over about 70% of the files, ranked those aliases first. The other matches in production code that were looked at were imports, or had only the same shape.
The one real copy was found by reading: `lognode` had its own function for an entry's position.

The first name for `hoststat` was `tracker`, which collided with Raft's package of that name.

Index: how it is tested | where `voting` and `cmd/holdout` were split, and which large packages remain
