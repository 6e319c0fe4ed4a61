# A site that says that it has lost entries ends the leader's term. A witness has none to lose.
The cluster starts. 6 s pass.
Each entry point sends a request every 10 ms. 500 ms pass.
Nyc claims to have lost entries.
For 5 s, writes never pause for more than 300 ms.
