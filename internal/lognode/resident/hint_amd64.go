package resident

//go:noescape
func hint(lines []*byte)
