package voting

// FewestVoters is the number of voting sites in the newest membership that this host knows.
// During a change it is the lower of the two numbers.
func (n *Node) FewestVoters() int {
	fewest := n.members.Voters.Sites.Len()
	if n.members.Joint() {
		fewest = min(fewest, n.members.Outgoing.Sites.Len())
	}
	return fewest
}
