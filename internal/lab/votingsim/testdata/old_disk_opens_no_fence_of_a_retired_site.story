# Sea never heard that it was retired, and a recovery from it has told nyc and den. So "all sites answer" proves nothing.
The cluster is down to chi and the witnesses.
Sea is retired. Everyone learns the layout.
Within 10 s, sea is gone.
Either nothing happens, or the layout forgets those who are gone.
Everyone learns the layout.
The disk of nyc is backed up.
Nyc and den die at once.
5 s pass. Ash, dal and sjc return.
Either nyc returns on the backup, or nyc returns on an empty disk.
For 10 s, nothing is answered.
Den returns.
Within 5 s, writes resume.
