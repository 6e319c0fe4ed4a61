# A thief with a witness's key answers every heartbeat and every candidate with a later term.
For every N of 2, 4 and 5:
The cluster is down to N sites and three witnesses. 6 s pass.
Each entry point sends a request every 20 ms.
Nyc claims ever later terms. 10 s pass.
For 15 s, writes never pause for more than 500 ms.
The leader dies.
Within 8 s, writes resume.
