# Two followers of four have round trips longer than a round of votes. When the leader dies they split
# the vote, and each one's refusal reaches the other too late to count. Each split then costs 2.4 s, and three in a row break promise 5.
# One is forced here. It must end about as soon as the rival's refusal has arrived.
The cluster is down to ash, dal, sjc, sea, nyc and den.
Round trips from ash to sea take 700 ms. Dal takes the lead. 15 s pass.
The clients stop. 1 s passes.
Vote requests from ash to sjc are lost. Vote requests from sea to nyc and den are lost.
Pre-votes from sjc to everyone are lost. Pre-votes from ash to sea are lost. Pre-votes from sea to ash are lost.
Vote replies from everyone to ash and sea are held back.
For 10 rolls of the dice:
Dal dies. 550 ms pass.
Vote replies from everyone to ash and sea get through. What was held back arrives.
Within 200 ms, nyc has voted for ash. Within 200 ms, sjc has voted for sea.
Messages flow again.
Within 2 s, there is a new election.
