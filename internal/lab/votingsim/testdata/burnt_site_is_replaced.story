# A dead site is retired, and another takes its place under a new name.
The cluster is founded without sea. 6 s pass.
For every one of the voters, called X:
X dies. X is retired. Sea joins. Everyone learns the layout.
Within 10 s, X is gone.
The layout forgets those who are gone. Everyone learns the layout.
Within 15 s, sea votes. Four sites vote.
The cluster recovers.
