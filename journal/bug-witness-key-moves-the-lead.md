# A witness that made every leader look badly placed

**How it showed.** In the simulator, a witness answered heartbeats and no probes. The lead moved 63 times in 90 s. No answer was wrong.

**Cause.** Only the leader heard that witness, so only its link to that entry point looked lossy. A move for requests that go unserved is urgent, and urgent moves had no damper.

**Fix.** A site counts the times that it gives up the lead for a rival whose only advantage is at the entry points, and no more than one of them can feign. From the second on, until it has not for 2 minutes, such a move is not urgent, and has the usual damper.
To ignore heartbeats when links are measured would not do: a thief can answer the probes of all but the leader, which the story also tries.

**Tests.** The story `witness_that_answers_no_probes_seldom_moves_the_lead`, with a mutant. After the first half minute the lead moves every 30 s.

**Cost.** If real faults cut one leader off from an entry point three times within minutes, the third move takes up to 30 s instead of 0.7 s.

**An attempt that failed.** At first only a lead that was under 5 s old counted. A liar that was a little slower moved it every 8.5 s.

## The attempt to break it

An independent review repeated real cuts in the simulator, and found two costs that were not meant. Both are gone.

- The third move was damped even if the leader was cut off from *all* entry points, so that nobody was served meanwhile. One thief cannot feign more than one entry point, so that is always urgent: `leader_that_no_client_reaches_always_gives_way`.
- A damped move counted as one for speed, so a lead that an operator had asked to keep did not move for up to 2 minutes: `kept_lead_gives_way_to_a_repeated_cut`.

A second review tried the liar again, with only two gateways left, with only the liar's own, and with only another. The damper held at 2, 3 and 5 sites, and a kept lead with no fault stayed for a minute.
Each site has its own count, so five sites settle later: twice in those 18 runs the lead moved 4 times in the minute that the story allows 3 for, with or without the exception for several entry points.
By reading, a thief with the key of the only *gateway* is no longer damped, but he can refuse every client anyway.

Index: security | a witness that makes every leader look badly placed
