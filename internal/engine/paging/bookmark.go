package paging

import (
	"holdout/internal/engine/command"
	"holdout/internal/posting"
)

// Bookmark is how far the feed had come when a command ran. Postings are only ever appended,
// so with it a read of postings can be answered as of that moment, from any later position.
type Bookmark struct {
	Last        posting.Cursor
	ClosedUntil uint64 // see Times.ClosedUntil
	NoAccount   bool   // the account that was asked about did not exist
}

// AskBookmark makes the command whose reply is for BookmarkOf. It takes the key of an account or a reference, or nil.
func AskBookmark(account []byte) command.Command {
	d := command.Draft{Code: command.OpBookmark}
	if account != nil && !posting.IsRefKey(account) {
		d.Names = [][]byte{account[1:]}
	}
	return d.Pack()
}

// BookmarkOf reports false if the command was refused.
func BookmarkOf(reply *command.Reply) (Bookmark, bool) {
	n := reply.Items
	if reply.Kind != command.KindArray || len(n) != 4 {
		return Bookmark{}, false
	}
	return Bookmark{Last: posting.Cursor{Time: uint64(n[0].Int), Number: uint64(n[1].Int)}, ClosedUntil: uint64(n[2].Int), NoAccount: n[3].Int != 0}, true
}
