# From far away, status with an old file misjudged the hosts that the file lacked

**Found by** an independent model that tested [the fix for its slowness](bug-far-status-with-an-old-file-is-slow.md), which caused this. No release had it.

**How it showed.** From 320 ms away, status said that a working leader, which had been added since the file, took no writes. From 280 ms it did not say that an added site had been voted out.

**Cause.** A gateway's note took every leader that had not answered for one that refuses. And the concerns passed over a host that there was no time to ask, even if the leader had spoken of it.

**Fix.** The note says that the gateway's word could not be confirmed. A site or a witness that the leader has left out makes the cluster DEGRADED, whether or not it could be asked.

We did not take the gateway's word for "writable", since it goes on believing in a dead leader for half a second. The first word stays UNKNOWN then.

**Cost.** None: no request is added.

**Tests.** `TestALeaderThatThereWasNoTimeToAskIsNotSaidToRefuse` and `TestTheLeaderSpeaksForThoseThatThereWasNoTimeToAsk` fail without the fix.

Index: the operator's commands | a distant status with an old file denied a working leader, and hid a lost voter
