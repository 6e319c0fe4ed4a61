The cluster is down to chi and nyc.
Chi restarts. Nyc returns on an empty disk. 3 s pass.
An operator looks at the doubted. The operator vouches for the doubted.
Within 3 s, writes resume. Within 1 s, nyc has a seat for its new disk.
