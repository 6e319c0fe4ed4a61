package cli

// Ballast lets this much more garbage gather before a collection. A process
// that keeps little and passes on much would otherwise collect a hundred times a
// second. It is never touched, so it takes no memory itself.
func Ballast(bytes int) []byte { return make([]byte, bytes) }
