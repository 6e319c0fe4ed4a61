# A slow disk costs its site the vote only while two others have theirs. A sync takes from half of the stated time to all of it.
The cluster is down to ash, chi and the witnesses. Chi takes the lead. Chi is told to keep the lead. We start counting.
Either call ash X, or call chi X.
The disk of X takes 600 ms to sync.
For 30 s, writes never pause for more than 1.5 s.
The voting set has changed at most 0 times. Chi still leads.

Dal returns. Within 20 s, dal votes. X still votes.
Within 15 s, X is voted out.

Dal dies. Within 10 s, dal is voted out.
Within 40 s, X votes again.
