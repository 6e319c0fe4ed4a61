#include "textflag.h"

// func Hint(line unsafe.Pointer)
TEXT ·Hint(SB), NOSPLIT, $0-8
	MOVQ line+0(FP), AX
	PREFETCHT0 (AX)
	RET
