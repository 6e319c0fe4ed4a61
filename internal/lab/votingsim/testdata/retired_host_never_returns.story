# The retired host stays up and healthy, and then only sites that have not heard
# of its retirement can lead. The membership remembers for them.
The cluster starts. 6 s pass.
For every X of chi, sea and lax:
X is retired. Everyone learns the layout.
For 3 s, writes never pause for 500 ms.
X is gone.
The sites restart with the first layout.
Within 10 s, writes resume.
30 s pass. X is gone.
The layout forgets those who are gone.
The cluster recovers.
