# Sea gets no entries, and cannot be voted out, because sjc would stay and is not
# answering. Writes must wait rather than leave a voter far behind.
a silent host is dropped after 1 min.
The cluster starts. Chi takes the lead.
Heartbeat replies and probes from sjc to the sites are lost.
Appends from the sites to sea are lost.
8 s pass.
Sea still votes. Chi refuses with "writes are held back until sea catches up".
Messages flow again.
Writes resume as promised.
