# No one thief can feign a cut from several entry points, so it stays urgent however often it happens.
The cluster starts. 10 s pass.
Call the leader L.
L is cut off from nyc. Within 3 s, one of the sites but L leads.
The network heals. 5 s pass. L takes the lead. 1 s passes.
L is cut off from nyc. Within 3 s, one of the sites but L leads.
The network heals. 5 s pass. L takes the lead. 1 s passes.
Either L is cut off from the entry points, or L is cut off from nyc and lax.
Within 3 s, one of the sites but L leads.
Within 1 s, writes resume.
