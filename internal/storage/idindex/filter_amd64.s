#include "textflag.h"

// LOCATE computes the word's index and the mask for four entries at SI+from, and stores them on the stack at to and to+32.
// AVX2 multiplies only 32 bits by 32, and only the top half of the 64-bit product is needed. That half ends up in the low half of each lane.
#define LOCATE(from, to) \
	VMOVDQU     from(SI), Y0;          \
	VPUNPCKLQDQ (from+32)(SI), Y0, Y0; \
	VPSRLQ      $48, Y0, Y1;           \
	VPSRLQ      $16, Y0, Y0;           \
	VPMULUDQ    Y10, Y1, Y1;           \
	VPMULUDQ    Y11, Y0, Y2;           \
	VPMULUDQ    Y10, Y0, Y0;           \
	VPSRLQ      $32, Y0, Y0;           \
	VPADDD      Y1, Y2, Y1;            \
	VPADDD      Y1, Y0, Y0;            \
	VPSRLD      $12, Y0, Y1;           \
	VPMULUDQ    Y12, Y1, Y1;           \
	VPSRLQ      $20, Y1, Y1;           \
	VMOVDQU     Y1, to(SP);            \
	VPSRLQ      $6, Y0, Y1;            \
	VPAND       Y13, Y0, Y0;           \
	VPAND       Y13, Y1, Y1;           \
	VPSLLVQ     Y0, Y14, Y0;           \
	VPSLLVQ     Y1, Y14, Y1;           \
	VPOR        Y0, Y1, Y0;            \
	VMOVDQU     Y0, (to+32)(SP)

// SET applies one index and mask from the stack.
#define SET(at) \
	MOVQ at(SP), AX;      \
	MOVQ (at+32)(SP), BX; \
	ORQ  BX, (DI)(AX*8)

#define BROADCAST(lanes) \
	VMOVQ        AX, X0; \
	VPBROADCASTQ X0, lanes

// func addVectorsToBlock(words []uint64, multiplier uint64, entries []entry)
TEXT ·addVectorsToBlock(SB), NOSPLIT, $128-56
	MOVQ words_base+0(FP), DI
	MOVQ entries_base+32(FP), SI
	MOVQ entries_len+40(FP), CX
	MOVQ multiplier+24(FP), AX
	BROADCAST(Y10)
	VPSRLQ $32, Y10, Y11
	MOVQ words_len+8(FP), AX
	BROADCAST(Y12)
	MOVQ $63, AX
	BROADCAST(Y13)
	VPSRLQ $5, Y13, Y14

next:
	LOCATE(0, 0)
	LOCATE(64, 64)
	SET(0)
	SET(8)
	SET(16)
	SET(24)
	SET(64)
	SET(72)
	SET(80)
	SET(88)
	ADDQ $128, SI
	SUBQ $8, CX
	JG   next
	VZEROUPPER
	RET
