package snapshot

import (
	"encoding/binary"

	"lukechampine.com/blake3"
)

const hashSize = 32

type digest = [hashSize]byte

// leafHash covers the payload as it travels, so nothing unverified ever
// reaches a decompressor.
func leafHash(index int, c codec, payload []byte) digest {
	// A leaf's input is 37 bytes and an inner node's is 64, so neither can
	// pass for the other.
	var leaf [hashSize + 5]byte
	*(*digest)(leaf[:]) = blake3.Sum256(payload) // at this size it starts no goroutines
	binary.BigEndian.PutUint32(leaf[hashSize:], uint32(index))
	leaf[hashSize+4] = byte(c)
	return blake3.Sum256(leaf[:])
}

func innerHash(left, right digest) digest {
	var pair [2 * hashSize]byte
	copy(pair[:], left[:])
	copy(pair[hashSize:], right[:])
	return blake3.Sum256(pair[:])
}

// A tree is a perfect binary tree in heap order: the root is node 1, and the
// leaves are the second half. Leaves past the last chunk are zero.
type tree []digest

func newTree(leaves []digest, depth int) tree {
	t := make(tree, 2<<depth)
	copy(t[len(t)/2:], leaves)
	for n := len(t)/2 - 1; n >= 1; n-- {
		t[n] = innerHash(t[2*n], t[2*n+1])
	}
	return t
}

func (t tree) root() digest { return t[1] }

// appendProof appends the siblings on the path from a leaf up to the root.
func (t tree) appendProof(dst []byte, index int) []byte {
	for n := len(t)/2 + index; n > 1; n /= 2 {
		dst = append(dst, t[n^1][:]...)
	}
	return dst
}

// rootOf returns the root that a leaf and its proof lead to.
func rootOf(hash digest, index int, proof []byte) digest {
	for ; len(proof) > 0; proof, index = proof[hashSize:], index/2 {
		if sibling := digest(proof); index%2 == 0 {
			hash = innerHash(hash, sibling)
		} else {
			hash = innerHash(sibling, hash)
		}
	}
	return hash
}
