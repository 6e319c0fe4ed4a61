# A thief with a witness's key says that all the logs are on old disks, after they have heard the honest witness.
For every N of 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses. 6 s pass.
Each entry point sends a request every 20 ms. 500 ms pass.
Nyc claims to know of later writes.
For 5 s, writes never pause for more than 500 ms.
The leader dies.
Within 8 s, writes resume.
