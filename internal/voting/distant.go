package voting

import "time"

// DistantSites returns the sites whose entries the leader may hold back for up to delay, without delaying any write.
//
// Such a site is behind the released position, and is farther by at least that delay than every follower that has
// reached it. If one of those fails, the distant site catches up with the released position, and so stops being one.
// The delay must also be shorter than the round trip of a release, so that each entry leaves before it is acknowledged.
func (n *Node) DistantSites(delay time.Duration) HostSet {
	l := n.lead
	if l == nil || n.released.Index < l.first || n.members.Joint() {
		return 0
	}
	current := n.Followers().Where(func(h Host) bool { return l.reached(h) >= n.released.Index })
	var farthest time.Duration
	for h := range current.All() {
		farthest = max(farthest, n.links[h].RoundTrip())
	}
	needed := n.members.Voters.Sites.Len() / 2
	near := n.Followers().Where(func(h Host) bool { return n.links[h].RoundTrip() < delay })
	if current.Len() < needed || near.Len() >= needed {
		return 0
	}
	return (n.Followers() &^ current).Where(func(h Host) bool { return n.links[h].RoundTrip() >= farthest+delay })
}
