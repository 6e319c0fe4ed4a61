The cluster is down to ash, chi, nyc and den.
Chi is cut off from nyc.
20 s pass.
The leader dies.
Writes resume as promised.
