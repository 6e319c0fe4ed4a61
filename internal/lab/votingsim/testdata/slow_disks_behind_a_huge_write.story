# All disks are slow alike, and the links have long since carried the write. No successor would do better.
For every N of 2, 3 and 5:
The cluster is down to N sites and three witnesses.
We start counting.
The disks of the sites stall.
The leader takes 1 writes of 1,500,000 bytes, 1 a second.
3 s pass.
The disks of the sites recover.
Within 1 s, writes resume.
The leader has changed at most 0 times.
The voting set has changed at most 0 times.
