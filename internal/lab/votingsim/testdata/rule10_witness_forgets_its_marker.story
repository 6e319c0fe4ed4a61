# Nyc and den record that ash is dropped, and den forgets. With lax, which never
# heard, it is most of the panel: but the only link to what was decided.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
Messages from chi to ash and lax are lost. 100 ms pass.
The disk of den is backed up.
Within 3 s, only chi votes. Within 1 s, writes resume.
Chi dies. Den returns on the backup.
For 5 s, writes are refused.
The cluster recovers.
