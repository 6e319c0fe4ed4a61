package voting

import (
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// genesis is the base of every log of a new cluster. It stands for no data.
var genesis = logpos.Position{Term: 1, Index: 1}

// Genesis is the first write to a site of a new cluster. Creating a cluster is
// an explicit act, because a site cannot tell a new cluster from a lost disk.
func Genesis(cfg Config) protocol.Write {
	return protocol.Write{Reset: genesis, State: protocol.State{
		Self:    protocol.FirstID(cfg.Host),
		Term:    genesis.Term,
		Commit:  genesis.Index,
		Applied: genesis.Index,
		Members: founders(cfg),
	}}
}

// Restored is the base of every log of a cluster that starts from a backup, and
// stands for the backup's data. It lies past genesis, so that a store with no
// data copies from a peer, and cannot take the log for all that there is.
var Restored = logpos.Position{Term: genesis.Term, Index: genesis.Index + 1}

// RestoredGenesis is Genesis for a cluster that starts from a backup.
func RestoredGenesis(cfg Config) protocol.Write {
	w := Genesis(cfg)
	w.Reset, w.State.Commit, w.State.Applied = Restored, Restored.Index, Restored.Index
	return w
}

// origin is Status.Origin. Its mark is all that tells apart two clusters that were formatted from one file.
func (n *Node) origin() logpos.Position {
	l := n.lineage
	if len(l) < 2 || l[0].Term != genesis.Term || l[1].First != l[0].Last+1 || l[1].First > n.commit || l[1].Mark == 0 {
		return logpos.Position{}
	}
	return logpos.Position{Term: l[1].Term, Index: l[1].First, Mark: l[1].Mark}
}

// Blank is the first write to a replacement disk. The site joins as a learner.
func Blank(h quorum.Host, random uint64) protocol.Write {
	return protocol.Write{State: protocol.State{Self: protocol.FreshID(h, random)}}
}

// WitnessGenesis is the first state of a witness of a new cluster.
func WitnessGenesis(h quorum.Host) protocol.WitnessState {
	return protocol.WitnessState{Self: protocol.FirstID(h), Term: genesis.Term, Marker: genesis}
}

// WitnessBlank is the first state of a witness on a replacement disk.
func WitnessBlank(h quorum.Host, random uint64) protocol.WitnessState {
	return protocol.WitnessState{Self: protocol.FreshID(h, random)}
}

// founders is the membership of a new cluster. Every site votes, unless a higher-ranked twin does.
func founders(cfg Config) protocol.Membership {
	m := protocol.Membership{Index: genesis.Index, Sites: cfg.Sites, Reason: "the cluster was created"}
	voters := cfg.Regions.Voting(cfg.Sites)
	m.Voters = quorum.Half{Sites: voters, Panel: quorum.PanelFor(voters, cfg.Witnesses)}
	m.Voters.Twins, m.Voters.FencedByPanel = cfg.Regions.AreTwins(m.Voters), fencedByPanel(m.Voters)
	if quorum.PanelVotes(voters.Len()) {
		m.Voters.PanelID = quorum.PanelBit | uint64(genesis.Index)
	}
	for h := range (cfg.Sites | m.Voters.Panel).All() {
		m.IDs = append(m.IDs, protocol.FirstID(h))
	}
	return m
}
