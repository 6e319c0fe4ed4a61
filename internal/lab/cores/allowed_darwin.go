package cores

import "runtime"

func allowed() []int { return firstCores(runtime.NumCPU()) }
