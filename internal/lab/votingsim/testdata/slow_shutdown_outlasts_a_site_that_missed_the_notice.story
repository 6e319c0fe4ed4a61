# A site that has restarted since the witness's notice cannot tell whether there was one, so the witness gets the benefit of the doubt.
The cluster is down to ash, chi and nyc.
The gateways of lax, den and nyc die.
Nyc gives notice of stopping. 500 ms pass. Nyc dies.
Ash and chi restart. 3 s pass. An operator looks at ash and chi. The operator vouches for ash and chi. Within 5 s, one of ash and chi leads.
For 30 s, the panel is nyc.
Ash and chi die.
The cluster recovers.
