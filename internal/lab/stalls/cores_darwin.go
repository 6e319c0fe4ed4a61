package stalls

// macOS cannot bind a thread to a core, so one probe stands for all of them.
func usableCores() ([]int, error) { return []int{0}, nil }

func pinTo(int) error { return nil }
