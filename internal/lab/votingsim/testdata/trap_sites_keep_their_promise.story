# Ash hears no heartbeats and keeps standing. Dal has promised the leader, whose
# lease rests on that. An earlier leader's resignation makes no difference.
Leadership moves for speed after 60 min.
The cluster is down to ash, chi, dal and the witnesses.
Ash takes the lead. Chi takes the lead.
The clients stop. 300 ms pass.
Heartbeats from chi to ash are lost.
Up to 3 s pass, until ash stands for election.
Messages from everyone to chi are lost.
Within 3 s, one of ash and dal leads.
