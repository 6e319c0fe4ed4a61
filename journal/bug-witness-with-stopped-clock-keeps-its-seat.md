# A witness whose clock has stopped keeps its seat

**Open.** No fix has been tried. It costs availability, and never a write.

**Who found it.** An independent model that tested voting on the real programs.

**How it showed.** Two sites voted, with two witnesses, and the clock of one witness was stopped. 20 s later it was still in the panel, and status said "can lose 1". The leader was killed, and writes stopped until that clock ran again. With a dead witness in its place, writes went on.

**The cause.** A host's promise to a leader ends by its own clock (`voter.promised`), so this witness never votes for a successor. But it answers heartbeats and records markers, which is all that `judgeWitness` asks.

**What a fix needs.** The witness must notice that its clock stands still, as a log does, and the leader must then treat it as unfit. That changes who keeps a seat, so it has to go through the models and the simulator's sweep first. It should not simply fall silent: a last site needs the answers of its last witness, and would stop at once.

**The test.** `TestAWitnessWhoseClockHasStoppedLosesItsSeat` is expected to fail. It first shows that writes resume if the witness dies instead.
