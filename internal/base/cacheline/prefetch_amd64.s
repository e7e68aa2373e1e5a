#include "textflag.h"

// func Prefetch(lines []Address)
TEXT ·Prefetch(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ  lines_base+0(FP), SI
	MOVQ  lines_len+8(FP), CX
	TESTQ CX, CX
	JZ    done

next:
	MOVQ       (SI), AX
	PREFETCHT0 (AX)
	ADDQ       $8, SI
	DECQ       CX
	JNZ        next

done:
	RET

// func PrefetchBytes(b []byte)
TEXT ·PrefetchBytes(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ  b_base+0(FP), SI
	MOVQ  b_len+8(FP), CX
	TESTQ CX, CX
	JZ    done

next:
	PREFETCHT0 (SI)
	ADDQ       $64, SI
	SUBQ       $64, CX
	JG         next

done:
	RET

// The assembler has no name for PREFETCHW.
#define PREFETCHW_AX BYTE $0x0f; BYTE $0x0d; BYTE $0x08
#define PREFETCHW_SI BYTE $0x0f; BYTE $0x0d; BYTE $0x0e

// func PrefetchForWrite(lines []Address)
TEXT ·PrefetchForWrite(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ  lines_base+0(FP), SI
	MOVQ  lines_len+8(FP), CX
	TESTQ CX, CX
	JZ    done

next:
	MOVQ       (SI), AX
	PREFETCHW_AX
	ADDQ       $8, SI
	DECQ       CX
	JNZ        next

done:
	RET

// func PrefetchBytesForWrite(b []byte)
TEXT ·PrefetchBytesForWrite(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ  b_base+0(FP), SI
	MOVQ  b_len+8(FP), CX
	TESTQ CX, CX
	JZ    done

next:
	PREFETCHW_SI
	ADDQ       $64, SI
	SUBQ       $64, CX
	JG         next

done:
	RET
