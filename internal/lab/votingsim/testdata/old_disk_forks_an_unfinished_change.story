# Seed 9525168. Ash is being voted out, and only sea knows that the change is complete. Ash is elected under
# the joint membership, and commits with sjc, which is a quorum of the new half by itself. Sjc then forgets that.
# Ash holds those entries and is in touch, so sea and sjc must not commit others in their place. Refusing is right.
The cluster is down to ash, sjc and sea. Sea takes the lead.
The clients stop.
Pre-votes from sjc to everyone are lost.
Messages from ash to everyone are lost.
Within 5 s, a change is half done.
Append replies from sjc to sea are held back. 100 ms pass.
Messages from sea to everyone are lost.
Append replies from sjc to sea get through. What was held back arrives.
Within 1 s, a change is complete.
Sea is isolated. The disk of sjc is backed up.
Messages flow again. Pre-votes from sjc to everyone are lost. The clients carry on.
Within 3 s, ash is elected.
Within 3 s, ash steps down.
Sjc returns on the backup.
The network heals.
20 s pass.
