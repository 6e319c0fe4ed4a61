package pages

// Huge does nothing on macOS.
func Huge([]byte) {}

// Populate cannot on macOS, where pages come when they are touched.
func Populate([]byte) bool { return false }
