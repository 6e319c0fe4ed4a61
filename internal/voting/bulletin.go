package voting

// A Bulletin is what a witness keeps beside its marker. It decides nothing. If the
// voters are lost for good, it tells an operator who they were and how far they got.
type Bulletin struct {
	Voters, Outgoing Half
	Tally
}

// Tally measures the released log in its owner's terms.
type Tally struct {
	Writes uint64 // of clients
	Time   uint64
}

// SetTally gives the figures that this site passes to the witnesses while it leads.
func (n *Node) SetTally(t Tally) { n.tally = t }

func (n *Node) bulletin() Bulletin { return Bulletin{n.members.Voters, n.members.Outgoing, n.tally} }

// Electors are the hosts whose vote counts.
func (b Bulletin) Electors() HostSet { return b.Voters.hosts() | b.Outgoing.hosts() }

// CouldGoOn reports whether some hosts might be a quorum by themselves. A change
// under way may have been completed or not, so either half will do.
func (b Bulletin) CouldGoOn(hosts HostSet) bool {
	return b.Voters.quorum(hosts) || b.Outgoing.quorum(hosts)
}
