package cores

import "runtime"

// Allowed gives the cores that this process may use.
func Allowed() []int { return firstCores(runtime.NumCPU()) }
