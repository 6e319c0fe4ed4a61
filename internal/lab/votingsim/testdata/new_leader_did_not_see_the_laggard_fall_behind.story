# Chi gets no entries. Sea then stops hearing the leader, which takes writes for a while yet.
# Once elected, sea cannot tell for how long chi has lacked what it has itself.
The cluster is down to chi, sjc, sea and lax. Sjc takes the lead. For 4 rolls of the dice:
Appends from the sites to chi are lost. Within 1 s, writes go on.
Messages from sjc to sea are lost. 8 s pass.
Sjc restarts. Messages from sjc to sea get through.
Within 10 s, chi is voted out. Within 3 s, writes resume.
