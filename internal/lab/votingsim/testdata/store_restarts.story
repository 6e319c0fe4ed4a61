The cluster starts. 10 s pass.
We start counting.
Call one of the followers X.
X loses a store. 5 s pass. The stores of X recover.
For 20 s, writes never pause for more than 1 s.
The voting set has changed at most 0 times.
The leader has changed at most 0 times.
