#include "textflag.h"

// func hint(lines []*byte)
TEXT ·hint(SB), NOSPLIT, $0-24
	MOVQ lines_base+0(FP), AX
	MOVQ lines_len+8(FP), CX
	JMP  check

next:
	MOVQ       (AX), BX
	PREFETCHT0 (BX)
	ADDQ       $8, AX

check:
	DECQ CX
	JGE  next
	RET
