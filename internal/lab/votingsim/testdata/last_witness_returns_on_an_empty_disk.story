# The last site is clean, so it takes the new disk of its only witness, which can then speak for it.
The cluster is down to chi and nyc.
Either nothing happens, or nyc dies and then 5 s pass and then chi refuses with "start a witness of that name on an empty one".
Nyc returns on an empty disk.
Within 3 s, writes resume. Within 1 s, nyc has a seat for its new disk. Within 1 s, reads resume.
Chi restarts.
Writes resume as promised.
