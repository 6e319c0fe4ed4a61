# Readdressing the last log stopped the cluster

**How it showed.** With one log left, `holdout layout readdress ash/log` succeeded, the log stopped, and `holdout layout` then had nobody to ask for the new file.

**Cause.** Commands take a layout only from a log, and the only one that had it stopped because of it.

**Fix.** The leader refuses that change while it is the only voter, and names the two ways that work.

**Tests.** `TestTheLastVotersLogIsNotReaddressed`.

**Cost.** The last log moves only with a stop of the cluster, or once a second site votes.

## The attempt to break it

An independent review read the change, and found nothing. It ran no variation.

Index: the operator's commands | moving the last log left no file to start it with
