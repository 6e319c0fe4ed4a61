# What the drills found

One paragraph for each finding: how it showed, what it was, and what now guards against it.

## The link simulator kept every dial to a frozen site
The page of `afternoon/freeze-leaders` showed the drill's own memory climbing to 969 MiB, against 372 MiB when sites were cut off
instead. The checker was the first suspect, but a heap profile had 97% in the link simulator, with 2,677 tunnels open after a minute.
A frozen process's kernel accepts every dial. Its peers give up and dial again, as they should, and each abandoned tunnel waited
with its buffers for the process to wake. A tunnel whose callee has never spoken now ends 2 s after its caller has
(`TestACallerIsNotKeptForACalleeThatNeverSpeaks`).
