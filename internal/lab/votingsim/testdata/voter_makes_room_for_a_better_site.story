# With chi gone, the best three are ash, dal and sea, so sjc is dropped to make room. It must not then
# take sea's place in the queue, or ash and sjc would be dropped for each other without end.
The cluster is down to the sites and den.
Sjc is cut off from ash and sea. Ash is cut off from den. Chi is cut off from sea.
20 s pass. Sea does not vote.
Chi dies. 15 s pass.
We start counting. For 30 s, the voting set has changed at most 0 times.
Dal dies.
Writes resume as promised.
