# One site dies slowly. If it dropped each peer that it lost, it would shrink onto
# itself, and take the cluster with it.
The cluster starts. Chi takes the lead.
For every order of ash and sea, called A and B:
Chi is cut off from A. 2.5 s pass.
Chi is cut off from B. 2.5 s pass.
Chi is cut off from dal. 2.5 s pass.
Chi is cut off from sjc. 2.5 s pass.
Chi dies.
Writes resume as promised.
Four sites vote.
