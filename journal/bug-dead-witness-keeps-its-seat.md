# A witness that dies with the last gateway keeps its seat

**Fixed, in format 8.** It costs availability, and never a write.

**Who found it.** An independent model that tested voting on the real programs.

**How it showed.** There were two sites and two entry points. 15 s apart, den died, then nyc, then the lower-ranked site. When den returned, the top-ranked site took no writes, because the panel was still nyc. If den's gateway stayed up throughout, writes went on.

**The cause.** While no gateway is in touch, `lastResort` keeps the last witness seated on purpose. The leader takes that state for an orderly shutdown. If it unseated the witness, one site would become a quorum by itself, and the next start would wait for `holdout vouch`. The story `orderly_shutdown_needs_no_operator` demands that it does not.

**The fix.** The leader saw the same silence in both cases, so removing the special case would only have traded one promise for the other. Now a witness that is asked to stop runs on for half a second, and says so in its answers to probes. Every site hears that, so a later leader knows too.
With no gateway in touch, the leader unseats the last witnesses only if all of these hold (`mayBeShuttingDown`):

- Exactly two sites vote. With more, no single loss needs the panel.
- The layout has more than one witness. This was added after [a regression](bug-restart-after-the-entry-died-needs-vouch.md).
- None of those witnesses gave notice, and each would have been heard if it had. Before format 8, or after the leader's own restart, it cannot know, and keeps them.
- They have been silent for 10 s, and no site was voted out and no leader elected in that time. That ends within the 15 s between two failures.

Either half alone would have made something worse. With only the wait, a slow orderly shutdown would need `holdout vouch` afterwards. With only the notice, so would a shutdown by SIGKILL, or a power cut that reaches the entry points first. The story `orderly_shutdown_needs_no_operator` kills its hosts, and passes unchanged.

**The tests.** `TestAWitnessThatDiesWithTheLastGatewayLosesItsSeat`, and the stories `witness_dies_with_the_last_gateway` and `slow_shutdown_needs_no_operator`, with three mutants.

**The cost.** A witness takes half a second longer to stop. If every entry point is killed or cut off, and the top-ranked of two sites restarts over 10 s later, it needs `holdout vouch`, as it always did when a gateway had stayed up.
A last witness that was stopped on purpose still keeps its seat until a gateway returns.

Index: availability | the death of the last entry point was taken for an orderly shutdown
