# Seed 9593681. The leader's links have a limit, and its entries stop passing just after it has proposed to take
# a site back. It resigns after 5.5 s. Its successor inherits the change, and must not wait another lag bound to drop it.
The cluster is down to sjc, sea, den and lax. Sjc takes the lead.
The links from sjc to sea, den and lax carry 0.03 Mbit/s. 15 s pass.
Sjc leads.
For 4 rolls of the dice:
Ash returns.
Within 20 s, a change is proposed.
Within 1 s, ash and sea have synced the proposal.
Appends from sjc to everyone are lost. Appends from everyone to sjc are lost.
Writes resume as promised.
