#include "textflag.h"

TEXT ·fetch(SB), NOSPLIT, $0-16
	MOVQ at+0(FP), AX
	MOVQ lines+8(FP), CX

next:
	PREFETCHT1 (AX)
	ADDQ       $64, AX
	DECQ       CX
	JG         next
	RET
