package admission

// Fits reports whether a total is within a limit, given the part of it that the asking host would have.
// Above each limit is a reserve of half as much again, for hosts that hold little. So one
// that takes all it can keeps no other out, and nothing has to be taken back from it.
func Fits(total, own, limit int) bool {
	return total <= limit || own <= limit/4 && total-limit <= limit/2
}
