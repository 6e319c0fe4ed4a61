# Clients can come back only through the layout's one entry point. So its witness keeps its seat,
# and no restart in the meantime needs an operator.
The cluster is founded without lax and den.
The cluster is down to ash, chi and nyc.
The gateways of lax, den and nyc die. Nyc dies. 16 s pass.
Either ash restarts, or chi restarts, or ash and chi restart.
16 s pass.
Nyc returns. The gateway of nyc returns.
Within 10 s, writes resume.
