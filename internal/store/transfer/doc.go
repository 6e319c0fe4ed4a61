// Package transfer copies partitions between stores, while both go on following the log.
//
// Peers asks other stores what they can offer. A Receiver fetches the partitions that are arriving in its
// store's database, from several sources at once. A Sender answers both for its own store.
//
// cursor.go explains why a copy that is read at several positions comes out exact, and stream.go has the protocol.
// difference.go brings an outdated partition up to date, once history.go has proved that it may be kept.
// turns.go, standings.go and congestion.go decide which site a source supplies, and how fast.
// patch.go puts together a partition that is damaged in every copy.
package transfer
