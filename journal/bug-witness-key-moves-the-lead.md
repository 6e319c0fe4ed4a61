# A witness that made every leader look badly placed

**How it showed.** In the simulator, a witness answered heartbeats and no probes. The lead moved 63 times in 90 s. No answer was wrong.

**Cause.** Only the leader heard that witness, so only its link to that entry point looked lossy. A move for requests that go unserved is urgent, and urgent moves had no damper.

**Fix.** A site counts the times that it gives up the lead for a rival whose only advantage is at the entry points. From the second on, until it has not for 2 minutes, such a move is not urgent, and has the usual damper.
To ignore heartbeats when links are measured would not do: a thief can answer the probes of all but the leader, which the story also tries.

**Tests.** The story `witness_that_answers_no_probes_seldom_moves_the_lead`, with a mutant. After the first half minute the lead moves every 30 s.

**Cost.** If real faults cut one leader off from entry points three times within minutes, the third move takes up to 30 s instead of 0.7 s.

**An attempt that failed.** At first only a lead that was under 5 s old counted. A liar that was a little slower moved it every 8.5 s.

## The attempt to break it

Not yet made.
