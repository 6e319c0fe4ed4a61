# A site or a witness joins a live cluster, whoever has heard of it so far.
The cluster is founded without sjc, sea and lax. 6 s pass.
Sea and lax join.
For 7 s, only ash, chi and dal vote.
For every X of the leader, everyone:
X learns the layout.
For 10 s, writes never pause for 500 ms.
Sea votes. The panel is nyc, den and lax. Sea has a seat for its disk.
Either the leader dies, or sea dies.
Within 3 s, writes resume.
The cluster recovers.
