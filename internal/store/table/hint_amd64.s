#include "textflag.h"

// func hint(written, read, alsoRead, more *byte)
TEXT ·hint(SB), NOSPLIT, $0-24
	MOVQ a+0(FP), AX
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX)
	MOVQ b+8(FP), AX
	PREFETCHT0 (AX)
	PREFETCHT0 28(AX)
	MOVQ c+16(FP), AX
	PREFETCHT0 (AX)
	PREFETCHT0 33(AX)
	RET
