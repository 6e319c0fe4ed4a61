// Package upstream is a gateway's way to the leader. Each shard of a gateway has one [Router], which chooses
// the leader to follow (leader.go, answered.go), and has two kinds of path to it:
//
//   - A [Stream] has commands executed exactly once and in order, across changes of leader (stream.go, resend.go, replies.go).
//   - [Reads] fetches records from the stores, has a quorum confirm the leader, and evaluates the commands here (reads.go, attempt.go, confirm.go).
//
// Each exists twice, so that light commands never wait behind heavy ones.
//
// The package has no goroutine and no mutex for a router: its [Shard] provides both. It knows a client only
// as a [Connection], which decides what is sent, in which order, and for how long an answer is awaited.
package upstream
