# A witness that is stopped on purpose says so, and keeps the last seat however long the rest of the shutdown takes.
The cluster is down to ash, chi and nyc.
The gateways of lax, den and nyc die.
Nyc gives notice of stopping. 500 ms pass. Nyc dies.
For 30 s, the panel is nyc.
Call the leader L. L is paused. 1 s passes. L resumes.
For 30 s, the panel is nyc.
Ash and chi die.
The cluster recovers.
