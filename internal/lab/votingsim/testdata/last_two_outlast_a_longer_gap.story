# Over TCP a lossy link stalls for 200 ms, 600 ms or 1.4 s, each rarer than the last. Once it
# has lost probes, such a stall must not cost a copy that the status has counted on.
The cluster is down to ash, chi and the witnesses. Chi takes the lead. 5 s pass.
Probes from ash to chi are lost. 700 ms pass. Messages flow again. 1 s passes.
We start counting.
Either messages from chi to ash are held back, or messages from ash to chi are held back.
1.4 s pass. Messages flow again.
For 5 s, the voting set has changed at most 0 times.
