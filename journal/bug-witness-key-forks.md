# A witness that lies to both of two sites

**Open. No quorum of three witnesses can cure it.**

**How it showed.** In the case witness-key-forks, two sites were left, and a cut left each with one honest witness. A thief with the third witness's key said yes to both.
Each dropped the other, the same 100 were paid twice, and one payment was gone after the cut had healed.

**The cause.** Two majorities of a panel of three share only one witness.

**Why there is no fix.** Call the sites A and B, and the witnesses a, b and x.

1. A and a may die together. B has a majority of the panel left, and must go on with b and x alone.
2. Likewise, if B and b die, A must go on with a and x alone.
3. Now cut A and a from B and b, and let x answer each side as it would in those two cases. No process on either side can tell the cut from the deaths. So both go on.

The argument assumes nothing about the protocol, so signatures do not help: x signs both stories, and they meet only after the cut has healed. In general, quorums of q out of n witnesses survive
one death if q ≤ n − 1, and one liar if 2q − n ≥ 2. That takes n ≥ 4.

**What was considered.** To ask for all three would stop the liar. But then a site and a witness that die within seconds of each other would stop writes for good, with no thief anywhere.
So would one cut that leaves a witness on each side, and the thief could stop every failover at two sites by saying nothing. A panel of four with quorums of three needs a fourth entry point, and has the flaw again once one of those has died.

**What an operator can do.** The panel breaks ties only between an even number of sites. Keep three or five voting, and [replace the authority](../docs/security.md#replacing-the-authority) when a witness's machine has been broken into.

**The test.** `TestAWitnessThatAgreesWithBothSidesOfACut` in `lab/votingsim`, an expected failure. It first shows that an honest witness in the same place keeps the promises.

## The attempt to break it

An independent review went through the argument, and found no gap in it.
A second reading attacked its premises. The five promises do not demand steps 1 and 2, since those are two deaths at once, so a panel that must be unanimous would keep them, and would stop the liar.
But it breaks no tie in any cut that parts the witnesses, and a witness that falls silent just as a site dies would stop writes until an operator forces a recovery. That trades a loss that takes a thief for one that does not, so it was not built.

Index: security | why three witnesses cannot outvote a liar; open
