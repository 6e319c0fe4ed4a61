# Two rivals at the ends of a slow link each have the nearer of the two other votes. They learn of a split at the same moment,
# and stand again before either hears of the other. Chance alone nearly always leaves them at it for longer than this, and at times for over 10 s.
The cluster is down to ash, dal, sjc, sea and nyc.
Dal takes the lead. Dal is told to keep the lead. Round trips from ash to sjc take 900 ms.
Round trips from ash to sea take 200 ms. Round trips from sjc to nyc take 200 ms. 15 s pass.
The clients stop. 1 s passes.
Pre-votes from sea to everyone are lost.
Vote replies from everyone to ash and sjc are held back.
For 10 rolls of the dice:
Dal dies. 900 ms pass.
Vote replies from everyone to ash and sjc get through. What was held back arrives.
Within 6 s, one of the sites is elected.
