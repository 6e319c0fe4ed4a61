# The leader is paused together with its clock, and wakes with its lease intact, long
# after its successor has served. No read of it is confirmed, and no write takes effect.
For every N of 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
Each entry point sends a request every 20 ms.
For 2 rolls of the dice:
1 s passes.
Call the leader L.
Messages from L to everyone are lost. Messages from everyone to L are lost.
Either nothing happens, or L and nyc are isolated.
L is frozen.
Within 4 s, one of the sites but L leads. Within 1 s, writes resume. Within 1 s, reads resume.
L thaws. 2 s pass.
The cluster recovers.
