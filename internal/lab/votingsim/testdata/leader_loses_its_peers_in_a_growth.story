# The leader keeps the panel, which could commit the growth for it. But three sites
# have no panel, so it could never finish, and the marker would keep the other two
# from being elected. It must step aside instead.
The cluster is down to two sites and three witnesses.
For every one of the dead, called X:
X returns.
At every step of the change:
Call the leader L.
Either L is cut off from the sites, or appends from L to the sites are lost.
Within 7 s, one of the sites but L leads.
Within 1 s, writes resume.
For 15 s, writes never pause for more than 8 s.
