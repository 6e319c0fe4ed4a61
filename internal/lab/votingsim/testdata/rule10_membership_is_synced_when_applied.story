# Three shrink to two, no write follows, and the two lose power. Back in the joint
# membership they would both be suspects, and would wait for the dead site.
The cluster is down to ash, chi, dal and the witnesses. Chi takes the lead.
The clients stop.
Dal dies. 3 s pass.
Ash and chi restart. The clients carry on.
Writes resume as promised.
