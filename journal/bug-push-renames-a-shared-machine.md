# Push renamed a shared machine

**Found by** an independent model testing clients and access, with a stand-in for ssh.

**How it showed.** One host had a site and an entry point. `deploy/push` exited 0, and the log could not start again.

**Cause.** The units take their place from `/etc/holdout/place`, and each line of `machines` overwrote that file.

**Fix.** For such a host the script leaves the file alone, says why, and exits 1. It still delivers the keys and users, because a refusal would keep a removed user alive there. Units for several places on one machine would be a new feature.

**Test.** `TestPushDoesNotRenameAMachineWithTwoPlaces`.

**Cost.** None. A machine that is listed under two different host names is not recognized.

Index: availability | `deploy/push` gave a machine with two places the name of the last
