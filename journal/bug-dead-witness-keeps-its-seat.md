# A witness that dies with the last gateway keeps its seat

**Open.** No fix has been tried. It costs availability, and never a write.

**Who found it.** An independent model that tested voting on the real programs.

**How it showed.** There were two sites and two entry points. 15 s apart, den died, then nyc, then the lower-ranked site. When den returned, the top-ranked site took no writes, because the panel was still nyc. If den's gateway stayed up throughout, writes went on.

**The cause.** While no gateway is in touch, `lastResort` keeps the last witness seated on purpose. The leader takes that state for an orderly shutdown. If it unseated the witness, one site would become a quorum by itself, and the next start would wait for `holdout vouch`. The story `orderly_shutdown_needs_no_operator` demands that it does not.

**What a fix needs.** The leader sees the same silence in both cases, so removing the special case only trades one promise for the other. A witness that is asked to stop would have to tell the leader, and later leaders would have to know. That is a new message and a new voting rule, so it has to go through the models and the simulator's sweep first.

**The test.** `TestAWitnessThatDiesWithTheLastGatewayLosesItsSeat` is expected to fail. It first shows that the witness loses its seat if a gateway is left.
