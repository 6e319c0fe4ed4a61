# `safe-to-stop` said yes to a stop that ended writes

**How it showed.** Two sites voted, and one had lost its link to a witness. Status said that losing the other would stop writes, but `safe-to-stop` allowed its log to be stopped. No write was taken afterwards.

**Cause.** The command assumed that a stopping log is voted out and the panel reseated. One of two keeps its seat. It also assumed that any panel can spare a witness.

**Fix.** For a witness, and for a log that will keep its seat, it also plays out the loss in the present membership, over the present links.

**Tests.** Five rows of `TestEachReasonToWait`, of which two refuse.

**Cost.** None beyond those refusals.

## The attempt to break it

An independent review asked about the logs, stores and witnesses of one site with two witnesses and one, and of two sites with one and none, and stopped each that it was allowed to. Writes went on within 1.3 s after all 11 answers of yes. It cut no links.

Index: the operator's commands | `safe-to-stop` said yes, and writes stopped
