# Its writes are gone. Nobody may pretend otherwise by starting from older data.
The cluster is down to one site and three witnesses.
Call the voters S.
2 s pass.
S returns on an empty disk.
The dead return.
For 30 s, writes are refused.
S refuses with "S has an empty disk".
