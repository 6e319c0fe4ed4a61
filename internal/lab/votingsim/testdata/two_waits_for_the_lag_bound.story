# The leader of two is on thin links, which have shown their limit. It proposes to take a site back, and then
# no entry gets from it or to it any more. It waits for the lag bound before it resigns. Its successor must not wait again.
The cluster is down to sjc, sea, den and lax. Sjc takes the lead. Sjc is told to keep the lead.
The links from sjc to sea, den and lax carry 0.03 Mbit/s.
15 s pass.
Ash returns.
Within 10 s, a change is proposed.
For every T of 20, 36 and 50:
T ms pass.
Appends from the leader to everyone are lost. Appends from everyone to the leader are lost.
For 15 s, writes never pause for more than 10 s.
