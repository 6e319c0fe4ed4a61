# Dal is only 3 s behind, but on its thin link that is minutes of work. It must be
# gone before the next failure makes writes wait for all of it.
Either nothing happens, or the active format is 9.
The cluster is down to ash, chi, dal and the witnesses. Chi takes the lead.
The links from dal to ash and chi carry 0.1 Mbit/s.
The leader takes 30,000 writes, 10,000 a second.
Ash dies.
Writes resume as promised.
