#include "go_asm.h"
#include "textflag.h"

DATA reverseBytes<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reverseBytes<>+8(SB)/8, $0x0001020304050607
GLOBL reverseBytes<>(SB), RODATA|NOPTR, $16

// These are added to a vector of two counters.
DATA zeroAndOne<>+16(SB)/8, $1
GLOBL zeroAndOne<>(SB), RODATA|NOPTR, $32
DATA twoAndTwo<>+0(SB)/8, $2
DATA twoAndTwo<>+16(SB)/8, $2
GLOBL twoAndTwo<>(SB), RODATA|NOPTR, $32

DATA modulus<>+0(SB)/8, $0xc200000000000000
DATA modulus<>+16(SB)/8, $0xc200000000000000
GLOBL modulus<>(SB), RODATA|NOPTR, $32

// NEXT_KEY turns the round key in X0 into that of round n, and stores it.
#define NEXT_KEY(n, constant) \
	VAESKEYGENASSIST $constant, X0, X1; \
	VPSHUFD $0xff, X1, X1; \
	VPSLLDQ $4, X0, X2; \
	VPXOR   X2, X0, X0; \
	VPSLLDQ $8, X0, X2; \
	VPXOR   X2, X0, X0; \
	VPXOR   X1, X0, X0; \
	VMOVDQU X0, (16*n)(AX)

// func expandKey(key *[KeySize]byte, rounds *roundKeys)
TEXT ·expandKey(SB), NOSPLIT, $0-16
	MOVQ    key+0(FP), SI
	MOVQ    rounds+8(FP), AX
	VMOVDQU (SI), X0
	VMOVDQU X0, (AX)
	NEXT_KEY(1, 0x01)
	NEXT_KEY(2, 0x02)
	NEXT_KEY(3, 0x04)
	NEXT_KEY(4, 0x08)
	NEXT_KEY(5, 0x10)
	NEXT_KEY(6, 0x20)
	NEXT_KEY(7, 0x40)
	NEXT_KEY(8, 0x80)
	NEXT_KEY(9, 0x1b)
	NEXT_KEY(10, 0x36)
	RET

// Y0 to Y7 hold a group's sixteen blocks of key stream.
#define KEY     Y8
#define COUNTER Y9
#define REVERSE Y10

// The sum of a group's products, before it is reduced. Between groups HIGH is the hash.
#define LOW     Y11
#define MIDDLE  Y12
#define HIGH    Y13
#define HIGH_X  X13
#define BLOCKS  Y14
#define SPARE   Y15
#define SPARE_X X15

#define COUNT(y) \
	VPSHUFB REVERSE, COUNTER, y; \
	VPADDD  twoAndTwo<>(SB), COUNTER, COUNTER

#define ROUND(op, n) \
	VBROADCASTI128 (keys_rounds+16*n)(AX), KEY; \
	op KEY, Y0, Y0; \
	op KEY, Y1, Y1; \
	op KEY, Y2, Y2; \
	op KEY, Y3, Y3; \
	op KEY, Y4, Y4; \
	op KEY, Y5, Y5; \
	op KEY, Y6, Y6; \
	op KEY, Y7, Y7

// LOAD takes the nth pair of blocks to be hashed, and their powers of the hash key.
#define LOAD(n) \
	VMOVDQU (32*n)(DX), BLOCKS; \
	VPSHUFB REVERSE, BLOCKS, BLOCKS; \
	VMOVDQU (keys_powers+32*n)(AX), KEY

#define ADD_PRODUCT(halves, sum) \
	VPCLMULQDQ $halves, KEY, BLOCKS, SPARE; \
	VPXOR      SPARE, sum, sum

#define HASH(n) \
	LOAD(n); \
	ADD_PRODUCT(0x00, LOW); \
	ADD_PRODUCT(0x01, MIDDLE); \
	ADD_PRODUCT(0x10, MIDDLE); \
	ADD_PRODUCT(0x11, HIGH)

// FOLD is half of a Montgomery reduction: it divides one part of the sum by x^64, and adds it to the next.
#define FOLD(from, to) \
	VPCLMULQDQ $0x00, modulus<>(SB), from, SPARE; \
	VPSHUFD    $0x4e, from, from; \
	VPXOR      from, to, to; \
	VPXOR      SPARE, to, to

#define STORE(n, y) \
	VPXOR   (32*n)(SI), y, y; \
	VMOVDQU y, (32*n)(DI)

// func step(k *keys, s *state, dst, src, hashed *byte, size int)
//
// The rounds and the hash take turns, as they use different parts of a core.
TEXT ·step(SB), NOSPLIT, $0-48
	MOVQ k+0(FP), AX
	MOVQ s+8(FP), BX
	MOVQ dst+16(FP), DI
	MOVQ src+24(FP), SI
	MOVQ hashed+32(FP), DX
	MOVQ size+40(FP), CX

	VBROADCASTI128 reverseBytes<>(SB), REVERSE
	VBROADCASTI128 state_counter(BX), COUNTER
	VPADDD         zeroAndOne<>(SB), COUNTER, COUNTER
	VMOVDQU        state_hash(BX), HIGH_X

group:
	// An image is read from memory, and the processor's own prefetching stops at each page.
	PREFETCHT0 2048(SI)
	PREFETCHT0 2112(SI)
	PREFETCHT0 2176(SI)
	PREFETCHT0 2240(SI)

	COUNT(Y0); COUNT(Y1); COUNT(Y2); COUNT(Y3); COUNT(Y4); COUNT(Y5); COUNT(Y6); COUNT(Y7)
	ROUND(VPXOR, 0)

	LOAD(0)
	VPXOR      HIGH, BLOCKS, BLOCKS
	VPCLMULQDQ $0x00, KEY, BLOCKS, LOW
	VPCLMULQDQ $0x01, KEY, BLOCKS, MIDDLE
	VPCLMULQDQ $0x11, KEY, BLOCKS, HIGH
	ADD_PRODUCT(0x10, MIDDLE)

	ROUND(VAESENC, 1); HASH(1)
	ROUND(VAESENC, 2); HASH(2)
	ROUND(VAESENC, 3); HASH(3)
	ROUND(VAESENC, 4); HASH(4)
	ROUND(VAESENC, 5); HASH(5)
	ROUND(VAESENC, 6); HASH(6)
	ROUND(VAESENC, 7); HASH(7)
	ROUND(VAESENC, 8); FOLD(LOW, MIDDLE)
	ROUND(VAESENC, 9); FOLD(MIDDLE, HIGH)
	ROUND(VAESENCLAST, 10)
	VEXTRACTI128 $1, HIGH, SPARE_X
	VPXOR        SPARE_X, HIGH_X, HIGH_X

	STORE(0, Y0); STORE(1, Y1); STORE(2, Y2); STORE(3, Y3); STORE(4, Y4); STORE(5, Y5); STORE(6, Y6); STORE(7, Y7)
	ADDQ $const_GroupSize, DI
	ADDQ $const_GroupSize, SI
	ADDQ $const_GroupSize, DX
	SUBQ $const_GroupSize, CX
	JG   group

	VEXTRACTI128 $0, COUNTER, state_counter(BX)
	VMOVDQU      HIGH_X, state_hash(BX)
	VZEROUPPER
	RET
