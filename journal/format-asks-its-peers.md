# `holdout format` asks its peers

**The problem.** With a log of a live cluster stopped and its folder emptied, `holdout format` exited 0. The new disk then had the founder's id, without the founder's votes. The command looked only at its folder and the cluster file, and a file stays as `init` wrote it for as long as the layout does.

**The decision.** It asks every admin address, for up to 3 s, before it touches the folder. The question was which answer to refuse.

| rule | verdict |
|---|---|
| any peer answers | It refuses the second process of a script that formats and starts each in turn |
| a peer has held an election | This was the first plan. The logs elect a leader before the witnesses are formatted, so that script would fail now and then. (A first test had two of three logs start, which elect nobody: each suspects its own disk) |
| the cluster has a client's write | It accepts the emptied log of a live cluster that is still idle |
| an election, and either a write or a peer that has met this very process | chosen |

Each process lists in its status the logs and witnesses that it has been connected with since it started. "No write" counts only from a log that is still on its formatted disk, so a witness that answers alone and knows of an election is a refusal. So is a process that answers and cannot be asked, such as one that wants TLS when no keys were given.

**What it cannot tell.** Silence, since a new cluster is silent too. It also accepts a voter of a cluster that has never taken a write, if every peer has restarted since that voter stopped.

**Tests.** `TestFormatTakesALateFounderButNoReplacementDisk`, `TestFormatAsksASecureClusterWithItsKeysAndDoesNotGuessWithout` and `TestWhatShowsThatAFounderMayHaveVoted`.
