# X is needed, and lacks a write that takes its link 4 s. Sending that twice would take all of promise 5's time.
The cluster is down to 3 sites and three witnesses.
Call one of the followers X.
The links from X to the sites carry 2 Mbit/s. 1 s passes.
The leader takes 1 writes of 1,000,000 bytes, 1 a second.
The leader dies. 1 s passes.
Within 5 s, writes resume.
